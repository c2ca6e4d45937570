package calibrationtest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
)

func TestWindowBelowTheWaitIsRefusedOnceTheExpiryIsMeasured(t *testing.T) {
	for expiry, maxWindow := range map[time.Duration]time.Duration{time.Minute: 13 * time.Minute, 2 * time.Minute: 15 * time.Minute} {
		t.Run(expiry.String(), func(t *testing.T) {
			sweep := simulateWithMaxWindow(t, expiry, maxWindow)
			require.Equal(t, measurement.RefusalWindow, sweep.ReasonCode)
			require.Less(t, sweep.DurationSeconds, expiry.Seconds()+10)
		})
	}
}

func TestWindowJustAboveTheSweepDurationIsNotRefused(t *testing.T) {
	t.Parallel()
	duration := time.Duration(simulateWithMaxWindow(t, 2*time.Minute, 29*time.Minute).DurationSeconds+5) * time.Second
	sweep := simulateWithMaxWindow(t, 2*time.Minute, duration)
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
}

func TestWindowOfOneWaitSufficesUnderChurn(t *testing.T) {
	requireLinksOfExpiringPeers(t, runSmallNetwork(t, simulator.Options{MapperFlags: []string{"--reused-channels"}, MaxWindow: 18 * time.Minute},
		"network.peers=100", "network.links=400", "network.unreachable_fraction=0.15", "network.churn={links_per_hour: 0.05, peers_per_hour: 0.2}"))
}

func simulateWithMaxWindow(t *testing.T, expiry, maxWindow time.Duration) *simulator.Sweep {
	t.Helper()
	config := parseScenario(t, defaultReuse, "network.peers=20", "network.links=40", "network.peer_classes=[{share: 1, channel_expiry: "+expiry.String()+"}]")
	return runSweeps(t, config, simulator.Options{MaxWindow: maxWindow}).Sweeps[0]
}
