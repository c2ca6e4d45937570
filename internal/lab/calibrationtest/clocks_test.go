package calibrationtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

// All processes restart while the expiry test runs, and return with wall clocks that are wrong by offset.
func TestMeasuredExpiryIsIndependentOfWallClocks(t *testing.T) {
	const kill = "action: kill, target: everything"
	for name, test := range map[string]struct {
		expiry, offset time.Duration
		faults         string
	}{
		"behind by the outage": {120 * time.Second, -125 * time.Second, "[{at: 40s, duration: 125s, " + kill + "}]"},
		"40 s ahead":           {time.Minute, 40 * time.Second, "[{at: 15s, duration: 2s, " + kill + "}]"},
		"5 min ahead":          {time.Minute, 5 * time.Minute, "[{at: 15s, duration: 2s, " + kill + "}]"},
		"third leader":         {time.Minute, 5 * time.Minute, "[{at: 15s, duration: 2s, " + kill + "}, {at: 20s, duration: 1s, action: kill, target: leader}]"},
		"two restarts":         {120 * time.Second, -125 * time.Second, "[{at: 40s, duration: 125s, " + kill + "}, {at: 200s, duration: 125s, " + kill + "}]"},
	} {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				options := offsetWallClocks(test.offset)
				options.MapperFlags = []string{"--reused-channels=false"}
				sweep := runSmallNetwork(t, options, fmt.Sprint("seed=", seed), "faults="+test.faults, fmt.Sprint("network.channel_expiry=", test.expiry),
					"network.peers=20", "network.links=20", "network.topology={model: small_world, rewire_probability: 0}", "mapper.probers=3").Sweeps[0]
				require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
				require.Zero(t, sweep.Score.FalseLinks.Count)
				require.Zero(t, getAlarmTime(sweep))
				measuredCount := 0
				for _, peer := range sweep.Snapshot.Peers {
					if expiry := peer.Rules.ChannelExpiry; expiry != 0 {
						measuredCount++
						require.InDelta(t, test.expiry.Seconds()+2, expiry.Seconds(), 2)
					}
				}
				require.Equal(t, 18, measuredCount)
			})
		}
	}
}

func TestExpiryTestContinuesIfProbersOutliveTheLeader(t *testing.T) {
	options := offsetWallClocks(time.Hour)
	options.MapperFlags = []string{"--reused-channels=false"}
	sweep := runSmallNetwork(t, options, "faults=[{at: 40s, duration: 5s, action: kill, target: all_coordinators}]").Sweeps[0]
	index := slices.IndexFunc(sweep.Events, func(e measurement.Event) bool { return e.Calibration != nil && e.Calibration.LongestExpiry > 0 })
	require.GreaterOrEqual(t, index, 0)
	require.WithinDuration(t, sweep.Snapshot.Window.Start.Time(), sweep.Events[index].Calibration.At, 90*time.Second, "a repeated test ends after 105 s")
}
