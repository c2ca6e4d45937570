package hidden

import "gossipmap/internal/measurement"

const (
	// windowSampleCount is the number of latest references from which the window follows.
	windowSampleCount = 2000
	// minTolerance, in ms, applies to a network without noise, and before the first reference.
	minTolerance = 4
	// The tolerance is toleranceFactor times this quantile of the deviations.
	toleranceQuantile, toleranceFactor = 0.9, 1.3
)

// window classifies the difference between the time of a hit and its prediction.
type window struct {
	// tolerance is the largest difference, in either direction, of a pass.
	tolerance float32
	// timeout is the lateness from which a marker has not come.
	timeout float32
}

// reference is the transit time of a marker over a known link.
type reference struct {
	link    measurement.Probe
	transit float32
}

// noiseModel measures jitter, lag and the errors of clocks together, with markers that cross known links.
type noiseModel struct {
	references []reference
	window     window
}

func (n *noiseModel) updateWindow(view View) {
	deviations, _ := measureDeviations(n.references[max(0, len(n.references)-windowSampleCount):], view)
	n.window.tolerance = max(minTolerance, toleranceFactor*computeQuantile(deviations, toleranceQuantile))
	n.window.timeout = max(2*n.window.tolerance, 2*computeQuantile(deviations, 0.99))
}

// measureDeviations returns the median excess of the transit times over the links' delays, and the distance of each excess from it.
func measureDeviations(references []reference, view View) (deviations []float32, bias float32) {
	for _, sample := range references {
		if delay := view.EstimateDelay(sample.link); delay > 0 {
			deviations = append(deviations, sample.transit-delay)
		}
	}
	bias = computeQuantile(deviations, 0.5)
	for index, excess := range deviations {
		deviations[index] = getDistance(excess, bias)
	}
	return deviations, bias
}
