package audittest

import (
	"testing"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/platform/knownbug"
	"gossipmap/internal/sweep/calibrate"
)

func hasNonExemptDrops(result *simulator.Result) bool {
	return result.Network.FloodDrops > result.Network.ExemptFloodDrops
}

// getFinalBudget returns the last saved budget of the first sweep, or 0 if it saved none.
func getFinalBudget(result *simulator.Result) (finalBudget int) {
	for _, event := range result.Sweeps[0].Events {
		if event.Calibration != nil {
			finalBudget = event.Calibration.Budget
		}
	}
	return finalBudget
}

func TestKnownBugMissedHiddenFloodLimitClosesLinks(t *testing.T) {
	t.Parallel()
	const document = `{mapper: {probers: 4, max_link_delay: 1s}, network: {peers: 40, links: 300, unreachable_fraction: 0.025,
		peer_classes: [{share: 1, unreachable_only: true, flood_limit: 3}]}}`
	hasSymptom := func(result *simulator.Result) bool {
		return result.Network.FloodDisconnects > 0 && getFinalBudget(result) == result.Network.FloodLimit
	}
	fastResult, _ := findSymptom(t, document, simulator.Options{TimeLimit: 45 * time.Second}, hasSymptom)
	defaultResult := simulateSweepStart(t, document, 6, simulator.Options{TimeLimit: 130 * time.Second}) // the peer is on no fastest path
	for _, result := range []*simulator.Result{fastResult, defaultResult} {
		knownbug.RequireSymptom(t, "budget-5", hasSymptom(result), "seed %d closed %d links at a budget of %d", result.Seed, result.Network.FloodDisconnects, getFinalBudget(result))
	}
}

func TestKnownBugSlowLinksSpreadDropsBeyondTheExemption(t *testing.T) {
	t.Parallel()
	const document = `{mapper: {probers: 4}, network: {peers: 60, links: 300, unreachable_fraction: 0.5,
		delay: {slow_link_fraction: 0.3, slow_link_max: 8s}, peer_classes: [{share: 0.5, unreachable_only: true, flood_limit: 4}]}}`
	result, isFound := findSymptom(t, document, simulator.Options{TimeLimit: 30 * time.Second}, func(result *simulator.Result) bool {
		return hasNonExemptDrops(result) && getFinalBudget(result) == 4
	})
	knownbug.RequireSymptom(t, "budget-8", isFound, "seed %d has a budget of %d, and %+v", result.Seed, getFinalBudget(result), result.Network)
}

func TestKnownBugNewLinkOfHiddenPeerCausesDrops(t *testing.T) {
	t.Parallel()
	result, isFound := findSymptom(t, changingPathsDocument, simulator.Options{TimeLimit: 80 * time.Second}, hasNonExemptDrops)
	knownbug.RequireSymptom(t, "budget-4", isFound, "seed %d has %+v", result.Seed, result.Network)
}

func TestKnownBugLongOutageLeavesTheLowestBudget(t *testing.T) {
	t.Parallel()
	options := simulator.Options{TimeLimit: 3 * time.Minute, HandleCluster: func(cluster *simulator.Cluster) {
		network := cluster.GetNetwork()
		network.CheckFrame = func(_ string, messages []gossip.Message) error {
			if len(messages) == network.GetCounters().FloodLimit { // the first flood frame
				network.CheckFrame = nil
				cluster.ApplyFault(scenario.Fault{Action: scenario.ActionKill, Target: scenario.TargetEverything, Duration: 70 * time.Second})
			}
			return nil
		}
	}}
	result := simulateSeed(t, `{mapper: {probers: 4}, network: {peers: 30, links: 90}}`, 0, options)
	knownbug.RequireSymptom(t, "sweep-12", result.Sweeps[0].BatchCount > 0 && getFinalBudget(result) == budget.MinLimit,
		"the budget is %d after %d batches", getFinalBudget(result), result.Sweeps[0].BatchCount)
}

func TestKnownBugRepeatedFrameDropsBeyondTheExemption(t *testing.T) {
	t.Parallel()
	result := simulateDocument(t, describeUnusableSecondLimit(8), 34, simulator.Options{TimeLimit: 5 * time.Minute})
	knownbug.RequireSymptom(t, "budget-22", result.Sweeps[0].ReasonCode == calibrate.RefusalFloodLimit && hasNonExemptDrops(result),
		"the sweep ended with %q, and %+v", result.Sweeps[0].ReasonCode, result.Network)
}

func TestKnownBugPeerThatJoinsDuringAFillCausesDrops(t *testing.T) {
	t.Parallel()
	const document = `{mapper: {probers: 4, max_link_delay: 1s}, network: {peers: 30, links: 90, delay: {slow_link_fraction: 0},
		churn: {links_per_hour: 0, outages_per_hour: 100, outage_mean: 2s}}}`
	result, isFound := findSymptom(t, document, simulator.Options{TimeLimit: 100 * time.Second, MapperFlags: []string{"--reused-channels=true"}}, hasNonExemptDrops)
	knownbug.RequireSymptom(t, "budget-90", isFound, "seed %d has %+v", result.Seed, result.Network)
}
