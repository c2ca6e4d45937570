package infer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
)

func TestDetectionWithdrawsTheInstantAndRequiresExclusiveFirstProofs(t *testing.T) {
	f := newConfiguredFixture(t, 4, measurement.Settings{ExclusiveChannels: true})
	f.passProbe(0, 1)
	f.passProbe(2, 3)
	f.commitInstant()
	f.showAbsent(2, 3)
	f.passProbe(2, 3)
	require.True(t, f.HasInstant(), "a joiner could still explain the pass")
	assert.EqualValues(t, 2, f.CountUnconfirmedPairs())
	f.runLayer(nil, nil, nil)
	require.False(t, f.HasInstant())

	f.commitInstant()
	f.passProbe(1, 0, makeExclusive())
	assert.True(t, f.HasInstant())
	assert.Equal(t, infer.ProvedExclusively, f.getStatus(0, 1))
}

func TestThreeFailedPairsOfOnePeerAreChurnIfManyLinksClose(t *testing.T) {
	const linkCount = 3000
	var sources, sinks peers
	for source := peerIndex(4); source < 2*linkCount; source += 2 {
		sources, sinks = append(sources, source), append(sinks, source+1)
	}
	for closedCount, expected := range map[int]bool{0: true, 60: false} {
		f := newFixture(t, 2*linkCount)
		probeLinks := func(open peers) {
			hits := holders{}
			for _, sink := range open {
				hits[sink] = sink - 1
			}
			f.runLayer(sources, sinks, hits)
		}
		probeLinks(sinks)
		for sink := range peerIndex(3) {
			f.passProbe(0, sink+1)
		}
		probeLinks(sinks[closedCount:])
		f.showAbsent(0, 1, 2, 3)
		f.runLayer(nil, nil, nil)
		assert.Equal(t, expected, f.IsRelayDetected(), "%d other links closed", closedCount)
	}
}

func TestRelayByPeerThatIsNoMemberIsReported(t *testing.T) {
	f := newCalibratedFixture(t, 0, 1, 2)
	f.passProbe(0, 1, makeExclusive())
	require.NoError(t, f.CheckExclusion())
	f.passProbe(0, 1, makeExclusive(2))
	require.ErrorContains(t, f.CheckExclusion(), `peer "2" relayed batch 2`)
}

func TestIntermittentPairsInExclusiveBatchesRevealRelay(t *testing.T) {
	f := newFixture(t, 4)
	f.showAbsent(0, 1, 2, 3)
	for sink := range peerIndex(3) {
		f.passProbe(0, sink+1, makeExclusive())
		require.NoError(t, f.CheckExclusion())
		f.showAbsent(0, sink+1)
	}
	require.NoError(t, f.CheckExclusion(), "the last absence awaits its horizon")
	f.runLayer(nil, nil, nil)
	require.ErrorContains(t, f.CheckExclusion(), `3 pairs of peer "0"`)
}

func TestManyConfirmedClosuresAreReported(t *testing.T) {
	const linkCount = 30
	var sources, sinks peers
	hits := holders{}
	for source := range peerIndex(linkCount) {
		sources, sinks, hits[linkCount+source] = append(sources, source), append(sinks, linkCount+source), source
	}
	for _, confirmedCount := range []int{10, linkCount} {
		f := newHorizonFixture(t, 2*linkCount)
		f.runLayer(sources, sinks, hits, makeExclusive())
		f.runLayer(sources, sinks, nil, makeExclusive())
		require.NoError(t, f.CheckClosures())
		f.passHorizon(2, sinks[:confirmedCount]...)
		assert.Equal(t, confirmedCount == linkCount, f.CheckClosures() != nil)
	}
}

func TestProofsKeepTheirDistanceFromTheInstant(t *testing.T) {
	const checkedAt, nextReleasedAt = -6 * time.Second, 0
	for offset, expected := range map[time.Duration]infer.ProofStatus{
		checkedAt + infer.InstantGuard - 1: infer.ProvedOnce, checkedAt + infer.InstantGuard: infer.ProvedTwice,
		nextReleasedAt - infer.InstantGuard: infer.ProvedTwice, nextReleasedAt - infer.InstantGuard + 1: infer.ProvedOnce,
	} {
		f := newFixture(t, 2)
		f.passProbe(0, 1)
		require.NoError(t, f.Apply(measurement.Event{Instant: new(f.now.Add(offset))}))
		f.passProbe(1, 0)
		assert.Equal(t, expected, f.getStatus(0, 1), offset)
	}
}

func TestMostPairsFailingInExclusiveBatchesShowRelays(t *testing.T) {
	const pairCount = 1100
	f := newFixture(t, pairCount+3)
	var sinks peers
	for sink := peerIndex(2); sink < pairCount+2; sink++ {
		sinks = append(sinks, sink)
	}
	for _, sink := range sinks {
		f.passProbe(0, sink, dropAnswers(1+sink%2*(pairCount+1))) // an unaccounted peer explains each pass
	}
	makeExclusive := func(result *measurement.Result) {
		result.Batch.Members = &measurement.Membership{PeerCount: pairCount + 3}
	}
	f.runLayer(peers{0}, sinks[:900], nil, makeExclusive)
	f.showAbsent(0)
	assert.False(t, f.IsRelayDetected())

	f.runLayer(peers{0}, sinks[900:], nil, makeExclusive)
	assert.True(t, f.IsRelayDetected())
}
