package delay

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"gossipmap/internal/platform/parallel"
)

const (
	// fitRoundCount is the number of rounds of iteratively reweighted least squares.
	fitRoundCount = 4
	// The number of random draws from the fit's error distribution is errorDrawBudget
	// divided by the link count, within these limits. A draw costs one solution of the system.
	minErrorDrawCount, maxErrorDrawCount = 8, 128
	errorDrawBudget                      = 100_000
	// echoPeriodCount is the number of periods of a sweep in which the echoes of one
	// pair of connections are averaged. Two or more reveal clock drift.
	echoPeriodCount = 2
	// minJitter, in ms, keeps weights finite on input without noise.
	minJitter = 0.01
	// maxLeverage keeps margins finite if the fit leaves no residual.
	maxLeverage = 0.9
)

// offsetFit fits an offsetModel to two kinds of equation: both readings of an
// echo have the same relay time, and two samples of a link have the same transit.
type offsetFit struct {
	sampleSet
	model  *offsetModel
	relay  relayModel
	jitter float64
	system linearSystem
	// firstLinkEquation is the index in system.equations at which the link equations start.
	firstLinkEquation int
	// pairedEchoes lists the echoes with two readings.
	pairedEchoes   []pairedEcho
	echoGroupCount int
	// errorDraws holds random draws from the error distribution of model.parameters.
	errorDraws [][]float64
}

// pairedEcho assigns an echo to the group with the same connections and period.
type pairedEcho struct {
	*echo
	group int32
}

// fitOffsets fits the offsets and sets sample.transit in all samples.
func fitOffsets(source *registry, samples sampleSet, relay relayModel, jitter float64) *offsetFit {
	model := newOffsetModel(source)
	fit := &offsetFit{
		sampleSet: samples, model: model, relay: relay, jitter: max(jitter, minJitter),
		system: linearSystem{parameterCount: len(model.parameters), denseCount: model.knotCount},
	}
	fit.groupEchoes()
	fit.alignSamples()
	for range fitRoundCount {
		fit.system.clearEquations()
		model.addPriors(&fit.system, fit.jitter)
		fit.addEchoEquations()
		fit.addLinkEquations()
		fit.system.buildPreconditioner()
		floats.Add(model.parameters, fit.system.solveTargets())
		fit.alignSamples()
	}
	fit.errorDraws = make([][]float64, min(max(errorDrawBudget/max(1, len(fit.links)), minErrorDrawCount), maxErrorDrawCount))
	parallel.ProcessIndexes(len(fit.errorDraws), func(index int) { fit.errorDraws[index] = fit.system.solveNoise(uint64(index)) })
	return fit
}

func (f *offsetFit) groupEchoes() {
	type groupEntry struct{ connection, period, group int32 }
	groups := make([][]groupEntry, len(f.model.registry.connections)) // by the lower connection index
	f.pairedEchoes = make([]pairedEcho, 0, 2*f.countSamples())
	addEcho := func(readings *echo, period int32) {
		if !readings.hasTwoReadings() {
			return
		}
		lower, higher := readings.connections[0], readings.connections[1]
		index := slices.IndexFunc(groups[lower], func(entry groupEntry) bool {
			return entry.connection == higher && entry.period == period
		})
		if index < 0 {
			index = len(groups[lower])
			groups[lower] = append(groups[lower], groupEntry{higher, period, int32(f.echoGroupCount)})
			f.echoGroupCount++
		}
		f.pairedEchoes = append(f.pairedEchoes, pairedEcho{readings, groups[lower][index].group})
	}
	for _, link := range f.links {
		for index := range link.samples {
			timing := &link.samples[index]
			period := timing.batchOrdinal * echoPeriodCount / int32(f.batchCount)
			addEcho(&timing.sink, period)
			if !timing.sharesSourceEcho {
				addEcho(&timing.source, period)
			}
		}
	}
}

// alignSamples computes all transits under the current model.
func (f *offsetFit) alignSamples() {
	parallel.ProcessRanges(len(f.links), linksPerTask, func(start, end int) {
		for _, link := range f.links[start:end] {
			for index := range link.samples {
				timing := &link.samples[index]
				timing.sourceTime = f.alignEcho(&timing.source)
				timing.transit = f.alignEcho(&timing.sink) - timing.sourceTime
			}
		}
	})
}

// alignEcho estimates the time of a relay. Noise only adds, so it uses the reading
// with the earlier time, and moves that reading to element 0.
func (f *offsetFit) alignEcho(readings *echo) float64 {
	first := f.model.computeRelayTime(readings.connections[0], readings.times[0])
	if !readings.hasTwoReadings() {
		return first - f.jitter
	}
	second := f.model.computeRelayTime(readings.connections[1], readings.times[1])
	if second < first {
		slices.Reverse(readings.connections[:])
		slices.Reverse(readings.times[:])
	}
	readings.spread = math.Abs(second - first)
	return min(first, second) - f.jitter/2 // the mean of the smaller of two jitters
}

