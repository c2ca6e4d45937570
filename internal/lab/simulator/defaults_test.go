package simulator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFaultsCostOnlyTimeWithDefaultSettings(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"kill", "pause", "partition"} {
		for _, target := range []string{"prober, count: 3", "leader", "everything"} {
			t.Run(action+" "+target, func(t *testing.T) {
				t.Parallel()
				var faults []string
				for _, seconds := range []int{35, 200, 720, 790} { // the baseline, the fills, the second seeds and the proofs
					faults = append(faults, fmt.Sprintf("{at: %ds, action: %s, target: %s, duration: 20s}", seconds, action, target))
				}
				sweep := runScenario(t, Options{}, "mapper.reused_channels=true", "faults=["+strings.Join(faults, ",")+"]",
					"network={peers: 40, links: 120, unreachable_fraction: 0.2, churn: {links_per_hour: 0}}",
					"network.peer_classes=[{share: 1, unreachable_only: true, channel_expiry: 0s}]").Sweeps[0]
				requirePassingMap(t, sweep)
				require.True(t, sweep.Snapshot.Settings.ReusedChannels)
				require.Greater(t, sweep.DurationSeconds, 790.0, "the last fault was not applied")
			})
		}
	}
}
