package score

import (
	"cmp"
	"fmt"
	"io"
	"reflect"
	"strconv"
	"strings"
	"text/tabwriter"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
	"gossipmap/scenarios"
	"gossipmap/snapshot"
)

const (
	minAbsenceHorizonMs = 10_000
	// The median delay error may reach minErrorLimitMs or the mean jitter, and the median
	// half-width halfWidthFactor times that. The latter applies from minHalfWidthLinkCount links.
	minErrorLimitMs       = 2
	halfWidthFactor       = 3
	minHalfWidthLinkCount = 1000
	// Both limits double for more than largePeerCount peers on at most smallCoreCount cores.
	largePeerCount = 5000
	smallCoreCount = 8
)

// Condition is one requirement on a map.
type Condition struct {
	Name     string `json:"name"`
	Measured string `json:"measured"`
	// Required is empty if the condition does not apply to the run. It then passes.
	Required string `json:"required"`
	Passed   bool   `json:"passed"`
	// IsPromise distinguishes a guarantee of the mapper from a quality target.
	IsPromise bool `json:"is_promise"`
	examples  []string
}

func (r *Report) evaluateConditions(coverage snapshot.Coverage, peers []truth.Peer, options Options) {
	r.Conditions = []Condition{
		requireNoViolations("false links", r.FalseLinks),
		requireNoViolations("false absences", r.FalseAbsences),
		requireNoViolations("links with invalid evidence", r.InvalidEvidence),
		requireNoViolations("misreported peers", r.MisreportedPeers),
		requireNoViolations("window errors", r.WindowErrors),
	}
	counters, config := options.Counters, options.Scenario
	if counters != nil {
		r.Conditions = append(r.Conditions, evaluateBudget(*counters, options.getBudget(peers))...)
	}
	minInstantRecall := findMinInstantRecall(config)
	errorLimitMs := options.computeErrorLimitMs()
	r.Conditions = append(r.Conditions,
		requireAbsenceHorizon(coverage.AbsenceHorizonMs),
		requireStableRecall(r.Recall),
		requireMinRatio("recall, lowest-degree quarter", r.Recall.LowDegree, 990),
		requireMinRatio("recall, top 1% by degree", r.Recall.HighDegree, 990),
		requireMinRatio("recall, inter-region links", r.Recall.InterRegion, 990),
		requireMinRatio("recall, slow links", r.Recall.Slow, 990),
		requireMinRatio("instant recall", r.Recall.Instant, minInstantRecall).applyIf(minInstantRecall > 0),
		Condition{Name: "share of all links, hidden peers' too", Measured: r.Recall.AtInstant.String(), Passed: true},
		requireMinRatio("delay coverage", r.Delay.Coverage, 950),
		requireMaxMilliseconds("median delay error", r.Delay.MedianErrorMs, errorLimitMs).applyIf(config != nil),
		requireMaxMilliseconds("median delay half-width", r.Delay.MedianHalfWidthMs, halfWidthFactor*errorLimitMs).
			applyIf(config != nil && max(r.LinkCount, r.Recall.AtInstant.Total) >= minHalfWidthLinkCount),
		Condition{Name: fmt.Sprintf("broadcast time to %d%%", broadcastReachedPercent), Measured: r.Broadcast.String(), Passed: true})
	r.Conditions = append(r.Conditions, r.Hidden.listConditions()...)
}

// findMinInstantRecall returns the required instant recall in thousandths. It is 0 unless config has
// no fault and the network of a reference scenario.
func findMinInstantRecall(config *scenario.Scenario) int {
	if config == nil || len(config.Faults) > 0 {
		return 0
	}
	for name, minPerMille := range map[string]int{"observatory": 995, "living": 990, "rotating": 950} {
		reference, err := scenarios.LoadBuiltIn(name)
		if err == nil && reflect.DeepEqual(config.Network, reference.Network) {
			return minPerMille
		}
	}
	return 0
}

func (o Options) computeErrorLimitMs() float64 {
	if o.Scenario == nil {
		return 0
	}
	limitMs := max(minErrorLimitMs, float64(o.Scenario.Network.Delay.Jitter.Microseconds())/1000)
	if o.Scenario.Network.Peers > largePeerCount && o.CoreCount > 0 && o.CoreCount <= smallCoreCount {
		return 2 * limitMs
	}
	return limitMs
}

