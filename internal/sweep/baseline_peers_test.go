package sweep_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
)

// startRunWithDisconnectedPeer maps 150 stable links, of which 3 are those of the last peer. No prober reaches it until connectTime.
func startRunWithDisconnectedPeer(t *testing.T, connectTime time.Duration) (*sweeptest.Network, *sweeptest.Run) {
	network := sweeptest.NewRandomNetwork(60, 147, 1)
	network.AddPeer(sweeptest.Peer{Disconnected: sweeptest.Interval{End: connectTime}}, 20*time.Millisecond, 1, 20, 40)
	return network, startRunWithSettings(t, network, func(s *measurement.Settings) { s.Canaries, s.ReusedChannels = true, true })
}

func TestLinksOfAPeerThatMissesAllBaselinesCountTowardTheGrade(t *testing.T) {
	t.Parallel()
	network, run := startRunWithDisconnectedPeer(t, sweeptest.Forever)
	advanceToLastFillRound(t, run)
	network.Peers[60].Disconnected.End = run.Elapsed
	result := finishRun(t, run)
	checkMap(t, network, result)
	require.Contains(t, strings.Join(result.Quality.Reasons, "\n"), "3 of the 150 candidate links are undecided")
}

func TestPeerThatMissesTheFirstBaselineKeepsItsLinks(t *testing.T) {
	t.Parallel()
	network, run := startRunWithDisconnectedPeer(t, time.Minute)
	result := withCurrentRules(finishRun(t, run))
	checkMap(t, network, result)
	require.Len(t, result.Links, 150)
	require.NoError(t, verify.CheckSnapshot(result, sweeptest.ListEvents(run.Events)))
}
