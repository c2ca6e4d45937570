package cuttest

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
	"gossipmap/snapshot"
)

var largeNodeCount = flag.Int("listed-nodes", 120, "listed nodes of TestChurnCausesNoFalseStatement, which adds a tenth as many hidden ones")

func TestMapIsExactDespiteParallelRelays(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		b := newTestbed(t, seed, 60, 20, 12)
		b.addParallelRelays(10, ClientStandard)
		b.repeatEvery(37*time.Second, func() { b.StallLinks(29 * time.Second) })
		result := b.mapNetwork()
		require.Zero(t, result.missedCount)
		require.LessOrEqual(t, len(result.UndecidedPairs), 10, "only the pairs with parallel relays")
		require.LessOrEqual(t, result.record.BatchCount, 6)
		require.Equal(t, 3*result.record.BatchCount, result.record.LayerCount)
		require.EqualValues(t, RoundCost*result.record.BatchCount, result.record.Cost)
		require.GreaterOrEqual(t, result.coverage, 0.95)
		require.Zero(t, result.Coverage.ExpectedFalseLinks)
		require.Positive(t, result.Coverage.EstimatedHiddenRelays)
		require.Empty(t, result.GetAssumption())
	})
}

func TestChurnCausesNoFalseStatement(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		b := newTestbed(t, seed, *largeNodeCount, *largeNodeCount/10, 30)
		b.addParallelRelays(10, ClientStandard)
		b.startChurn()
		result := b.mapNetwork()
		require.Zero(t, result.missedCount)
		require.Less(t, result.record.EndedAt.Sub(result.record.StartedAt), 15*time.Minute)
	})
}

// A change of leader delays the first sign of the links after the instant.
func TestLateDelayRoundMovesInstantUnderChurn(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		b := newTestbed(t, seed, 120, 12, 30)
		b.startChurn()
		b.startCluster()
		var instantCount int
		b.cluster.HandleEvent = func(event measurement.Event) {
			if event.Instant == nil {
				return
			}
			if instantCount++; instantCount == 1 {
				b.cluster.ApplyFault(scenario.Fault{Action: scenario.ActionKill, Target: scenario.TargetAllCoordinators, Duration: 2 * time.Minute})
			}
		}
		require.Zero(t, b.mapNetwork().missedCount)
		require.Equal(t, 2, instantCount)
	})
}

func TestNodeThatIsDownAtInstantGetsNoLink(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 1, 40, 4, 20)
	b.startCluster()
	var roundCount int
	b.cluster.HandleEvent = func(event measurement.Event) {
		if event.Result == nil {
			return
		}
		if roundCount++; roundCount == 1 {
			b.ScheduleAfter(80*time.Second, func() { b.listed[0].Restart(90 * time.Second) })
		}
	}
	result := b.mapNetwork()
	require.Zero(t, result.missedCount)
	require.Equal(t, snapshot.StatusPartial, result.Peers[0].Status)
}

func TestRestartsCauseNoFalseStatement(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		b := newTestbed(t, seed, 60, 10, 10)
		b.repeatEvery(47*time.Second, func() { b.drawNode(b.Nodes).Restart(5 * time.Second) })
		require.Zero(t, b.mapNetwork().missedCount)
	})
}

func TestSweepSurvivesFaultAtAnyMoment(t *testing.T) {
	for name, faults := range map[string][]scenario.Fault{
		"leader and prober killed": {{Action: scenario.ActionKill, Target: scenario.TargetLeader}, {Action: scenario.ActionKill, Target: scenario.TargetProber, Count: 1}},
		"prober killed":            {{Action: scenario.ActionKill, Target: scenario.TargetProber, Count: 1}},
		"prober paused":            {{Action: scenario.ActionPause, Target: scenario.TargetProber, Count: 1, Duration: 8 * time.Second}},
		"one prober left":          {{Action: scenario.ActionKill, Target: scenario.TargetProber, Count: 3, Duration: 100 * time.Second}},
		"probers restarted":        {{Action: scenario.ActionKill, Target: scenario.TargetProber, Count: 4, Duration: 30 * time.Second}},
		"everything restarted":     {{Action: scenario.ActionKill, Target: scenario.TargetEverything, Duration: 20 * time.Second}},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				for offset := time.Duration(1+seed*11%37) * time.Second; offset < 220*time.Second; offset += 37 * time.Second {
					b := newTestbed(t, seed, 20, 5, 6)
					b.startCluster("--max-link-stall=0")
					b.ScheduleAfter(offset, func() {
						for _, fault := range faults {
							b.cluster.ApplyFault(fault)
						}
					})
					require.Zero(t, b.mapNetwork().missedCount, "fault at %s", offset)
				}
			})
		})
	}
}

