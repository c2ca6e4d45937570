package simulator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/measurement"
)

func runDefaultSweepWithKeepers(t *testing.T, options Options, overrides ...string) *Sweep {
	t.Helper()
	sweep := runScenario(t, options, append(overrides, "mapper.reused_channels=true",
		"network={peers: 40, links: 120, unreachable_fraction: 0.2, churn: {links_per_hour: 0}}",
		"network.peer_classes=[{share: 1, unreachable_only: true, channel_expiry: 0s}]")...).Sweeps[0]
	requirePassingMap(t, sweep)
	require.True(t, sweep.Snapshot.Settings.ReusedChannels)
	return sweep
}

func TestFaultsCostOnlyTimeWithDefaultSettings(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"kill", "pause", "partition"} {
		for _, target := range []string{"prober, count: 3", "leader", "everything"} {
			t.Run(action+" "+target, func(t *testing.T) {
				t.Parallel()
				var faults []string
				for _, seconds := range []int{35, 200, 720, 790} {
					faults = append(faults, fmt.Sprintf("{at: %ds, action: %s, target: %s, duration: 20s}", seconds, action, target))
				}
				sweep := runDefaultSweepWithKeepers(t, Options{}, "faults=["+strings.Join(faults, ",")+"]")
				require.Greater(t, sweep.DurationSeconds, 790.0, "the last fault was not applied")
			})
		}
	}
}

// faultStages have a fault at their first start. They are in order.
var faultStages = []measurement.Stage{measurement.StageFill, measurement.StageDiscover, measurement.StageControl, measurement.StageProve}

func TestFaultInEachStageCostsOnlyTimeWithDefaultSettings(t *testing.T) {
	t.Parallel()
	for _, action := range []scenario.Action{scenario.ActionKill, scenario.ActionPause, scenario.ActionPartition} {
		for _, target := range []scenario.Target{scenario.TargetProber, scenario.TargetLeader, scenario.TargetEverything} {
			t.Run(fmt.Sprint(action, " ", target), func(t *testing.T) {
				t.Parallel()
				fault := scenario.Fault{Action: action, Target: target, Count: 3, Duration: 20 * time.Second}
				var cluster *Cluster
				pending := faultStages
				runDefaultSweepWithKeepers(t, Options{
					HandleCluster: func(started *Cluster) { cluster = started },
					HandleEvent: func(event measurement.Event, _ *Sweep) {
						if len(pending) > 0 && event.Stage != nil && event.Stage.Stage == pending[0] {
							pending = pending[1:]
							cluster.ScheduleAfter(2*time.Second, func() { cluster.ApplyFault(fault) })
						}
					},
				})
				require.Empty(t, pending, "a stage had no fault")
			})
		}
	}
}
