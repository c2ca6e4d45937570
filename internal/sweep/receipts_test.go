package sweep_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

const ringPeerCount = 12

// startReceiptRun maps a ring, in which hidden peers join 0 to 4 and 2 to 8, up to its first instant.
func startReceiptRun(t *testing.T, seed uint64, chords ...sweeptest.Link) (*sweeptest.Network, *sweeptest.Run) {
	t.Helper()
	network, record := sweeptest.NewRandomNetwork(ringPeerCount, ringPeerCount, seed), sweeptest.NewRecord()
	network.Peers = append(network.Peers, sweeptest.Peer{Hidden: true}, sweeptest.Peer{Hidden: true})
	for index, end := range []int{0, 4, 2, 8} {
		network.Links = append(network.Links, sweeptest.Link{A: end, B: ringPeerCount + index/2, Delay: 10 * time.Millisecond})
	}
	network.Links = append(network.Links, chords...)
	record.Settings.Receipts, record.Settings.ExclusiveChannels, record.Settings.RelayModel = true, false, "push-or-announce"
	run, err := sweeptest.NewRun(network, record, nil, seed)
	require.NoError(t, err)
	for !slices.ContainsFunc(run.Events, func(event measurement.Event) bool { return event.Instant != nil }) {
		require.False(t, run.AdvanceUntil(run.Elapsed+1))
		require.Less(t, run.Elapsed, time.Hour)
	}
	return network, run
}

func TestLinkThatOpensAfterInstantBesideHiddenPeerIsNotPublished(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		network, run := startReceiptRun(t, seed)
		for _, ends := range [][2]int{{0, 4}, {2, 8}} {
			network.Links = append(network.Links, sweeptest.Link{A: ends[0], B: ends[1], Delay: 20 * time.Millisecond, Closed: sweeptest.Interval{End: run.Elapsed}})
		}
		require.EqualValues(t, 1, checkMap(t, network, finishRun(t, run)))
	})
}

func TestLinkThatClosesBeforeInstantBesideHiddenPeerIsNotPublished(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		network, run := startReceiptRun(t, seed, sweeptest.Link{A: 0, B: 4, Delay: 20 * time.Millisecond})
		network.Links[len(network.Links)-1].Closed = sweeptest.Interval{Start: run.Elapsed - 2900*time.Millisecond, End: sweeptest.Forever}
		require.EqualValues(t, 1, checkMap(t, network, finishRun(t, run)))
	})
}

func TestPairsThatFailReceiptTestDegradeTheMap(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		network, run := startReceiptRun(t, seed)
		result := finishRun(t, run)
		require.EqualValues(t, 1, checkMap(t, network, result))
		require.Contains(t, result.Quality.Weakens, snapshot.ResultConnectivity)
		result.ProofRulesVersion = verify.RulesVersion
		require.NoError(t, verify.CheckSnapshot(result, sweeptest.ListEvents(run.Events)))
	})
}

func TestHiddenPathsDoNotCountAsClosedLinks(t *testing.T) {
	runSeeds(t, 60, func(t *testing.T, seed uint64) {
		network, record := sweeptest.NewRandomNetwork(26, 120, seed), sweeptest.NewRecord()
		network.Peers[0].Hidden = true
		record.Settings.Receipts, record.Settings.ExclusiveChannels, record.Settings.RelayModel = true, false, "push-or-announce"
		run, err := sweeptest.NewRun(network, record, nil, seed)
		require.NoError(t, err)
		result := finishRun(t, run)
		require.EqualValues(t, 1, checkMap(t, network, result))
		require.Less(t, estimateLikelyFalseLinks(t, record, run), 0.001)
		require.Less(t, result.Coverage.ExpectedFalseLinks, 0.03)
	})
}

func TestRemainingTimeIncludesReceiptLayersAndSpacing(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		record := sweeptest.NewRecord()
		record.Settings.Receipts, record.Settings.ExclusiveChannels, record.Settings.RelayModel = true, false, "push-or-announce"
		record.Settings.MinReceiptLayers, record.Settings.MaxLinkStall = 64, 30*time.Second
		run, err := sweeptest.NewRun(sweeptest.NewRandomNetwork(24, 60, seed), record, nil, seed)
		require.NoError(t, err)
		const period = 45 * time.Second
		for !run.AdvanceUntil(run.Elapsed + 1) {
			run.Elapsed = time.Duration(len(run.Progress)) * period
			require.Less(t, run.Elapsed, 6*time.Hour)
		}
		for index, progress := range run.Progress[1:] {
			actual := (run.Elapsed - time.Duration(index+1)*period).Seconds()
			require.InDelta(t, actual, progress.RemainingSeconds, actual/4+10*period.Seconds(), "after batch %d", index+1)
		}
	})
}
