package pairing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/knownbug"
	"gossipmap/internal/sweep/pairs"
)

const ringPeerCount = 40

func listRingLinks() (links []measurement.Probe) {
	for peer := range measurement.PeerIndex(ringPeerCount) {
		links = append(links, measurement.Probe{Source: peer, Sink: (peer + 1) % ringPeerCount})
	}
	return links
}

func newRingTable() *pairs.Table {
	table := pairs.NewTable(ringPeerCount)
	for _, link := range listRingLinks() {
		table.SetState(link.Source, link.Sink, pairs.Candidate)
	}
	return table
}

// newResult returns a batch on a channel of pair in which the marker of ring link i takes getTransit(i).
func newResult(pair measurement.PairID, isControl bool, getTransit func(index int) time.Duration) *measurement.Result {
	facts := &measurement.Pair{FilledChannel: uint64(pair), ControlChannel: uint64(pair) + 1}
	batch := &measurement.Batch{PeerCount: ringPeerCount, Channel: &measurement.ChannelHistory{Pair: facts}, Plan: measurement.Plan{Layers: make([]measurement.Layer, 1)}}
	if batch.Channel.Slot.Channel = facts.FilledChannel; isControl {
		batch.Channel.Slot.Channel = facts.ControlChannel
	}
	observation := &measurement.Observation{}
	for index, link := range listRingLinks() {
		observation.Peers = append(observation.Peers, measurement.PeerRecord{Peer: link.Source, EchoAt: 1})
		observation.Hits = append(observation.Hits, measurement.Hit{Peer: link.Sink, Source: link.Source, At: measurement.Microseconds(getTransit(index).Microseconds())})
	}
	return &measurement.Result{Batch: batch, Observations: []*measurement.Observation{observation}}
}

// replayRing adds a pair whose replay is 1 ms slower, and slower by excess on the first slowCount links.
func replayRing(transits *Transits, pair measurement.PairID, slowCount int, excess time.Duration) {
	transits.AddResult(newResult(pair, true, func(int) time.Duration { return 50 * time.Millisecond }))
	transits.AddResult(newResult(pair, false, func(index int) time.Duration {
		if index < slowCount {
			return 51*time.Millisecond + excess
		}
		return 51 * time.Millisecond
	}))
}

func TestMismatchLastsUntilAReplayAgrees(t *testing.T) {
	var transits Transits
	links := listRingLinks()
	replayRing(&transits, 10, 1, 20*time.Millisecond)
	assert.True(t, transits.IsMismatch(links[0]))
	assert.False(t, transits.IsMismatch(links[1]))

	transits.AddResult(newResult(20, true, func(int) time.Duration { return 70 * time.Millisecond }))
	assert.True(t, transits.IsMismatch(links[0]), "after a control probe alone")

	replayRing(&transits, 30, 0, 0)
	assert.False(t, transits.IsMismatch(links[0]))
	assert.Equal(t, 2, transits.CountReplays(links[0]))
}

func TestLagOfManyLinksIsNoMismatch(t *testing.T) {
	var transits Transits
	replayRing(&transits, 10, 10, 20*time.Millisecond)
	assert.False(t, transits.IsMismatch(listRingLinks()[0]))
}

func TestRiskFollowsTheFailuresAndTheChangedTransit(t *testing.T) {
	var transits Transits
	replayRing(&transits, 10, 1, 4*time.Millisecond)
	group, table := Group{Links: listRingLinks()}, newRingTable()
	assert.Zero(t, floats.Sum(EstimateRisks(group, table, Weights{0.01, 0.01}, &transits)))

	group.Failures = []measurement.Probe{{Source: 0, Sink: 20}}
	distant := EstimateRisks(group, table, Weights{0.01, 0.01}, &transits)
	assert.Greater(t, distant[0], 10*distant[1])

	group.Failures = []measurement.Probe{{Source: 0, Sink: 2}}
	assert.Greater(t, floats.Sum(EstimateRisks(group, table, Weights{0.01, 0.01}, &transits)), 2*floats.Sum(distant), "with a common neighbor")
}

// openLinkBesideRelay returns the transits of a ring whose first link replaces a path that is 40 ms slower, between its control probe and the replay.
func openLinkBesideRelay() *Transits {
	var transits Transits
	replayRing(&transits, 10, 1, -40*time.Millisecond)
	replayRing(&transits, 20, 0, 0)
	return &transits
}

func TestFasterReplayBearsTheRiskAfterItsRetryAgrees(t *testing.T) {
	group := Group{Links: listRingLinks(), Failures: []measurement.Probe{{Source: 0, Sink: 20}}}
	risks := EstimateRisks(group, newRingTable(), Weights{0.01, 0.01}, openLinkBesideRelay())
	assert.Greater(t, risks[0], 10*risks[1])
}

func TestKnownBugRetryClearsALinkThatOpenedBesideAKeeper(t *testing.T) {
	knownbug.RequireSymptom(t, "map-90", !openLinkBesideRelay().IsMismatch(listRingLinks()[0]), "a retry after the instant has cleared the mismatch")
}

func TestCensusCrossesNoKnownLink(t *testing.T) {
	table, usable := newRingTable(), pairs.NewSet(ringPeerCount)
	for peer := range measurement.PeerIndex(ringPeerCount) {
		usable.Add(peer)
	}
	layers := PlanCensus(table, usable, pairs.NewSet(ringPeerCount, 7), 4, rand.New(rand.NewPCG(1, 1)))
	require.Len(t, layers, 4)
	for _, layer := range layers {
		assert.NotContains(t, layer.Sinks, measurement.PeerIndex(7))
		for _, sink := range layer.Sinks {
			assert.NotContains(t, layer.Sources, sink)
			for _, neighbor := range table.GetNeighbors(sink) {
				assert.NotContains(t, layer.Sources, neighbor)
			}
		}
	}
}

func TestPassRateStartsAtThePriorAndApproachesTheCensus(t *testing.T) {
	var empty Census
	table, evidence := newRingTable(), Evidence{RelayCount: 9, IsLink: func(measurement.Probe) bool { return false }}
	assert.InDelta(t, priorFreshShare*10/80, empty.EstimatePassRates(evidence, table).Random, 1e-9)
	large := Census{hits: map[[2]measurement.PeerIndex]int{{0, 5}: 1000}, tested: Weights{1e6, 2e6}}
	assert.InEpsilon(t, 1e-3, large.EstimatePassRates(evidence, table).Clustered, 0.01)
	evidence.FreshPairCount = 1
	assert.InEpsilon(t, 5e-4+1.0/80, large.EstimatePassRates(evidence, table).Random, 0.01)
}

func TestNewLinksCountOnlyForFailuresThatAreNoClosures(t *testing.T) {
	census := Census{hits: map[[2]measurement.PeerIndex]int{{0, 5}: 900, {1, 7}: 100}, tested: Weights{1e6, 1e6}}
	for closureShare, expectedRate := range map[float64]float64{0: 1e-3, 0.5: 5.5e-4, 1: 1e-4} {
		evidence := Evidence{RelayCount: 9, ClosureShare: closureShare, IsLink: func(pair measurement.Probe) bool { return pair.Source == 0 }}
		assert.InEpsilon(t, expectedRate, census.EstimatePassRates(evidence, newRingTable()).Random, 0.01, "closure share %v", closureShare)
	}
}
