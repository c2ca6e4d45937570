// Package score evaluates a snapshot against the truth of the network that it maps.
package score

import (
	"fmt"
	"math"
	"slices"
	"time"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

// maxExampleCount is the number of violations of one kind that a report describes.
const maxExampleCount = 5

// Options holds the optional context of a run. A condition that needs a zero field
// is not evaluated.
type Options struct {
	Counters *truth.Counters
	Scenario *scenario.Scenario
	Period   Period
	// CoreCount is the number of cores that run the whole lab, if that is one machine.
	CoreCount int
}

// Report is the score of one snapshot.
type Report struct {
	Snapshot  uint64 `json:"snapshot"`
	LinkCount int    `json:"link_count"`
	// FalseLinks are published, but did not exist at the snapshot's instant.
	FalseLinks Violations `json:"false_links"`
	// NeverLinkedCount is the number of false links that did not exist at any time.
	NeverLinkedCount int `json:"never_linked_count"`
	// FalseLinkCauses explains the first maxCauseCount of FalseLinks.
	FalseLinkCauses []FalseLinkCause `json:"false_link_causes,omitempty"`
	// ExpectedFalseLinks is the map's own estimate of FalseLinks.Count.
	ExpectedFalseLinks float64 `json:"expected_false_links"`
	// FalseAbsences are stated absent, but were linked at the instant with a delay within the
	// absence horizon. A link that both opened and closed inside the window does not count.
	FalseAbsences Violations `json:"false_absences"`
	// InvalidEvidence are links without two independent proofs.
	InvalidEvidence Violations `json:"invalid_evidence"`
	// MisreportedPeers are mapped twice, are false aliases, or cannot be observed and are not "unknown".
	MisreportedPeers Violations `json:"misreported_peers"`
	// WindowErrors are times of the window at which the sweep did not run.
	WindowErrors Violations       `json:"window_errors"`
	Quality      snapshot.Quality `json:"quality,omitzero"`
	Broadcast    BroadcastTime    `json:"broadcast"`
	Recall       Recall           `json:"recall"`
	Delay        DelayAccuracy    `json:"delay"`
	Hidden       HiddenAccuracy   `json:"hidden"`
	Conditions   []Condition      `json:"conditions"`
}

// Violations counts the errors of one kind and describes the first few.
type Violations struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

func (v *Violations) addViolation(format string, arguments ...any) {
	if v.Count++; v.Count <= maxExampleCount {
		v.Examples = append(v.Examples, fmt.Sprintf(format, arguments...))
	}
}

// Ratio is Count out of Total.
type Ratio struct {
	Count int `json:"count"`
	Total int `json:"total"`
}

// GetFraction returns Count divided by Total, or 1 if Total is 0.
func (r Ratio) GetFraction() float64 {
	if r.Total == 0 {
		return 1
	}
	return float64(r.Count) / float64(r.Total)
}

// String returns the percentage and both counts.
func (r Ratio) String() string {
	if r.Total == 0 {
		return "no such link"
	}
	return fmt.Sprintf("%.3f%% (%d of %d)", 100*r.GetFraction(), r.Count, r.Total)
}

func (r *Ratio) addSample(isCounted bool) {
	r.Total++
	if isCounted {
		r.Count++
	}
}

// DelayAccuracy compares the delays of the true published links with the truth.
type DelayAccuracy struct {
	// Coverage counts the links whose bounds contain the true delay.
	Coverage          Ratio   `json:"coverage"`
	MedianErrorMs     float64 `json:"median_error_ms"`
	MedianHalfWidthMs float64 `json:"median_half_width_ms"`
}

type delaySamples struct {
	coverage                   Ratio
	absoluteErrors, halfWidths []float64
}

func (d *delaySamples) addSample(stated snapshot.Delay, actualMs float64) {
	d.coverage.addSample(stated.Lower <= actualMs && actualMs <= stated.Upper)
	d.absoluteErrors = append(d.absoluteErrors, math.Abs(stated.Estimate-actualMs))
	d.halfWidths = append(d.halfWidths, (stated.Upper-stated.Lower)/2)
}

func (d *delaySamples) computeAccuracy() DelayAccuracy {
	return DelayAccuracy{Coverage: d.coverage, MedianErrorMs: computeMedian(d.absoluteErrors), MedianHalfWidthMs: computeMedian(d.halfWidths)}
}

type pairKey [2]string

func newPairKey(a, b string) pairKey { return pairKey{min(a, b), max(a, b)} }

// Evaluate scores published against history, which must extend to the end of its window.
func Evaluate(published *snapshot.Snapshot, history *truth.Truth, options Options) *Report {
	report := &Report{Snapshot: published.Number, LinkCount: len(published.Links), Quality: published.Quality, ExpectedFalseLinks: published.Coverage.ExpectedFalseLinks}
	history = renamePeers(history, report.checkPeers(published, history, options.Scenario))
	instant := published.Window.Instant.Time()
	alive := slices.DeleteFunc(slices.Clone(history.Links), func(link truth.Link) bool { return !link.IsAliveThroughout(instant, instant) })
	report.checkWindow(published.Window, history, options.Period)
	report.checkLinks(published, history)
	report.checkEvidence(published)
	report.checkRecall(query.NewIndex(published), history.Peers, alive)
	report.checkHiddenPeers(published, history.Peers, alive)
	report.compareBroadcastTimes(published, history.Peers, alive)
	report.evaluateConditions(published.Coverage, history.Peers, options)
	return report
}

func (r *Report) checkLinks(published *snapshot.Snapshot, history *truth.Truth) {
	lifetimes := selectLifetimes(history, published.Window.Instant.Time())
	var delays delaySamples
	var falseLinks []snapshot.Link
	for _, link := range published.Links {
		key := newPairKey(link.A, link.B)
		switch actual, everLinked := lifetimes[key]; {
		case !everLinked:
			r.NeverLinkedCount++
			r.FalseLinks.addViolation("%q was never linked", key)
		case actual == nil:
			r.FalseLinks.addViolation("%q was linked, but not at the instant", key)
		default:
			delays.addSample(link.Delay, actual.DelayMs)
			continue
		}
		falseLinks = append(falseLinks, link)
	}
	r.Delay, r.FalseLinkCauses = delays.computeAccuracy(), explainFalseLinks(falseLinks, published, history)
}

// selectLifetimes maps every pair that was ever linked to its lifetime at instant, or to nil.
func selectLifetimes(history *truth.Truth, instant time.Time) map[pairKey]*truth.Link {
	lifetimes := make(map[pairKey]*truth.Link, len(history.Links))
	for index, link := range history.Links {
		if key := newPairKey(link.A, link.B); link.IsAliveThroughout(instant, instant) {
			lifetimes[key] = &history.Links[index]
		} else if _, exists := lifetimes[key]; !exists {
			lifetimes[key] = nil
		}
	}
	return lifetimes
}

func computeMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}