// addEchoEquations adds one equation for the weighted mean of each echo group.
func (f *offsetFit) addEchoEquations() {
	type weightedSum struct {
		echo
		residual, weight float64
	}
	spreads := make([]float64, len(f.pairedEchoes))
	for index, paired := range f.pairedEchoes {
		spreads[index] = paired.spread
	}
	deviation := max(estimateDeviation(spreads), math.Sqrt2*f.jitter)
	sums := make([]weightedSum, f.echoGroupCount)
	for _, paired := range f.pairedEchoes {
		lower, residual := 0, paired.spread
		if paired.connections[0] > paired.connections[1] {
			lower, residual = 1, -residual
		}
		sum, weight := &sums[paired.group], computeRobustWeight(residual, deviation)
		sum.connections = [2]int32{paired.connections[lower], paired.connections[1-lower]}
		sum.times[0] += weight * paired.times[lower]
		sum.times[1] += weight * paired.times[1-lower]
		sum.residual += weight * residual
		sum.weight += weight
	}
	f.system.reserveEquations(len(sums), 2*offsetTermCount)
	var terms []term
	for _, sum := range sums {
		terms = f.model.appendOffsetTerms(terms[:0], sum.connections[0], sum.times[0]/sum.weight, -1)
		terms = f.model.appendOffsetTerms(terms, sum.connections[1], sum.times[1]/sum.weight, 1)
		f.system.addEquation(terms, sum.residual/sum.weight, sum.weight)
	}
}

// samplePair is two direct samples of the link with index link.
type samplePair struct {
	link          int
	first, second *sample
}

func (p samplePair) computeResidual() float64 { return p.first.transit - p.second.transit }

// pairSamples returns all pairs of consecutive direct samples, and their absolute residuals.
func (f *offsetFit) pairSamples() (pairs []samplePair, absoluteResiduals []float64) {
	pairCount := max(0, f.countSamples()-len(f.links))
	pairs, absoluteResiduals = make([]samplePair, 0, pairCount), make([]float64, 0, pairCount)
	var direct []*sample
	for linkIndex, link := range f.links {
		direct = f.relay.appendDirect(direct[:0], link)
		for index := range len(direct) - 1 {
			pair := samplePair{linkIndex, direct[index], direct[index+1]}
			pairs, absoluteResiduals = append(pairs, pair), append(absoluteResiduals, math.Abs(pair.computeResidual()))
		}
	}
	return pairs, absoluteResiduals
}

func (f *offsetFit) addLinkEquations() {
	pairs, absoluteResiduals := f.pairSamples()
	deviation := estimateDeviation(absoluteResiduals)
	f.firstLinkEquation = len(f.system.equations)
	f.system.reserveEquations(len(pairs), 4*offsetTermCount)
	var terms []term
	for _, pair := range pairs {
		terms = f.model.appendSampleTerms(terms[:0], pair.first, 1)
		terms = f.model.appendSampleTerms(terms, pair.second, -1)
		residual := pair.computeResidual()
		// The difference of two samples has twice the deviation of their mean.
		jitterDeviation := 2 * f.jitter * computeDeviationPerJitter([]*sample{pair.first, pair.second})
		f.system.addEquation(terms, residual, computeRobustWeight(residual, max(deviation, jitterDeviation)))
	}
}

// computeOffsetDeviation returns the standard deviation that the error of the
// fit contributes to the mean transit of samples.
func (f *offsetFit) computeOffsetDeviation(samples []*sample) float64 {
	terms := make([]term, 0, 12)
	for _, timing := range samples {
		terms = f.model.appendSampleTerms(terms, timing, 1)
	}
	return math.Sqrt(f.computeErrorVariance(terms)) / float64(len(samples))
}

// computeLeverage returns the share of the variance of the link equations that the fit
// absorbs, and that their residuals therefore lack. It grows as the mean degree falls.
func (f *offsetFit) computeLeverage() float64 {
	equations := f.system.equations[f.firstLinkEquation:]
	sum := 0.0
	for _, row := range equations {
		sum += row.weight * f.computeErrorVariance(f.system.terms[row.start:row.end])
	}
	return min(sum/float64(max(1, len(equations))), maxLeverage)
}

// computeErrorVariance returns the variance of the fit's error in a linear function of the parameters.
func (f *offsetFit) computeErrorVariance(terms []term) float64 {
	sumOfSquares := 0.0
	for _, draw := range f.errorDraws {
		value := evaluateTerms(terms, draw)
		sumOfSquares += value * value
	}
	return sumOfSquares / float64(len(f.errorDraws))
}
