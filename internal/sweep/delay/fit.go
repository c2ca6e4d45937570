package delay

import (
	"cmp"
	"iter"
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
	// leverageDrawCount draws suffice for computeLeverage, which averages over hundreds of pairs in findEpisodes.
	leverageDrawCount = 2
	// minJitter, in ms, keeps weights finite on input without noise.
	minJitter = 0.01
	// An answer follows its marker in a frame of its own, whose jitter delays the earlier of a deferred
	// source's readings by answerDelayPerJitter on average.
	answerDelayPerJitter = 0.125
	// maxLeverage keeps margins finite if the fit leaves no residual.
	maxLeverage = 0.9
)

// offsetFit fits an offsetModel to two kinds of equation: both readings of an
// echo have the same relay time, and two samples of a link have the same transit.
type offsetFit struct {
	links   []linkSamples
	batches []*batchReadings
	// batchSamples lists the samples of links by batch.
	batchSamples [][]*sample
	model        *offsetModel
	relay        relayModel
	hubs         hubSet
	jitter       float64
	// roundTripMargin is the least margin for noise, or 0 in a large map.
	roundTripMargin float64
	system          *linearSystem
	// errorDraws holds random draws from the error distribution of model.parameters.
	errorDraws [][]float64
}

// fitOffsets fits the offsets and sets sample.transit in all samples.
func (e *Estimator) fitOffsets(links []linkSamples) (*offsetFit, error) {
	model := newOffsetModel(&e.registry)
	fit := &offsetFit{
		links: links, batches: e.batches, model: model, relay: getRelayModel(e.settings.RelayModel),
		jitter: max(min(estimateJitter(e.roundTripChanges), e.maxJitter), minJitter), system: newLinearSystem(len(model.parameters), model.knotCount, len(links)),
	}
	if len(links) < MinGradedLinkCount {
		fit.roundTripMargin = estimateRoundTripMargin(e.roundTripChanges)
	}
	fit.batchSamples, fit.hubs = groupSamplesByBatch(links, len(e.batches)), fit.findHubs()
	fit.alignSamples()
	for round := range fitRoundCount {
		if round == fitRoundCount-1 {
			if err := fit.drawErrors(leverageDrawCount); err != nil {
				return nil, err
			}
			fit.findEpisodes(waveClass)
			fit.findEpisodes(deferredClass)
		}
		if err := fit.refineOffsets(); err != nil {
			return nil, err
		}
	}
	return fit, fit.drawErrors(min(max(errorDrawBudget/max(1, len(links)), minErrorDrawCount), maxErrorDrawCount))
}

// drawErrors sets errorDraws to drawCount draws for the latest round of the fit.
func (f *offsetFit) drawErrors(drawCount int) error {
	f.errorDraws = make([][]float64, drawCount)
	failures := make([]error, drawCount)
	parallel.ProcessIndexes(drawCount, func(index int) { f.errorDraws[index], failures[index] = f.system.solveNoise(uint64(index)) })
	return cmp.Or(failures...)
}

// refineOffsets runs one round of the fit.
func (f *offsetFit) refineOffsets() error {
	gaps, gapChanges := f.sampleEchoGaps()
	f.limitJitter(gapChanges)
	echoDeviations := estimateClassDeviations(gaps, math.Sqrt2*f.jitter)
	// Precise echoes dominate the diagonal, and would hide an error that both legs of a peer share. So do the links of a hub.
	f.system.toleranceFactor = min(1, math.Pow(slices.Min(echoDeviations), 2)/4) * f.hubs.linkCountRatio
	linkDeviations := f.estimateLinkDeviations()
	f.system.replaceEquations(func(block *equationBlock) {
		f.addEchoEquations(block, echoDeviations)
		f.addLinkEquations(block, linkDeviations)
	})
	f.model.addPriors(&f.system.blocks[0], f.jitter)
	corrections, err := f.system.solveTargets()
	if err != nil {
		return err
	}
	floats.Add(f.model.parameters, corrections)
	f.alignSamples()
	return nil
}

// getClockTime returns the time of a reading of batch on its prober's clock.
func (f *offsetFit) getClockTime(batch int32, timed reading) float64 {
	return f.batches[batch].epochs[f.model.registry.connectionClocks[timed.getConnection()]] + float64(timed.at)/1000
}

// computeRelayTime returns the time of a relay according to one reading of its echo.
func (f *offsetFit) computeRelayTime(batch, echoIndex int32, readingIndex uint8) float64 {
	timed := f.batches[batch].echoes[echoIndex][readingIndex]
	return f.model.convertClockTime(timed.getConnection(), f.getClockTime(batch, timed)) - f.model.getLeg(timed.getConnection())
}

// alignSamples computes all transits under the current model. It works by batch, whose echoes fit in the cache.
func (f *offsetFit) alignSamples() {
	parallel.ProcessIndexes(len(f.batchSamples), func(batch int) {
		for _, timing := range f.batchSamples[batch] {
			relayedAt := f.alignEnd(int32(batch), &timing.source)
			if f.batches[batch].isDeferred(timing) {
				relayedAt -= answerDelayPerJitter * f.jitter
			}
			timing.transit, timing.relayedAt = f.alignEnd(int32(batch), &timing.sink)-relayedAt, float32(relayedAt)
		}
	})
}

