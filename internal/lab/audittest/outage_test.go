package audittest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
)

func TestOutagesCostOnlyTime(t *testing.T) {
	for name, document := range map[string]string{
		"paused probers hold all slots of many peers": `{seed: 2197694, mapper: {probers: 8}, network: {peers: 200, links: 400},
			faults: [{at: 5167ms, action: partition, target: "region:europe", duration: 11672ms},
				{at: 11281ms, action: pause, target: prober, count: 7, duration: 27094ms}]}`,
		"the longest expiry ends in an outage": `{seed: 7170512, mapper: {probers: 4},
			network: {peers: 60, links: 160, channel_expiry: 35s, peer_classes: [{share: 0.25, flood_limit: 8, channel_expiry: 90s}]},
			faults: [{at: 60022ms, action: kill, target: everything, duration: 37534ms}]}`,
		"the leader changes before jitter is measured": `{seed: 7185407, mapper: {probers: 8},
			network: {peers: 3, links: 2, flood_limit: 6, delay: {jitter: 60ms, spread: 0}, directory: {dead_fraction: 0.1, alias_fraction: 0.2}},
			faults: [{at: 11678ms, action: pause, target: all_coordinators, duration: 5643ms},
				{at: 16202ms, action: kill, target: leader, duration: 1s}]}`,
		"peers with aliases return after their claims are renewed": `{seed: 8200758, mapper: {probers: 6},
			network: {peers: 40, links: 312, topology: {model: regional}, delay: {jitter: 10ms, spread: 0.7}, churn: {links_per_hour: 0},
				directory: {alias_fraction: 0.2}},
			faults: [{at: 1703ms, action: pause, target: prober, duration: 25976ms}, {at: 3382ms, action: kill, target: leader, duration: 1s},
				{at: 5783ms, action: pause, target: prober, duration: 37680ms}]}`,
		"stalled echoes resemble a changed delay": `{seed: 9190324, mapper: {probers: 2},
			network: {peers: 40, links: 106, topology: {model: small_world}},
			faults: [{at: 65674ms, action: partition, target: everything, duration: 879ms}]}`,
		"an alias has looked for keys that its peer gets later": `{seed: 12001343, mapper: {probers: 12},
			network: {peers: 60, links: 160, directory: {alias_fraction: 0.2}, flood_limit: 6},
			faults: [{at: 3151ms, action: partition, duration: 6214ms, target: leader},
				{at: 5989ms, action: partition, duration: 14388ms, target: prober, count: 1}]}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, err := scenario.Parse([]byte(document), "", "mapper.reused_channels=false")
			require.NoError(t, err)
			result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: 10 * time.Minute})
			require.NoError(t, err)
			require.Empty(t, result.ListBrokenPromises())
			require.Equal(t, measurement.OutcomePublished, result.Sweeps[0].Outcome, result.Sweeps[0].Reason)
			stable := result.Sweeps[0].Score.Recall.Stable
			require.Equal(t, stable.Total, stable.Count)
		})
	}
}
