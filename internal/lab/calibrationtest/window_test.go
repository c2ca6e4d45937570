package calibrationtest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
)

// The ignore duration is measured, so no window is too short before the peers have ignored a channel for too long.
func TestWindowBelowTheWaitIsRefused(t *testing.T) {
	t.Parallel()
	const maxWindow = 5 * time.Minute
	sweep := simulateWithMaxWindow(t, maxWindow)
	require.Equal(t, measurement.RefusalWindow, sweep.ReasonCode)
	require.Less(t, sweep.DurationSeconds, maxWindow.Seconds()+1)
}

func TestWindowJustAboveTheSweepDurationIsNotRefused(t *testing.T) {
	t.Parallel()
	duration := time.Duration(simulateWithMaxWindow(t, 29*time.Minute, shortIgnoreDuration).DurationSeconds+5) * time.Second
	sweep := simulateWithMaxWindow(t, duration, shortIgnoreDuration)
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
}

func TestWindowOfOneWaitSufficesUnderChurn(t *testing.T) {
	requireLinksOfExpiringPeers(t, runSmallNetwork(t, simulator.Options{MapperFlags: []string{"--reused-channels"}, MaxWindow: 18 * time.Minute},
		"network.peers=100", "network.links=400", "network.unreachable_fraction=0.15", "network.churn={links_per_hour: 0.05, peers_per_hour: 0.2}"))
}

func simulateWithMaxWindow(t *testing.T, maxWindow time.Duration, overrides ...string) *simulator.Sweep {
	t.Helper()
	config := parseScenario(t, append(overrides, defaultReuse, "network.peers=20", "network.links=40", "network.peer_classes=[{share: 1, channel_expiry: 2m}]")...)
	return runSweeps(t, config, simulator.Options{MaxWindow: maxWindow}).Sweeps[0]
}
