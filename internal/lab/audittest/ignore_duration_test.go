package audittest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
)

// If the test of the ignore duration ends with the majority, the other peers reject every seed, and the sweep waits again and again.
func TestSweepEndsIfMostPeersHaveAShortIgnoreDuration(t *testing.T) {
	t.Parallel()
	const document = `{mapper: {probers: 3},
		network: {peers: 20, links: 60, churn: {links_per_hour: 0}, peer_classes: [{share: 0.6, ignore_duration: 60s}]}}`
	result := simulateDocument(t, document, 9100, simulator.Options{TimeLimit: 30 * time.Minute})
	require.Empty(t, requirePublished(t, result).Score.ListFailures())
	require.Empty(t, result.ListBrokenPromises())
}
