package sweep_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/snapshot"
)

func TestStaticNetworkIsMappedExactly(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		peerCount := 8 + 20*int(seed)
		network := sweeptest.NewRandomNetwork(peerCount, 3*peerCount, seed)
		run := startRun(t, network, seed)
		result := finishRun(t, run)

		assert.Equal(t, 1.0, checkMap(t, network, result))
		assert.Less(t, estimateLikelyFalseLinks(t, sweeptest.NewRecord(), run), 0.01)
		assert.Less(t, result.Coverage.ExpectedFalseLinks, []float64{0.04, 0.0012, 0.0004}[min(seed, 2)])
		result.Coverage.ExpectedFalseLinks, result.Coverage.AbsenceHorizonMs = 0, 0
		bounds := result.Coverage.HiddenRelayBounds
		assert.Zero(t, bounds.Lower)
		assert.Equal(t, snapshot.Coverage{
			HiddenRelayBounds: bounds, AbsentPairCount: int64(peerCount*(peerCount-1)/2 - 3*peerCount), HiddenPeerInference: &snapshot.Inference{Status: snapshot.InferenceOff},
		}, result.Coverage)
		for _, peer := range result.Peers {
			assert.Equal(t, snapshot.StatusMeasured, peer.Status)
		}
	})
}

func TestProgressRisesThroughThePhases(t *testing.T) {
	t.Parallel()
	run := startRun(t, sweeptest.NewRandomNetwork(80, 320, 1), 1)
	finishRun(t, run)

	first, last := run.Progress[0], run.Progress[len(run.Progress)-1]
	assert.Equal(t, measurement.Progress{Phase: sweep.PhaseDiscover, Stage: measurement.StageDiscover, PeerCount: 80, UndecidedPairs: 80 * 79 / 2}, first)
	last.RemainingSeconds, last.ProbingSeconds = 0, 0
	assert.Equal(t, measurement.Progress{Phase: sweep.PhasePublish, Stage: measurement.StagePublish, Fraction: 0.98, PeerCount: 80, CandidateLinks: 320, ProvedOnce: 320, ProvedTwice: 320}, last)
	for index, progress := range run.Progress[1:] {
		assert.GreaterOrEqual(t, progress.ProvedTwice, run.Progress[index].ProvedTwice)
		assert.LessOrEqual(t, progress.ProvedTwice, run.Progress[index].ProvedTwice+80, "a peer is a sink once a batch")
		assert.GreaterOrEqual(t, progress.Fraction, run.Progress[index].Fraction)
		assert.InDelta(t, float64(index+1)/float64(len(run.Progress)), progress.Fraction, 0.1)
	}
}

func TestProgressIsZeroBeforeTheFirstRoster(t *testing.T) {
	t.Parallel()
	engine, err := sweep.New(sweeptest.NewRecord(), nil, 1)
	require.NoError(t, err)
	assert.Equal(t, measurement.Progress{Phase: sweep.PhaseDiscover, Stage: measurement.StageDiscover}, engine.GetReady().Progress)
}

func TestSilentPeerIsUnknownAndIsolatedPeerIsMeasured(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(60, 180, 1)
	silent := network.AddPeer(sweeptest.Peer{Silent: true}, 20*time.Millisecond, 1, 2, 30, 45)
	isolated := network.AddPeer(sweeptest.Peer{}, 0)
	run := startRun(t, network, 1)
	result := finishRun(t, run)

	assert.Equal(t, 1.0, checkMap(t, network, result))
	assert.Equal(t, snapshot.StatusUnknown, findPeer(t, result, silent).Status)
	assert.Equal(t, snapshot.StatusMeasured, findPeer(t, result, isolated).Status)
	assert.Less(t, run.Elapsed, 99*time.Second, "the sweep waited for the stall timeout")
}

func TestSweepWaitsForBrieflyDisconnectedPeers(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		network, start := sweeptest.NewRandomNetwork(60, 240, seed), time.Duration(seed)*10*time.Second
		for position := range 10 {
			network.Peers[position].Disconnected = sweeptest.Interval{Start: start, End: start + 55*time.Second}
		}
		result := finishRun(t, startRun(t, network, seed))

		assert.Equal(t, 1.0, checkMap(t, network, result))
		assert.Equal(t, start == 0, result.Coverage.EstimatedHiddenRelays > 0, "an entry is a hidden relay until its first answer")
	})
}

func TestListedPeerThatNeverAnswersIsTreatedAsHiddenRelay(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(80, 400, 1)
	network.Peers[7].Disconnected = sweeptest.Interval{End: sweeptest.Forever}
	result := finishRun(t, startRun(t, network, 1))

	assert.Greater(t, checkMap(t, network, result), 0.85)
	assert.Equal(t, snapshot.StatusUnknown, findPeer(t, result, 7).Status)
	assert.InDelta(t, 1, result.Coverage.EstimatedHiddenRelays, 1)
}

