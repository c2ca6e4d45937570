package infer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/measurement"
)

// stageMarker moves a batch to a control channel on which sink has a gap, and holds the marker of source.
func stageMarker(source, sink peerIndex) func(*measurement.Result) {
	return func(result *measurement.Result) {
		dropAnswers(sink)(result)
		result.Batch.Members = &measurement.Membership{PeerCount: result.Batch.PeerCount, Excluded: peers{sink}}
		result.Batch.Channel = &measurement.ChannelHistory{Slot: measurement.Slot{Channel: 1}, Pair: &measurement.Pair{ControlChannel: 1, FilledChannel: 2}}
		result.Observations[0].StagedHits = []measurement.Hit{{Peer: sink, Source: source}}
	}
}

// One new link of the unaccounted member explains the staged marker as well as the reopened link does.
func TestStagedMarkerOfAReopenedLinkIsNoPassBesideAnUnaccountedMember(t *testing.T) {
	for _, neighbor := range (peers{0, 1}) {
		f := newFixture(t, 3)
		f.passProbe(neighbor, 2)
		f.showAbsent(1-neighbor, neighbor, 2)
		f.passProbe(0, 1)
		listControlPasses := func() []measurement.PairID { return slices.Collect(f.ControlPasses(f.GetHistory(0, 1), nil)) }
		f.runLayer(peers{0}, peers{1}, nil, stageMarker(0, 1), dropAnswers(2))
		assert.Empty(t, listControlPasses(), "neighbor %d", neighbor)
		f.runLayer(peers{0}, peers{1}, nil, stageMarker(0, 1))
		assert.Equal(t, []measurement.PairID{2}, listControlPasses(), "neighbor %d", neighbor)
	}
}
