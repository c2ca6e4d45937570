package delay

import (
	"slices"
	"sort"

	"gossipmap/internal/platform/parallel"
)

// phaseCount is the number of equal groups into which the sources of a batch are
// divided by the time of their echo.
const phaseCount = 8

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
func estimateBacklog(fit *offsetFit, pairs []samplePair, noise *noiseModel) float64 {
	sourceTimes := make([][]float64, fit.batchCount)
	for _, link := range fit.links {
		for index := range link.samples {
			timing := &link.samples[index]
			sourceTimes[timing.batchOrdinal] = append(sourceTimes[timing.batchOrdinal], timing.sourceTime)
		}
	}
	parallel.ProcessIndexes(len(sourceTimes), func(index int) { slices.Sort(sourceTimes[index]) })
	findPhase := func(timing *sample) int32 {
		times := sourceTimes[timing.batchOrdinal]
		return int32(sort.SearchFloat64s(times, timing.sourceTime) * phaseCount / len(times))
	}
	pairTerms := make([][2]term, len(pairs))
	parallel.ProcessRanges(len(pairs), linksPerTask, func(start, end int) {
		for index := start; index < end; index++ {
			pairTerms[index] = [2]term{{findPhase(pairs[index].first), 1}, {findPhase(pairs[index].second), -1}}
		}
	})
	system := linearSystem{parameterCount: phaseCount, denseCount: phaseCount}
	for phase := range int32(phaseCount) {
		system.addEquation([]term{{phase, 1}}, 0, priorResidualCount)
	}
	system.reserveEquations(len(pairs), 2)
	limit := maxResidualPerMargin * noise.marginPerLevel
	for index, pair := range pairs {
		residual := min(max(pair.computeResidual(), -limit), limit)
		level := noise.computeLevel(fit.links[pair.link], pair.first, pair.second)
		system.addEquation(pairTerms[index][:], residual, 1/(level*level))
	}
	system.buildPreconditioner()
	phaseErrors := system.solveTargets()
	return slices.Max(phaseErrors) - slices.Min(phaseErrors)
}
