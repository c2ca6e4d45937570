package delay

import (
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/platform/parallel"
	"gossipmap/snapshot"
)

const (
	// A half-width is wide above maxHalfWidthPerJitter times the jitter, or times minAccuracy, in ms, if that is more.
	maxHalfWidthPerJitter = 3
	minAccuracy           = 2
	// The measured jitter includes that of the probers' own machines. At least minTrueJitterShare of it is
	// the network's, or all but maxOwnJitter, in ms, if that is less.
	minTrueJitterShare, maxOwnJitter = 0.85, 0.75
	// maxHalfWidthPerDelay limits the ratio of the medians, whatever the jitter and the size of the map.
	maxHalfWidthPerDelay = 0.5
	// MinGradedLinkCount exempts small maps from maxHalfWidthPerJitter, whose margins are wider without any lag.
	MinGradedLinkCount = 1000
)

// Status tells whether a link has a delay that can be published.
type Status uint8

const (
	// StatusUnmeasured means that no proof of the link was timed.
	StatusUnmeasured Status = iota
	// StatusMeasured means that Link.Delay is valid.
	StatusMeasured
	// StatusChanged means that the transits before and after the instant disagree, as they
	// do if the link closed and reopened.
	StatusChanged
	// StatusSuspect is a smaller disagreement, which jitter causes on about one link in 10,000. Link.Delay is valid.
	StatusSuspect
)

// Link is the estimate for one link.
type Link struct {
	Delay  snapshot.Delay
	Status Status
}

// Result holds the estimates of one sweep.
type Result struct {
	// Links is parallel to the argument of EstimateLinks.
	Links []Link
	// HalfWidth is the median half-width of the bounds, and HalfWidthLimit the most that jitter explains.
	HalfWidth, HalfWidthLimit float64
	// DegradedReasons is empty unless the bounds are wide.
	DegradedReasons []string
}

// EstimateLinks returns the delay of each link, given all of its proofs in release order.
// It fails only if the solver does.
func (e *Estimator) EstimateLinks(links [][]Transit, instant time.Time) (*Result, error) {
	fit, err := e.fitCurrentSamples(e.collectSamples(links), instant)
	if err != nil {
		return nil, fmt.Errorf("fit the clock offsets: %w", err)
	}
	estimateLink, err := selectCalculator(fit, instant)
	if err != nil {
		return nil, fmt.Errorf("fit the backlog: %w", err)
	}
	result, minRouteChange := &Result{Links: make([]Link, len(links))}, computeMinRouteChange(fit.jitter, e.roundTripChanges)
	parallel.ProcessRanges(len(links), linksPerTask, func(start, end int) {
		for index := start; index < end; index++ {
			if link := &result.Links[index]; len(fit.links[index].samples) > 0 {
				link.Delay, link.Status = estimateLink(index)
				link.Delay = fit.coverRouteChanges(&fit.links[index], link.Delay, minRouteChange)
			}
		}
	})
	result.gradeBounds(fit.jitter)
	return result, nil
}

// ComputeHalfWidthLimit returns Result.HalfWidthLimit for a measured jitter.
func ComputeHalfWidthLimit(jitter float64) float64 {
	return maxHalfWidthPerJitter * max(minAccuracy, min(minTrueJitterShare*jitter, jitter-maxOwnJitter))
}

// gradeBounds sets HalfWidth, HalfWidthLimit and DegradedReasons.
func (r *Result) gradeBounds(jitter float64) {
	var halfWidths, estimates []float64
	for _, link := range selectEvenly(r.Links) {
		if link.Status != StatusUnmeasured {
			halfWidths, estimates = append(halfWidths, (link.Delay.Upper-link.Delay.Lower)/2), append(estimates, link.Delay.Estimate)
		}
	}
	halfWidth, imprecision := computeQuantile(halfWidths, 0.5), DescribeImprecision(halfWidths, estimates)
	limit := ComputeHalfWidthLimit(jitter)
	r.HalfWidth, r.HalfWidthLimit = halfWidth, limit
	switch {
	case halfWidth > limit && len(r.Links) >= MinGradedLinkCount:
		r.DegradedReasons = []string{
			fmt.Sprintf("timing was noisy: the median half-width of the delay bounds is %.1f ms, above the limit of %.1f ms", halfWidth, limit),
		}
	case imprecision != "":
		r.DegradedReasons = []string{imprecision}
	}
}

// DescribeImprecision returns the reason for a degraded map if the bounds are wide for the delays, and otherwise "". The values are in ms.
func DescribeImprecision(halfWidths, estimates []float64) string {
	halfWidth, estimate := computeQuantile(halfWidths, 0.5), computeQuantile(estimates, 0.5)
	if halfWidth > maxHalfWidthPerDelay*estimate {
		return fmt.Sprintf("delays are imprecise: the median half-width of their bounds is %.1f ms, above half of the median delay of %.1f ms", halfWidth, estimate)
	}
	return ""
}

// selectCalculator returns the function that estimates a link with samples, given its index.
// That function is safe for concurrent use.
func selectCalculator(fit *offsetFit, instant time.Time) (func(int) (snapshot.Delay, Status), error) {
	if fit.relay.hasAnnouncements() {
		calculator := newAnnounceCalculator(fit)
		return func(index int) (snapshot.Delay, Status) {
			return calculator.computeDelay(fit.links[index]), StatusMeasured
		}, nil
	}
	pairs := slices.AppendSeq(make([]samplePair, 0, countPairs(fit.links)), fit.iteratePairs(fit.links, 1))
	noise := newNoiseModels(fit, pairs)
	backlog, err := estimateBacklog(noise[waveClass])
	calculator, statuses := boundsCalculator{fit, noise, backlog, computeSizeFactor(len(fit.links)), fit.computeHubMargin()}, classifyLinks(noise[waveClass], instant)
	return func(index int) (snapshot.Delay, Status) {
		return calculator.computeDelay(&fit.links[index]), statuses[index]
	}, err
}
