package sweep_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/sweeptest"
)

// afterCalibration starts between the calibration of a peer and the check of the first batch.
var afterCalibration = sweeptest.Interval{Start: time.Millisecond, End: sweeptest.Forever}

func TestLinksThatWereNeverCandidatesCountTowardTheGrade(t *testing.T) {
	t.Parallel()
	const lostPeer, secondEntry = measurement.PeerIndex(5), 30
	for name, test := range map[string]struct {
		peer                 sweeptest.Peer
		hasAlias, isDegraded bool
	}{
		"listed alias": {peer: sweeptest.Peer{Delisted: afterCalibration}, hasAlias: true, isDegraded: true},
		"unreachable":  {peer: sweeptest.Peer{Disconnected: afterCalibration}, isDegraded: true},
		"delisted":     {peer: sweeptest.Peer{Delisted: afterCalibration}},
		"departed":     {peer: sweeptest.Peer{Offline: afterCalibration}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, reusesChannels := range []bool{false, true} {
				network := sweeptest.NewRandomNetwork(30, 70, 1)
				network.Peers[lostPeer] = test.peer
				network.AddPeer(sweeptest.Peer{Disconnected: wholeSweep}, 0)
				run := startRunWithSettings(t, network, func(s *measurement.Settings) { s.Canaries, s.ReusedChannels = reusesChannels, reusesChannels })
				if run.AdvanceUntil(time.Second); test.hasAlias {
					run.Events = append(run.Events, measurement.Event{Calibration: &measurement.Calibration{
						Peers: []measurement.PeerCalibration{{Peer: secondEntry, AliasOf: new(lostPeer)}},
					}})
				}
				require.NoError(t, run.ReplaceEngine()) // discards the first batch
				if reasons := strings.Join(finishRun(t, run).Quality.Reasons, "\n"); test.isDegraded {
					require.Contains(t, reasons, "about 5 links are among the unprobed pairs")
				} else {
					require.Empty(t, reasons)
				}
			}
		})
	}
}

// At the mean degree, one peer of 501 has under 0.5% of the links.
func TestGradeCountsTheDiscoveredLinksOfAnUnreachablePeer(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(500, 1000, 1)
	hub := network.AddPeer(sweeptest.Peer{}, 20*time.Millisecond, 0, 40, 80, 120, 160, 200, 240, 280, 320, 360, 400, 440)
	run := startRunWithPairs(t, network)
	advanceToStage(t, run, measurement.StageScreen)
	network.Peers[hub].Disconnected = sweeptest.Interval{Start: run.Elapsed, End: sweeptest.Forever}
	require.NoError(t, run.ReplaceEngine()) // discards the batch in flight
	require.Contains(t, strings.Join(finishRun(t, run).Quality.Reasons, "\n"), "12 of the 1012 candidate links are undecided")
}
