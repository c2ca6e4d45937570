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

// A hidden peer gets the beacon over a slow link, and the first truncation frame over a new, fast one.
func TestTruncationFrameSharesNoWindowWithALateBeacon(t *testing.T) {
	for seed := range 6 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config, err := scenario.Parse(fmt.Appendf(nil, `{seed: %d, mapper: {probers: 4, reused_channels: false}, network: {peers: 600, links: 1200, unreachable_fraction: 0.6,
				churn: {links_per_hour: 100}, delay: {slow_link_fraction: 0.5, slow_link_max: 6s}}}`, seed), "")
			require.NoError(t, err)
			result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: 20 * time.Second})
			require.NoError(t, err)
			require.Empty(t, score.ListBudgetViolations(result.Network))
			require.Equal(t, config.Network.FloodLimit, result.Network.PeakConnectionRate)
			require.Greater(t, result.Network.MessageCount, int64(config.Network.FloodLimit*config.Network.Links), "the frame must have spread")
		})
	}
}
