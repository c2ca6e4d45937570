package delay

import "math"

// Prior standard deviations. Measurements override them wherever they exist.
const (
	// unknownOffsetDeviation, in ms, applies to Observation.EpochTime and to a leg
	// without a round trip. It is half of an intercontinental round trip.
	unknownOffsetDeviation = 100
	// clockRateDeviation applies to the relative rate error of a clock.
	clockRateDeviation = 200e-6
	// clockRateChangeDeviation applies to the change of that rate at a knot.
	clockRateChangeDeviation = 5e-6
	// legAsymmetryDeviation is relative to half of the round trip.
	legAsymmetryDeviation = 0.045
)

const (
	// minKnotInterval, in ms, is the shortest period with a clock rate of its own.
	minKnotInterval = 60_000
	// maxInteriorKnotCount bounds the dense block of the solver in a long sweep.
	maxInteriorKnotCount = 480
)

// offsetModel maps a reading to the time of the relay, on a time scale common to
// all probers. The offset of a reading is the connection's leg plus a piecewise
// linear function of the time on the prober's clock.
type offsetModel struct {
	registry *registry
	splines  []clockSpline
	// parameters holds the knots of all clocks, then the leg of each connection.
	parameters  []float64
	knotCount   int
	meanLegBias float64
}

// clockSpline locates the evenly spaced knots of one clock in offsetModel.parameters.
type clockSpline struct {
	firstKnot, segmentCount int32
	interval                float64
	// priorOffset is the offset according to Observation.EpochTime.
	priorOffset float64
}

// newOffsetModel returns a model with each parameter at its prior mean.
func newOffsetModel(source *registry) *offsetModel {
	totalDuration := 0.0
	for _, entry := range source.clocks {
		totalDuration += entry.lastEpoch
	}
	interval := max(minKnotInterval, totalDuration/maxInteriorKnotCount)
	model := &offsetModel{registry: source}
	for _, entry := range source.clocks {
		segmentCount := max(1, int32(entry.lastEpoch/interval))
		spline := clockSpline{
			firstKnot:    int32(len(model.parameters)),
			segmentCount: segmentCount,
			interval:     max(interval, entry.lastEpoch/float64(segmentCount)),
			priorOffset:  computeQuantile(entry.clusterOffsets, 0.5),
		}
		model.splines = append(model.splines, spline)
		for range segmentCount + 1 {
			model.parameters = append(model.parameters, spline.priorOffset)
		}
	}
	model.knotCount = len(model.parameters)
	for _, entry := range source.connections {
		model.parameters = append(model.parameters, entry.getPriorLeg())
		model.meanLegBias += entry.getLegBias() / float64(len(source.connections))
	}
	return model
}

// offsetTermCount is the number of terms that appendOffsetTerms appends.
const offsetTermCount = 3

// locateKnot returns the knot before a time on a connection's clock, and the weight of the next knot.
func (m *offsetModel) locateKnot(connectionIndex int32, clockTime float64) (knot int32, fraction float32) {
	spline := &m.splines[m.registry.connectionClocks[connectionIndex]]
	position := clockTime / spline.interval
	segment := min(max(int32(position), 0), spline.segmentCount-1)
	// A multiple of 2^-16 and its complement are exact in float32, also in sums.
	return spline.firstKnot + segment, float32(int64((position-float64(segment))*(1<<16))) / (1 << 16)
}

// appendOffsetTerms appends the offset of a reading, multiplied by sign, as a
// linear function of the parameters.
func (m *offsetModel) appendOffsetTerms(terms []term, connectionIndex int32, clockTime float64, sign float32) []term {
	knot, fraction := m.locateKnot(connectionIndex, clockTime)
	return append(terms, term{knot, sign * (1 - fraction)}, term{knot + 1, sign * fraction}, term{int32(m.knotCount) + connectionIndex, sign})
}

// convertClockTime moves a time on a connection's clock to the common time scale.
func (m *offsetModel) convertClockTime(connectionIndex int32, clockTime float64) float64 {
	knot, fraction := m.locateKnot(connectionIndex, clockTime)
	return clockTime - m.parameters[knot] - float64(fraction)*(m.parameters[knot+1]-m.parameters[knot])
}

func (m *offsetModel) getLeg(connectionIndex int32) float64 {
	return m.parameters[m.knotCount+int(connectionIndex)]
}

// addPriors adds the prior of each parameter, as an equation for its correction.
func (m *offsetModel) addPriors(block *equationBlock, jitter float64) {
	addPrior := func(mean, deviation float64, terms ...term) {
		block.addEquation(terms, mean-evaluateTerms(terms, m.parameters), 1/(deviation*deviation))
	}
	for _, spline := range m.splines {
		first := spline.firstKnot
		addPrior(spline.priorOffset, unknownOffsetDeviation, term{first, 1})
		addPrior(0, clockRateDeviation*spline.interval, term{first, -1}, term{first + 1, 1})
		for knot := first + 1; knot < first+spline.segmentCount; knot++ {
			addPrior(0, clockRateChangeDeviation*spline.interval, term{knot - 1, 1}, term{knot, -2}, term{knot + 1, 1})
		}
	}
	for index, entry := range m.registry.connections {
		leg, deviation := entry.getPriorLeg(), float64(unknownOffsetDeviation)
		if entry.roundTripCount > 0 {
			deviation = math.Hypot(legAsymmetryDeviation*leg, max(jitter/math.Sqrt(float64(entry.roundTripCount)), m.meanLegBias+entry.getLegBias()/2))
		}
		addPrior(leg, deviation, term{int32(m.knotCount + index), 1})
	}
}