func TestNodeWithOtherRulesBecomesUnknown(t *testing.T) {
	for client := ClientRelaysBehindGap; client <= ClientRejectsGap; client++ {
		t.Run(fmt.Sprint("client ", client), func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				b := newTestbed(t, seed, 30, 5, 8)
				deviant, writeCountAtFailure := b.listed[3], -1
				deviant.Client = client
				b.startCluster()
				b.cluster.HandleEvent = func(event measurement.Event) {
					for index := 0; event.Calibration != nil && index < len(event.Calibration.Peers); index++ {
						if tested := event.Calibration.Peers[index]; tested.HasFailed {
							require.EqualValues(t, 3, tested.Peer)
							writeCountAtFailure = deviant.WriteCount
						}
					}
				}
				result := b.publishMap()
				require.Zero(t, result.missedCount)
				require.Empty(t, result.falseAbsences)
				require.Equal(t, client == ClientReplacesEqual, slices.Contains(result.Quality.Weakens, snapshot.ResultLinks))
				require.True(t, client == ClientReplacesEqual || len(result.falseLinks) == 0, "false links %v", result.falseLinks) // known issue geth-77
				require.Equal(t, snapshot.StatusUnknown, result.Peers[3].Status)
				require.Equal(t, writeCountAtFailure, deviant.WriteCount, "writes after the failed calibration")
			})
		})
	}
}

func TestNodeThatRestartsJustBeforeInstantGetsNoFalseLink(t *testing.T) {
	t.Parallel()
	instant := newTestbed(t, 1, 20, 2, 6).mapNetwork().Window.Instant
	b := newTestbed(t, 1, 20, 2, 6)
	b.ScheduleAfter(instant.Time().Sub(b.GetWallTime())-time.Second, func() { b.listed[0].Restart(2 * time.Second) })
	require.Zero(t, b.mapNetwork().missedCount)
}

func TestNetworkWithoutUsableNodeIsRefused(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 1, 10, 0, 4)
	for _, node := range b.listed {
		node.Client = ClientRejectsAll
	}
	require.Equal(t, calibrate.RefusalStaging, b.runSweep().ReasonCode)
}

func TestLossOfManyNodesTripsCircuitBreaker(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 1, 30, 0, 6)
	b.ScheduleAfter(time.Minute, func() {
		for _, node := range b.listed[:14] {
			node.Restart(time.Hour)
		}
	})
	require.Equal(t, calibrate.RefusalCircuitBreaker, b.runSweep().ReasonCode)
}

func TestSmallBudgetUsesFewerLayers(t *testing.T) {
	t.Parallel()
	for _, budget := range []string{"3", "6"} {
		b := newTestbed(t, 1, 30, 5, 8)
		b.startCluster("--budget", budget)
		require.Zero(t, b.mapNetwork().missedCount)
	}
}

func TestAliasGetsNoWrite(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 1, 20, 0, 6)
	b.ListNode(b.listed[2], "second id")
	result := b.mapNetwork()
	require.Zero(t, result.missedCount)
	require.Equal(t, b.listed[2].ID, result.Peers[20].AliasOf)
}

func TestJoinerIsMappedOnlyBeforeInstant(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 1, 20, 2, 6)
	b.startCluster()
	b.ScheduleAfter(time.Minute, func() { b.ListNode(b.hidden[0], b.hidden[0].ID) })
	b.cluster.HandleEvent = func(event measurement.Event) {
		if event.Instant != nil {
			b.ListNode(b.hidden[1], b.hidden[1].ID)
		}
	}
	b.listed = append(b.listed, b.hidden[0])
	result := b.mapNetwork()
	require.Zero(t, result.missedCount)
	require.Equal(t, []snapshot.PeerStatus{snapshot.StatusMeasured, snapshot.StatusUnknown}, []snapshot.PeerStatus{result.Peers[20].Status, result.Peers[21].Status})
}

func TestFirstRoundWaitsForLateConnections(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 1, 20, 2, 6)
	for _, node := range b.listed[:8] {
		node.Restart(30 * time.Second)
	}
	result := b.mapNetwork()
	require.Zero(t, result.Coverage.UndecidedPairCount)
	require.Equal(t, 4, result.record.BatchCount)
}

func TestCostLimitRefusesSweepAndNextOneMaps(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 1, 20, 2, 6)
	b.CostLimit = 2 * RoundCost
	record := b.runSweep()
	require.Equal(t, measurement.RefusalCost, record.ReasonCode)
	require.EqualValues(t, 2*RoundCost, record.Cost)
	b.CostLimit = 0
	require.Zero(t, b.mapNetwork().missedCount)
}

func TestProgressEstimatesRemainingTime(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 1, 60, 5, 20)
	b.startCluster()
	var estimatedEnds []time.Time
	var waitCount int
	b.repeatEvery(20*time.Second, func() {
		if running := b.cluster.GetLeader().GetCluster(b.GetWallTime()).Sweep; running != nil && running.Progress != nil {
			estimatedEnds = append(estimatedEnds, b.GetWallTime().Add(time.Duration(running.Progress.RemainingSeconds)*time.Second))
			if running.Progress.WaitingFor != "" {
				waitCount++
			}
		}
	})
	record := b.mapNetwork().record
	require.Greater(t, 2*waitCount, len(estimatedEnds), "most of a sweep is leads and horizons")
	for _, end := range estimatedEnds {
		require.WithinDuration(t, record.EndedAt, end, time.Minute)
	}
}

// Such a relay loses an origin's version whenever it has the delayed class, and so fakes single proofs.
func TestHiddenRelaysThatRejectGapsFakeNoLink(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		b := newTestbed(t, seed, 60, 20, 12)
		for _, node := range b.hidden {
			node.Client = ClientRejectsGap
		}
		result := b.mapNetwork()
		require.Zero(t, result.missedCount)
		require.Positive(t, result.Coverage.ExpectedFalseLinks)
	})
}
