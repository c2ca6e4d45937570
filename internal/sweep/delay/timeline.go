package delay

import (
	"math"

	"gonum.org/v1/gonum/floats"
)

const (
	// minIntervalPerJitter excludes intervals that are mostly noise.
	minIntervalPerJitter = 2.5
	// A step between two arrivals is a stall if it exceeds stallPerQuartile times the upper
	// quartile of stallWindowLength steps, and the intervals around it are too long.
	stallPerQuartile, stallWindowLength = 8, 32
	// binWidth, in ms, is the resolution of the rescaling, which runs rescaleCount times.
	binWidth, rescaleCount = 2.0, 24
	// priorLength, in ms, is the total length of exact intervals that each bin starts with.
	priorLength = 30
	// minStretch limits the expansion of a bin in one rescaling.
	minStretch = 1.0 / 3
	// maxExcessPerJitter, plus an interval's length, limits the influence of an outlier.
	maxExcessPerJitter = 3
)

// knownInterval states that the arrival with rank end was due length after that with rank start.
type knownInterval struct {
	start, end int32
	length     float64
}

// timeline recovers the times at which the frames of one FIFO queue were due. The queue
// keeps their order, so due time is an increasing function of arrival time, and the
// known intervals give its slope.
type timeline struct {
	// times holds the arrival times in ascending order, and the due times after recoverDueTimes.
	times     []float64
	intervals []knownInterval
	jitter    float64
}

func (t *timeline) addInterval(start, end int32, length float64) {
	if length < 0 {
		start, end, length = end, start, -length
	}
	if length > minIntervalPerJitter*t.jitter {
		t.intervals = append(t.intervals, knownInterval{start, end, length})
	}
}

// recoverDueTimes requires at least one arrival. The first due time is 0.
func (t *timeline) recoverDueTimes() {
	t.removeStalls()
	var sums []intervalSum
	var edges []float64
	for range rescaleCount {
		edgeCount := min(int(t.times[len(t.times)-1]/binWidth), len(t.times)) + 2
		sums, edges = extendSlice(sums[:0], edgeCount), extendSlice(edges[:0], edgeCount)
		t.rescaleBins(sums, edges)
	}
}

// intervalSum sums intervals. The excess of one is its present length minus its known length.
type intervalSum struct{ length, excess, count float64 }

func (s *intervalSum) add(other intervalSum, sign float64) {
	s.length, s.excess, s.count = s.length+sign*other.length, s.excess+sign*other.excess, s.count+sign*other.count
}

// removeStalls shortens each stall by the mean excess of the intervals that contain it.
func (t *timeline) removeStalls() {
	steps, changes := make([]float64, len(t.times)), make([]intervalSum, len(t.times)+1)
	floats.SubTo(steps[1:], t.times[1:], t.times[:len(t.times)-1])
	for _, known := range t.intervals {
		if known.start < known.end {
			change := intervalSum{known.length, t.times[known.end] - t.times[known.start] - known.length, 1}
			changes[known.start+1].add(change, 1)
			changes[known.end+1].add(change, -1)
		}
	}
	var sum intervalSum
	for rank, step := range steps {
		sum.add(changes[rank], 1)
		if step > binWidth/2 && sum.count > 0 && sum.excess > maxExcessPerJitter*t.jitter*math.Sqrt(sum.count) {
			window := steps[max(0, rank-stallWindowLength/2):min(rank+stallWindowLength/2, len(steps))]
			steps[rank] = max(min(step, stallPerQuartile*computeQuantile(window, 0.75)), step-sum.excess/sum.count)
		}
	}
	floats.CumSum(t.times, steps)
}

// rescaleBins divides the width of each bin by the stretch of the intervals that cover it.
// changes and edges are zeroed scratch space. Times beyond the last bin keep their distances.
func (t *timeline) rescaleBins(changes []intervalSum, edges []float64) {
	binCount := len(edges) - 1
	for _, known := range t.intervals {
		start, end, limit := t.times[known.start], t.times[known.end], known.length+maxExcessPerJitter*t.jitter
		change := intervalSum{known.length, end - start - known.length, 1}
		if reversal := start - end - maxExcessPerJitter*t.jitter; reversal > 0 {
			change.excess += 2 * reversal // otherwise frames that are out of order would expand without limit
		}
		if math.Abs(change.excess) > limit {
			change.excess = math.Copysign(limit, change.excess)
		}
		// An interval covers its known length. Its present length would give more weight to positive noise.
		changes[min(max(0, int((start+end-known.length)/(2*binWidth))), binCount)].add(change, 1)
		changes[min(int((start+end+known.length)/(2*binWidth))+1, binCount)].add(change, -1)
	}
	var sum intervalSum
	for bin, change := range changes[:binCount] {
		sum.add(change, 1)
		stretch := 1.0
		// The excess is shrunk by twice its variance, so that jitter alone changes little.
		if threshold := 4 * t.jitter * t.jitter * sum.count; sum.count > 0 && sum.excess*sum.excess > threshold {
			stretch = max(1+(sum.excess-threshold/sum.excess)/(sum.length+priorLength), minStretch)
		}
		edges[bin+1] = edges[bin] + binWidth/stretch
	}
	for rank, at := range t.times {
		if bin := int(at / binWidth); bin < binCount {
			t.times[rank] = edges[bin] + (at/binWidth-float64(bin))*(edges[bin+1]-edges[bin])
		} else {
			t.times[rank] = edges[binCount] + at - binWidth*float64(binCount)
		}
	}
}
