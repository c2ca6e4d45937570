package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"gossipmap/internal/lab/simulator"
)

// aggregate summarizes the simulations of several seeds.
type aggregate struct {
	sweepCount, passedCount, falseLinkCount int
	expectedFalseLinks                      float64
	// mapSeconds has the duration of each published sweep.
	mapSeconds []float64
	// failedSeeds maps a failed condition, or an outcome without a map, to its seeds.
	failedSeeds map[string][]uint64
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
		a.expectedFalseLinks += sweep.Snapshot.Coverage.ExpectedFalseLinks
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
	fmt.Fprintf(writer, "\nTotal: %d of %d sweeps published, %d met all map conditions; %d false links, %.3g expected",
		len(a.mapSeconds), a.sweepCount, a.passedCount, a.falseLinkCount, a.expectedFalseLinks)
	if seconds := slices.Sorted(slices.Values(a.mapSeconds)); len(seconds) > 0 {
		fmt.Fprintf(writer, "; %.1f to %.1f simulated seconds, median %.1f", seconds[0], seconds[len(seconds)-1], seconds[len(seconds)/2])
	}
	fmt.Fprintln(writer)
	for _, name := range slices.Sorted(maps.Keys(a.failedSeeds)) {
		fmt.Fprintf(writer, "Total failures, %s: seeds %v\n", name, slices.Sorted(slices.Values(a.failedSeeds[name])))
	}
}