func requireAbsenceHorizon(horizonMs float64) Condition {
	if horizonMs == 0 {
		return Condition{Name: "absence horizon", Measured: "none, so no link is exempt", Passed: true}
	}
	return Condition{
		Name: "absence horizon", Measured: fmt.Sprintf("%.0f ms", horizonMs), Required: fmt.Sprintf("at least %d ms", minAbsenceHorizonMs),
		Passed: horizonMs >= minAbsenceHorizonMs,
	}
}

// requireStableRecall fails if there are links but no stable one, because no recall is shown then.
func requireStableRecall(recall Recall) Condition {
	condition := requireMinRatio("recall of stable links", recall.Stable, 999)
	condition.Passed = condition.Passed && (recall.Stable.Total > 0 || recall.AtInstant.Total == 0)
	return condition
}

func requireNoViolations(name string, violations Violations) Condition {
	condition := requireMaxCount(name, violations.Count, 0)
	condition.examples = violations.Examples
	return condition
}

func requireMaxCount(name string, count, maximum int) Condition {
	return Condition{
		Name: name, Measured: strconv.Itoa(count), Required: fmt.Sprintf("at most %d", maximum),
		Passed: count <= maximum, IsPromise: true,
	}
}

func requireMinRatio(name string, ratio Ratio, minPerMille int) Condition {
	return Condition{
		Name: name, Measured: ratio.String(), Required: fmt.Sprintf("at least %g%%", float64(minPerMille)/10),
		Passed: 1000*ratio.Count >= minPerMille*ratio.Total,
	}
}

func requireMaxMilliseconds(name string, value, maximum float64) Condition {
	return Condition{
		Name: name, Measured: fmt.Sprintf("%.2f ms", value), Required: fmt.Sprintf("at most %g ms", maximum),
		Passed: value <= maximum,
	}
}

func (c Condition) applyIf(isApplicable bool) Condition {
	if !isApplicable {
		c.Required, c.Passed = "", true
	}
	return c
}

// ListBrokenPromises describes each failed condition that the mapper guarantees.
func (r *Report) ListBrokenPromises() []string { return r.listFailures(true) }

// ListMissedTargets describes each failed condition on recall and delay.
func (r *Report) ListMissedTargets() []string { return r.listFailures(false) }

// ListFailures describes every failed condition, the broken promises first.
func (r *Report) ListFailures() []string {
	return append(r.ListBrokenPromises(), r.ListMissedTargets()...)
}

func (r *Report) listFailures(isPromise bool) []string {
	var failures []string
	for _, condition := range r.Conditions {
		if !condition.Passed && condition.IsPromise == isPromise {
			failures = append(failures, fmt.Sprintf("%s: %s, expected %s", condition.Name, condition.Measured, condition.Required))
		}
	}
	return failures
}

// WriteSummary prints a table with one row for each condition.
func (r *Report) WriteSummary(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Snapshot %d, with %d links, against the truth:\n", r.Snapshot, r.LinkCount)
	for _, condition := range r.Conditions {
		verdict, required := "pass", condition.Required
		if !condition.Passed {
			verdict = "FAIL"
		} else if required == "" {
			verdict, required = "-", "not required here"
		}
		fmt.Fprintf(table, "  %s\t%s\t%s\t%s\n", verdict, condition.Name, condition.Measured, required)
	}
	for _, condition := range r.Conditions {
		for _, example := range condition.examples {
			fmt.Fprintf(table, "  %s: %s\n", condition.Name, example)
		}
	}
	for _, cause := range r.FalseLinkCauses[:min(len(r.FalseLinkCauses), maxExampleCount)] {
		fmt.Fprintf(table, "  %s\n", cause)
	}
	fmt.Fprintf(table, "  Expected false links, as the map states: %.3g\n", r.ExpectedFalseLinks)
	fmt.Fprintf(table, "  Quality grade: %s\n", strings.Join(append([]string{cmp.Or(string(r.Quality.Grade), "none")}, r.Quality.Reasons...), "; "))
	return table.Flush()
}