func TestChurnNeverPublishesLinkThatWasDownAtTheInstant(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		network, random := sweeptest.NewRandomNetwork(120, 600, seed), rand.New(rand.NewPCG(seed, 0))
		drawInterval := func() sweeptest.Interval {
			at := time.Duration(1+random.IntN(80)) * time.Second
			return []sweeptest.Interval{{End: at}, {Start: at, End: sweeptest.Forever}}[random.IntN(2)]
		}
		for range 30 {
			network.Links[random.IntN(len(network.Links))].Closed = drawInterval()
		}
		for range 6 {
			network.Peers[random.IntN(len(network.Peers))].Offline = drawInterval()
		}
		result := finishRun(t, startRun(t, network, seed))

		assert.Equal(t, 1.0, checkMap(t, network, result))
		assert.Zero(t, result.Coverage.EstimatedHiddenRelays)
	})
}

func TestSweepEndsWhilePeersKeepJoining(t *testing.T) {
	t.Parallel()
	const joinInterval, joinerCount = 6 * time.Second, 60
	network, random := sweeptest.NewRandomNetwork(200, 700, 1), rand.New(rand.NewPCG(1, 0))
	for index := range joinerCount {
		at := time.Duration(index+1) * joinInterval
		network.Peers[index].Offline = sweeptest.Interval{Start: at, End: sweeptest.Forever}
		network.AddPeer(sweeptest.Peer{Offline: sweeptest.Interval{End: at}}, 15*time.Millisecond, random.Perm(200)[:7]...)
	}
	run := startRun(t, network, 1)

	assert.Equal(t, 1.0, checkMap(t, network, finishRun(t, run)))
	assert.Less(t, run.Elapsed, joinInterval*joinerCount/2)
}

func TestNewEngineResumesFromSavedEvents(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(80, 320, 1)
	run := startRun(t, network, 1)
	for deadline := 12 * time.Second; !run.AdvanceUntil(deadline); deadline += 12 * time.Second {
		require.Less(t, deadline, 5*time.Minute)
		require.NoError(t, run.ReplaceEngine())
	}
	result := finishRun(t, run)
	require.NoError(t, run.ReplaceEngine())

	assert.Equal(t, 1.0, checkMap(t, network, result))
	assert.Equal(t, result, finishRun(t, run))
}

func TestPreviousMapIsNeverEvidence(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(100, 440, 1)
	earlier := &sweeptest.Network{Peers: network.Peers, Links: network.Links[:400]}
	previous := finishRun(t, startRun(t, earlier, 1))
	network.Links = slices.Delete(slices.Clone(network.Links), 200, 240)
	run, err := sweeptest.NewRun(network, sweeptest.NewRecord(), previous, 2)
	require.NoError(t, err)
	result := finishRun(t, run)

	assert.Equal(t, 400, run.Progress[0].CandidateLinks)
	assert.Equal(t, 1.0, checkMap(t, network, result))
	require.NoError(t, run.ReplaceEngine()) // without the previous map
	assert.Equal(t, result, finishRun(t, run))
}

func TestSweepWithoutMeasurementsIsRefused(t *testing.T) {
	t.Parallel()
	disconnectPeers := func(count int, start time.Duration) *sweeptest.Network {
		network := sweeptest.NewRandomNetwork(20, 40, 1)
		for position := range count {
			network.Peers[position].Disconnected = sweeptest.Interval{Start: start, End: sweeptest.Forever}
		}
		return network
	}
	for reason, network := range map[string]*sweeptest.Network{
		"none of the 0 listed peers echoed":          {},
		"none of the 20 listed peers echoed":         disconnectPeers(20, 0),
		"12 of the 20 listed peers answer no prober": disconnectPeers(12, time.Second),
	} {
		_, err := startRun(t, network, 1).FinishSweep()
		assert.ErrorContains(t, err, reason)
	}
}

func TestMalformedEventEndsTheSweepWithRefusal(t *testing.T) {
	t.Parallel()
	record := sweeptest.NewRecord()
	engine, err := sweep.New(record, nil, 1)
	require.NoError(t, err)
	engine.Apply(measurement.Event{Roster: &measurement.RosterChange{Joined: make([]gossip.DirectoryEntry, 4)}})
	engine.Apply(measurement.Event{Roster: &measurement.RosterChange{Left: []measurement.PeerIndex{9}}})
	engine.Apply(measurement.Event{Instant: &record.StartedAt})

	assert.Equal(t, measurement.StagePublish, engine.GetReady().Stage)
	_, err = engine.BuildSnapshot(record.StartedAt)
	assert.ErrorContains(t, err, "peer index 9 is outside the roster of 4 peers")
}

func TestNewRejectsUnknownSettings(t *testing.T) {
	t.Parallel()
	for _, settings := range []measurement.Settings{{Planner: "nonexistent"}, {RelayModel: "nonexistent"}} {
		_, err := sweep.New(measurement.Sweep{Settings: settings}, nil, 1)
		assert.ErrorContains(t, err, "nonexistent")
	}
}
