package audittest

import (
	"testing"
	"time"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/platform/knownbug"
)

// The minimum limit test misses the peer of limit 2, and the batches close its links.
func TestKnownBugLowestBudgetClosesLinksOfAMissedPeer(t *testing.T) {
	t.Parallel()
	result := simulateDocument(t, describeUnusableSecondLimit(8), 62, simulator.Options{TimeLimit: 5 * time.Minute})
	knownbug.RequireSymptom(t, "budget-5", result.Network.FloodDisconnects > 0 && getFinalBudget(result) == budget.MinLimit,
		"the sweep closed %d links at a budget of %d", result.Network.FloodDisconnects, getFinalBudget(result))
}
