package sweep_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/snapshot"
)

// Probers mark no stall under 1.5 s as inexact. Here such stalls delay every sample of the link 0-1 before the instant.
func TestStalledEchoesWithholdNoStableLink(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		network := sweeptest.NewRandomNetwork(60, 300, seed)
		run := startRun(t, network, seed)
		advanceToInstant(t, run)
		for _, event := range run.Events {
			if event.Result == nil {
				continue
			}
			for _, observation := range event.Result.Observations {
				for index, hit := range observation.Hits {
					if hit.Peer+hit.Source == 1 {
						observation.Hits[index].At += 900_000
					}
				}
			}
		}
		require.NoError(t, run.ReplaceEngine())
		checkMapAndFirstDelay(t, network, finishRun(t, run))
	})
}

func TestReopenedLinkHasItsNewDelayAtALaterInstant(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(40, 160, 1)
	run := startRun(t, network, 1)
	advanceToInstant(t, run)
	network.Links[0].Delay += 200 * time.Millisecond
	checkMapAndFirstDelay(t, network, finishRun(t, run))
	assert.Equal(t, 2, countInstants(run.Events))
}

func checkMapAndFirstDelay(t *testing.T, network *sweeptest.Network, result *snapshot.Snapshot) {
	t.Helper()
	require.InDelta(t, 1, checkMap(t, network, result), 0)
	index := slices.IndexFunc(result.Links, func(link snapshot.Link) bool { return sortPair(link.A, link.B) == sortPair("0", "1") })
	assert.InDelta(t, network.Links[0].Delay.Milliseconds(), result.Links[index].Delay.Estimate, 10)
}
