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

// The fixed test requires a map. Each outage is shorter than the expiry.
func TestKnownBugRepeatedOutagesOfTheCoordinatorsPreventAMap(t *testing.T) {
	const outage = ", action: kill, target: all_coordinators, duration: 50s}"
	sweep := runSmallNetwork(t, simulator.Options{MaxWindow: 22 * time.Minute}, defaultReuse, "seed=9100", "network.unreachable_fraction=0",
		"faults=[{at: 300s"+outage+", {at: 700s"+outage+", {at: 1100s"+outage+"]").Sweeps[0]
	knownbug.RequireSymptom(t, "sweep-37", sweep.ReasonCode == measurement.RefusalWindow, "the outcome is %s: %s", sweep.Outcome, sweep.Reason)
}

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
