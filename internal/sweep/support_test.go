package sweep_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/snapshot"
)

func startRun(t *testing.T, network *sweeptest.Network, seed uint64) *sweeptest.Run {
	t.Helper()
	run, err := sweeptest.NewRun(network, sweeptest.NewRecord(), nil, seed)
	require.NoError(t, err)
	return run
}

func finishRun(t *testing.T, run *sweeptest.Run) *snapshot.Snapshot {
	t.Helper()
	result, err := run.FinishSweep()
	require.NoError(t, err)
	require.NoError(t, result.Validate())
	return result
}

func runSeeds(t *testing.T, seedCount uint64, test func(t *testing.T, seed uint64)) {
	t.Helper()
	t.Parallel()
	for seed := range seedCount {
		t.Run("seed "+strconv.FormatUint(seed, 10), func(t *testing.T) { test(t, seed) })
	}
}

func sortPair(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

func findPeer(t *testing.T, result *snapshot.Snapshot, position int) snapshot.Peer {
	t.Helper()
	for _, peer := range result.Peers {
		if peer.ID == strconv.Itoa(position) {
			return peer
		}
	}
	require.FailNow(t, "peer is not in the snapshot", "position %d", position)
	return snapshot.Peer{}
}

// checkMap fails the test if result has a link that did not exist at its instant, or calls
// a stable link absent. It returns the recall of stable links.
func checkMap(t *testing.T, network *sweeptest.Network, result *snapshot.Snapshot) float64 {
	t.Helper()
	unmatched, undecided, undecidedPeers := map[[2]string]bool{}, map[[2]string]bool{}, map[string]bool{}
	for _, link := range result.Links {
		unmatched[sortPair(link.A, link.B)] = true
	}
	for _, pair := range result.UndecidedPairs {
		undecided[sortPair(pair[0], pair[1])] = true
	}
	for _, peer := range result.Peers {
		undecidedPeers[peer.ID] = peer.UndecidedByDefault
	}
	instant := result.Window.Instant.Time().Sub(result.Window.Start.Time())
	var stableCount, foundCount float64
	for _, link := range network.Links {
		a, b := network.Peers[link.A], network.Peers[link.B]
		pair, isStable := sortPair(strconv.Itoa(link.A), strconv.Itoa(link.B)), !a.Hidden && !b.Hidden
		for _, down := range []sweeptest.Interval{link.Closed, a.Offline, b.Offline} {
			isStable = isStable && down == sweeptest.Interval{}
			require.False(t, unmatched[pair] && down.Start <= instant && instant < down.End, "link %v was down at the instant", pair)
		}
		if isStable {
			require.True(t, unmatched[pair] || undecided[pair] || undecidedPeers[pair[0]] || undecidedPeers[pair[1]], "link %v is called absent", pair)
		}
		if isStable && !a.Silent && !b.Silent {
			if stableCount++; unmatched[pair] {
				foundCount++
			}
		}
		delete(unmatched, pair)
	}
	require.Empty(t, unmatched, "false links")
	return foundCount / stableCount
}
