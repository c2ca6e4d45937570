package budgettest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/simulator"
)

func TestBudgetHoldsAtPeersThatJoinOrGainLinks(t *testing.T) {
	for name, network := range map[string]string{
		"joiners": "{peers: 100, links: 500, unreachable_fraction: 0.5, churn: {peers_per_hour: 40}}",
		"new links": `{peers: 100, links: 150, unreachable_fraction: 0.5, churn: {links_per_hour: 10},
			delay: {slow_link_fraction: 0.3, slow_link_max: 6s}}`,
	} {
		for seed := range *seedCount / 4 {
			for _, isExclusive := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%d/exclusive=%t", name, seed, isExclusive), func(t *testing.T) {
					t.Parallel()
					config, err := scenario.Parse(fmt.Appendf(nil, "{seed: %d, mapper: {probers: 6, exclusive_channels: %t, reused_channels: false}, network: %s}", seed, isExclusive, network), "")
					require.NoError(t, err)
					result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: 2 * time.Minute})
					require.NoError(t, err)
					require.Greater(t, result.Sweeps[0].BatchCount, 5)
					require.Empty(t, score.ListBudgetViolations(result.Network))
				})
			}
		}
	}
}

// A peer misses one release, and gets the next on the same channel from its neighbors before its probers have reconnected.
func TestBudgetHoldsAtPeersThatReturnFromAnOutage(t *testing.T) {
	for _, seed := range []int{84, 90, 91, 94} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config, err := scenario.Parse(fmt.Appendf(nil, `{seed: %d, mapper: {probers: 6, reused_channels: false}, network: {peers: 200, links: 900,
				churn: {outages_per_hour: 30, outage_mean: 3s}, unreachable_fraction: 0.1, unreachable_outbound_links: 2}}`, seed), "")
			require.NoError(t, err)
			result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: 5 * time.Minute})
			require.NoError(t, err)
			require.Greater(t, result.Sweeps[0].BatchCount, 5)
			require.Empty(t, score.ListBudgetViolations(result.Network))
		})
	}
}
