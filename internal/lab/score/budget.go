package score

import (
	"fmt"

	"gossipmap/internal/lab/truth"
)

// ListBudgetViolations describes each failed condition on the peers' own flood limits.
// These apply also to a run that published nothing.
func ListBudgetViolations(counters truth.Counters) []string {
	return ListOperatorBudgetViolations(counters, 0)
}

// ListOperatorBudgetViolations also limits the rates to budget, unless that is 0.
func ListOperatorBudgetViolations(counters truth.Counters, budget int) []string {
	return (&Report{Conditions: evaluateBudget(counters, budget)}).ListBrokenPromises()
}

// getBudget returns the operator's limit or, if that is unknown, the highest of any peer.
func (o Options) getBudget(peers []truth.Peer) int {
	if o.Scenario != nil {
		return o.Scenario.GetMapperRules().FloodLimit
	}
	budget := o.Counters.FloodLimit
	for _, peer := range peers {
		budget = max(budget, peer.Rules.FloodLimit)
	}
	return budget
}

func evaluateBudget(counters truth.Counters, budget int) []Condition {
	requireRate := func(name string, peakRate, excess int) Condition {
		if budget > 0 { // no second is exempt from it
			excess = max(excess, peakRate-budget)
		}
		return Condition{
			Name: name, Measured: fmt.Sprintf("%d (%d above the limit)", peakRate, excess), Required: "at most each peer's limit",
			Passed: excess <= 0, IsPromise: true,
		}
	}
	drops := requireMaxCount("flood drops", counters.FloodDrops-counters.ExemptFloodDrops, 0)
	if counters.ExemptFloodDrops > 0 {
		drops.Measured += fmt.Sprintf(" (and %d exempt)", counters.ExemptFloodDrops)
	}
	return []Condition{
		drops,
		requireMaxCount("flood disconnects", counters.FloodDisconnects, 0),
		requireRate("peak rate on a connection", counters.PeakConnectionRate, counters.PeakConnectionExcess),
		requireRate("peak rate from all probers", counters.PeakInjectionRate, counters.PeakInjectionExcess),
	}
}
