package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"gonum.org/v1/gonum/stat/distuv"

	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/simulator"
	"gossipmap/snapshot"
)

// aggregate summarizes the simulations of several seeds.
type aggregate struct {
	sweepCount, passedCount, falseLinkCount int
	expectedFalseLinks                      float64
	// mapSeconds has the duration of each published sweep.
	mapSeconds     []float64
	instantRecalls []float64
	goodCount      int
	// causes maps a seed to the causes of its false links.
	causes map[uint64][]score.FalseLinkCause
	// failedSeeds maps a failed condition, or an outcome without a map, to its seeds.
	failedSeeds map[string][]uint64
}

func newAggregate() *aggregate {
	return &aggregate{failedSeeds: map[string][]uint64{}, causes: map[uint64][]score.FalseLinkCause{}}
}

func (a *aggregate) addResult(result *simulator.Result) {
	addFailure := func(name string) { a.failedSeeds[name] = append(a.failedSeeds[name], result.Seed) }
	for _, sweep := range result.Sweeps {
		a.sweepCount++
		if sweep.Score == nil {
			addFailure(string(sweep.Outcome))
			continue
		}
		a.mapSeconds = append(a.mapSeconds, sweep.DurationSeconds)
		a.falseLinkCount += sweep.Score.FalseLinks.Count
		a.expectedFalseLinks += sweep.Score.ExpectedFalseLinks
		a.instantRecalls = append(a.instantRecalls, 100*sweep.Score.Recall.Instant.GetFraction())
		a.causes[result.Seed] = append(a.causes[result.Seed], sweep.Score.FalseLinkCauses...)
		if sweep.Score.Quality.Grade == snapshot.GradeGood {
			a.goodCount++
		}
		if len(sweep.Score.ListFailures()) == 0 {
			a.passedCount++
		}
		for _, condition := range sweep.Score.Conditions {
			if !condition.Passed {
				addFailure(condition.Name)
			}
		}
	}
}

func (a *aggregate) writeSummary(writer io.Writer) {
	a.writeCauses(writer)
	fmt.Fprintf(writer, "\nTotal: %d of %d sweeps published, %d met all map conditions; %d false links, %.3g expected",
		len(a.mapSeconds), a.sweepCount, a.passedCount, a.falseLinkCount, a.expectedFalseLinks)
	if seconds := slices.Sorted(slices.Values(a.mapSeconds)); len(seconds) > 0 {
		fmt.Fprintf(writer, "; %.1f to %.1f simulated seconds, median %.1f", seconds[0], seconds[len(seconds)-1], seconds[len(seconds)/2])
	}
	fmt.Fprintln(writer)
	if recalls := slices.Sorted(slices.Values(a.instantRecalls)); len(recalls) > 0 {
		fmt.Fprintf(writer, "Total instant recall: %.2f%% to %.2f%%, median %.2f%%; %d maps graded good\n",
			recalls[0], recalls[len(recalls)-1], recalls[len(recalls)/2], a.goodCount)
		fmt.Fprintf(writer, "Total false links: %d; the 99%% Poisson bound of the summed estimates is %d\n", a.falseLinkCount, computePoissonBound(a.expectedFalseLinks))
	}
	for _, name := range slices.Sorted(maps.Keys(a.failedSeeds)) {
		fmt.Fprintf(writer, "Total failures, %s: seeds %v\n", name, slices.Sorted(slices.Values(a.failedSeeds[name])))
	}
}

func (a *aggregate) writeCauses(writer io.Writer) {
	counts := map[score.CauseKind]int{}
	for _, seed := range slices.Sorted(maps.Keys(a.causes)) {
		for _, cause := range a.causes[seed] {
			counts[cause.Kind]++
			fmt.Fprintf(writer, "\nFalse link of seed %d: %s\n", seed, cause)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(writer, "Total false links explained by %s: %d\n", kind, counts[kind])
	}
}

// computePoissonBound returns the lowest count that a Poisson variable with the given mean exceeds with a probability of at most 1%.
func computePoissonBound(mean float64) int {
	bound := int(mean)
	for mean > 0 && (distuv.Poisson{Lambda: mean}).CDF(float64(bound)) < 0.99 {
		bound++
	}
	return bound
}
