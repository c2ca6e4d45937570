package sweep_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

func countStatedAbsences(t *testing.T, result *snapshot.Snapshot, links []sweeptest.Link) (count int) {
	t.Helper()
	for _, link := range links {
		pair := sortPair(strconv.Itoa(link.A), strconv.Itoa(link.B))
		isListed := slices.ContainsFunc(result.Links, func(other snapshot.Link) bool { return sortPair(other.A, other.B) == pair }) ||
			slices.ContainsFunc(result.UndecidedPairs, func(other [2]string) bool { return sortPair(other[0], other[1]) == pair })
		if !isListed && !findPeer(t, result, link.A).UndecidedByDefault && !findPeer(t, result, link.B).UndecidedByDefault {
			count++
		}
	}
	return count
}

func TestLinksThatOpenJustBeforeTheInstantAreNotAbsent(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(200, 600, 1)
	opened := network.Links[500:]
	for index := range opened {
		opened[index].Closed = wholeSweep
	}
	run := startRun(t, network, 1)
	advanceToInstant(t, run)
	instant := run.Events[slices.IndexFunc(run.Events, hasInstant)].Instant.Sub(sweeptest.NewRecord().StartedAt)
	for index := range opened {
		opened[index].Closed.End = instant - time.Millisecond
	}
	result := withCurrentRules(finishRun(t, run))

	require.NoError(t, verify.CheckSnapshot(result, sweeptest.ListEvents(run.Events)))
	require.Zero(t, countStatedAbsences(t, result, opened))
	require.EqualValues(t, 200*199/2-600, result.Coverage.AbsentPairCount)
}
