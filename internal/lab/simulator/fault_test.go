package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
)

func TestFaultsCostOnlyTime(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]string{
		"leaders fail around the first exclusive batch": `{at: 61s, action: kill, target: leader, duration: 5s},
			{at: 66s, action: kill, target: leader, duration: 5s}, {at: 72s, action: pause, target: leader, duration: 5s}`,
		"channels survive an outage":      "{at: 25s, action: kill, target: everything, duration: 30s}",
		"channels expire in an outage":    "{at: 66s, action: kill, target: everything, duration: 70s}",
		"peers accept an expired channel": "{at: 66s, action: kill, target: everything, duration: 680s}",
		"a backlog arrives after a pause": "{at: 50s, action: pause, target: everything, duration: 25s}",
		"peers miss exclusive releases":   "{at: 64s, action: partition, target: prober, count: 4, duration: 20s}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const network = "network={peers: 80, links: 300, unreachable_fraction: 0.2}"
			sweep := runScenario(t, Options{}, network, "faults=["+faults+"]").Sweeps[0]
			requirePassingMap(t, sweep)
			require.NotEqual(t, runScenario(t, Options{}, network).Sweeps[0].DurationSeconds, sweep.DurationSeconds, "no fault was applied")
		})
	}
}

func TestOnlyARestartedLeaderPaysForTheReplay(t *testing.T) {
	t.Parallel()
	size := sweepSize{progress: measurement.Progress{PeerCount: 12_750, CandidateLinks: 95_000}, resultCount: 65}
	follower, restarted := leaderProcess{sweepSize: size}, leaderProcess{sweepSize: size, isRestarted: true}
	// journal/leader-takeover.md has the measured loads of this size.
	require.InDelta(t, 0.1, follower.getJobDuration(leader.JobLoad).Seconds(), 0.09)
	require.InDelta(t, 2.57, restarted.getJobDuration(leader.JobLoad).Seconds(), 0.25)
}