// alignEnd estimates the time of a relay. Noise only adds, so it selects the reading with the earlier time.
func (f *offsetFit) alignEnd(batch int32, end *sampleEnd) float64 {
	readings, meanJitter := f.batches[batch].echoes[end.echo], f.jitter
	selected, relayTime := readings[0], f.computeRelayTime(batch, end.echo, 0)
	if end.hasTwoReadings {
		meanJitter /= 2 // the mean of the smaller of two jitters
		if second := f.computeRelayTime(batch, end.echo, 1); second < relayTime {
			selected, relayTime = readings[1], second
		}
	}
	end.connection, end.clockTime = selected.getConnection(), float32(f.getClockTime(batch, selected))
	return relayTime - meanJitter
}

// appendSampleTerms appends the sink's offset minus the source's, multiplied by sign.
func (f *offsetFit) appendSampleTerms(terms []term, timing *sample, sign float32) []term {
	terms = f.model.appendOffsetTerms(terms, timing.sink.connection, float64(timing.sink.clockTime), sign)
	return f.model.appendOffsetTerms(terms, timing.source.connection, float64(timing.source.clockTime), -sign)
}

// iteratePairs yields the pairs of consecutive direct samples of every step-th element of links.
func (f *offsetFit) iteratePairs(links []linkSamples, step int) iter.Seq[samplePair] {
	return func(yield func(samplePair) bool) {
		var direct []*sample
		for linkIndex := 0; linkIndex < len(links); linkIndex += step {
			direct = f.relay.appendDirect(direct[:0], links[linkIndex])
			for index := range len(direct) - 1 {
				if !yield(samplePair{&links[linkIndex], direct[index], direct[index+1]}) {
					return
				}
			}
		}
	}
}

// selectPairs returns the pairs of enough links for a quantile or a mean.
func (f *offsetFit) selectPairs() []samplePair {
	return slices.Collect(f.iteratePairs(f.links, 1+len(f.links)/maxQuantileSampleCount))
}

func listAbsoluteResiduals(pairs []samplePair) []float64 {
	residuals := make([]float64, len(pairs))
	for index, pair := range pairs {
		residuals[index] = math.Abs(pair.computeResidual())
	}
	return residuals
}

// estimateLinkDeviations returns, by samplePair.getKind, the deviation of the difference between two samples of a link.
func (f *offsetFit) estimateLinkDeviations() []float64 {
	return estimateClassDeviations(groupResidualsByKind(f.selectPairs()), f.jitter)
}

func (f *offsetFit) addLinkEquations(block *equationBlock, deviations []float64) {
	start, end := block.selectRange(len(f.links))
	block.reserveEquations(countPairs(f.links[start:end]), 4*offsetTermCount)
	var terms []term
	for pair := range f.iteratePairs(f.links[start:end], 1) {
		terms = f.appendSampleTerms(f.appendSampleTerms(terms[:0], pair.first, 1), pair.second, -1)
		residual := pair.computeResidual()
		jitterDeviation := f.jitter * math.Sqrt(pair.first.getJitterVariance()+pair.second.getJitterVariance())
		block.addEquation(terms, residual, computeRobustWeight(residual, max(deviations[pair.getKind()]*pair.getEpisodeLevel(), jitterDeviation)))
	}
}

// computeOffsetDeviation returns the standard deviation that the error of the
// fit contributes to the mean transit of samples.
func (f *offsetFit) computeOffsetDeviation(samples []*sample) float64 {
	terms := make([]term, 0, 8*offsetTermCount)
	for _, timing := range samples {
		terms = mergeTerms(f.appendSampleTerms(terms, timing, 1))
	}
	return math.Sqrt(f.computeErrorVariance(terms)) / float64(len(samples))
}

// computePairVariance returns the variance that the error of the fit contributes to a residual.
func (f *offsetFit) computePairVariance(pair samplePair) float64 {
	terms := make([]term, 0, 4*offsetTermCount)
	return f.computeErrorVariance(f.appendSampleTerms(f.appendSampleTerms(terms, pair.first, 1), pair.second, -1))
}

// computeLeverage returns the share of the variance of the equations of pairs that the fit
// absorbs, and that their residuals therefore lack. It grows as the mean degree falls.
func (f *offsetFit) computeLeverage(pairs []samplePair) float64 {
	deviations, sum := f.estimateLinkDeviations(), 0.0
	for _, pair := range pairs {
		deviation := max(deviations[pair.getKind()]*pair.getEpisodeLevel(), f.jitter*math.Sqrt(2*minSampleVariance))
		sum += computeRobustWeight(pair.computeResidual(), deviation) * f.computePairVariance(pair)
	}
	return min(sum/float64(max(1, len(pairs))), maxLeverage)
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
