package calibrationtest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/knownbug"
)

// The fixed test requires the configured budget. No peer has a lower flood limit.
func TestKnownBugSmallHiddenPoolsLowerTheBudget(t *testing.T) {
	t.Parallel()
	config := parseScenario(t, defaultReuse, "seed=960064", "network.peers=51", "network.links=102", "network.unreachable_fraction=0.1", "network.unreachable_outbound_links=2",
		"network.peer_classes=[{share: 1, unreachable_only: true, channel_expiry: 0s, pool_size: 64}]")
	result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: 5 * time.Minute})
	require.NoError(t, err)
	requireNoHarm(t, result.Network)
	isLowered := slices.ContainsFunc(result.Sweeps[0].Events, func(event measurement.Event) bool { return event.Calibration != nil && event.Calibration.Budget < 10 })
	knownbug.RequireSymptom(t, "sweep-38", isLowered, "a calibration has a budget below 10")
}
