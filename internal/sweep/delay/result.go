package delay

import (
	"fmt"
	"time"

	"gossipmap/snapshot"
)

const (
	// A half-width is wide above maxHalfWidthPerJitter times the jitter, or times minAccuracy, in ms, if that is more.
	maxHalfWidthPerJitter = 3
	minAccuracy           = 2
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
)

// Link is the estimate for one link.
type Link struct {
	Delay  snapshot.Delay
	Status Status
	// IsWide is set if the bounds are wider than jitter explains, so that another proof is worthwhile.
	IsWide bool
}

// Result holds the estimates of one sweep.
type Result struct {
	// Links is parallel to the argument of EstimateLinks.
	Links []Link
	// DegradedReasons is empty unless the timing was noisy.
	DegradedReasons []string
}

// EstimateLinks returns the delay of each link, given all of its proofs.
func (e *Estimator) EstimateLinks(links [][]Transit, _ time.Time) (*Result, error) {
	result, halfWidths := &Result{Links: make([]Link, len(links))}, make([]float64, len(links))
	limit := maxHalfWidthPerJitter * max(minAccuracy, e.estimateJitter())
	for index, delay := range e.Estimate(links) {
		halfWidths[index] = (delay.Upper - delay.Lower) / 2
		if len(e.findLinkSamples(links[index]).samples) > 0 {
			result.Links[index] = Link{Delay: delay, Status: StatusMeasured, IsWide: halfWidths[index] > limit}
		}
	}
	if median := computeQuantile(halfWidths, 0.5); len(links) >= 1000 && median > limit {
		result.DegradedReasons = []string{fmt.Sprintf("timing was noisy: the median half-width of the delay bounds is %.1f ms, above the limit of %.1f ms", median, limit)}
	}
	return result, nil
}

// GetWeight returns the relative precision of a transit's timing: 0 if it gives at most a bound
// of the delay, and 1 if two probers timed both of its ends.
func (e *Estimator) GetWeight(transit Transit) float64 {
	timing, ok := e.findSample(transit)
	if !ok || timing.isUpperBound {
		return 0
	}
	deviation := computeDeviationPerJitter([]*sample{&timing})
	return 1.5 / (deviation * deviation)
}
