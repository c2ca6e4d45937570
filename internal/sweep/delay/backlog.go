package delay

import (
	"slices"

	"gossipmap/internal/platform/parallel"
)

// phaseCount is the number of equal groups into which the peers of a batch are
// divided by the time of their echo.
const phaseCount = 8

// phaseSampleCount bounds the number of echoes that give the boundaries of the phases.
const phaseSampleCount = 256

const (
	// priorResidualCount is the number of zero residuals that each phase starts with.
	priorResidualCount = 10
	// maxResidualPerMargin clips residuals, relative to the noise margin, so
	// that the outliers of a paused prober are not measured as a backlog.
	maxResidualPerMargin = 2.5
)

// estimateBacklog measures the error that repeats in every batch, in milliseconds.
//
// A release can build a queue on an overloaded machine. A sink then echoes with
// another lag than the earlier source, by a similar amount in each proof, so the
// size of the residuals understates the error. But the error also depends on the
// source's phase in the release, and a link's delay does not. estimateBacklog fits
// one error per phase to the residuals, and returns the range of those errors.
// Deferred samples form one more phase.
func estimateBacklog(noise *noiseModel) (float64, error) {
	fit, pairs := noise.fit, noise.pairs
	phases := make([][]uint8, len(fit.batches))
	parallel.ProcessIndexes(len(phases), func(batch int) { phases[batch] = listPhases(fit, int32(batch)) })
	getPhase := func(timing *sample) int32 {
		if fit.batches[timing.batch].isDeferred(timing) {
			return phaseCount
		}
		return int32(phases[timing.batch][timing.source.echo])
	}
	system := newLinearSystem(phaseCount+1, phaseCount+1, len(pairs))
	limit := maxResidualPerMargin * noise.marginPerLevel
	system.replaceEquations(func(block *equationBlock) {
		start, end := block.selectRange(len(pairs))
		block.reserveEquations(end-start, 2)
		for _, pair := range pairs[start:end] {
			residual, level := min(max(pair.computeResidual(), -limit), limit), noise.computePairLevel(pair)*pair.getEpisodeLevel()
			block.addEquation([]term{{getPhase(pair.first), 1}, {getPhase(pair.second), -1}}, residual, 1/(level*level))
		}
	})
	system.addZeroPriors(priorResidualCount)
	phaseErrors, err := system.solveTargets()
	if err != nil {
		return 0, err
	}
	return slices.Max(phaseErrors) - slices.Min(phaseErrors), nil
}

// listPhases returns the phase of each peer that relayed the release of batch.
func listPhases(fit *offsetFit, batch int32) []uint8 {
	readings := fit.batches[batch]
	var boundaries []float64
	for peer := int32(0); peer < readings.peerCount; peer += 1 + readings.peerCount/phaseSampleCount {
		if readings.echoes[peer][0].exists() {
			boundaries = append(boundaries, fit.computeRelayTime(batch, peer, 0))
		}
	}
	slices.Sort(boundaries)
	phases := make([]uint8, readings.peerCount)
	for peer := range readings.peerCount {
		if readings.echoes[peer][0].exists() {
			rank, _ := slices.BinarySearch(boundaries, fit.computeRelayTime(batch, peer, 0))
			phases[peer] = uint8(rank * phaseCount / (len(boundaries) + 1))
		}
	}
	return phases
}
