package analysis

import (
	"context"
	"fmt"
	"math"
	"slices"

	"gossipmap/internal/serve/finding"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"
	"gonum.org/v1/gonum/stat/distuv"
)

// computeEnsemble compares the metrics of report.Map with those of report.Random and of further random graphs.
func computeEnsemble(ctx context.Context, g *graph, report *finding.Report) (finding.Ensemble, error) {
	options, samples := report.Options, make([]finding.Metrics, report.Options.RandomGraphCount)
	samples[0], options.WorkerCount = report.Random, 1
	err := runTasks(ctx, report.Options.WorkerCount, len(samples)-1, func(index int) {
		// The only error of each step is that of ctx, which runTasks returns.
		if random, err := rewireGraph(ctx, g, options.Seed, uint64(index+1)); err == nil {
			samples[index+1], _, _ = computeComparedMetrics(ctx, random, options, withoutDelayBounds)
		}
	})
	if err != nil {
		return finding.Ensemble{}, err
	}
	ensemble := finding.Ensemble{Metrics: map[string]finding.Comparison{}, LargestComponent: map[string][]float64{}}
	values := map[string][]float64{}
	for index := range samples {
		for name, value := range listComparedValues(&samples[index]) {
			values[name] = append(values[name], value)
		}
		removal := &samples[index].Removal
		for name, curve := range map[string]finding.RemovalCurve{"random": removal.Random, "by_degree": removal.ByDegree, "by_region": removal.ByRegion} {
			if index == 0 {
				ensemble.LargestComponent[name] = make([]float64, curvePointCount)
			}
			floats.AddScaled(ensemble.LargestComponent[name], 1/float64(len(samples)), curve.LargestComponent)
		}
	}
	for name, value := range listComparedValues(&report.Map) {
		if len(values[name]) == len(samples) {
			comparison := compareWithSample(value, values[name])
			if name != "assortativity" {
				comparison.Lower = max(0, comparison.Lower)
			}
			if name == "largest_component_size" {
				comparison.Upper = min(comparison.Upper, float64(len(g.peers)))
			}
			ensemble.Metrics[name] = comparison
		}
	}
	return ensemble, nil
}

// listComparedValues omits the degrees, which a random graph keeps.
func listComparedValues(m *finding.Metrics) map[string]float64 {
	values := m.ListScalars()
	delete(values, "mean_degree")
	delete(values, "max_degree")
	values["diameter"], values["radius"], values["mean_hop_count"] = float64(m.Distances.Diameter), float64(m.Distances.Radius), m.Distances.MeanHopCount
	values["modularity"] = m.Communities.Modularity
	for _, broadcast := range m.Broadcast {
		values[fmt.Sprintf("broadcast_%d_ms", broadcast.ReachedPercent)] = broadcast.MeanMilliseconds
	}
	return values
}

// compareWithSample uses Student's prediction interval. It widens that to the range of sample, because counts are not normal.
func compareWithSample(value float64, sample []float64) finding.Comparison {
	// roundingError exceeds the difference between two orders of summation.
	const roundingError = 1e-9
	count := float64(len(sample))
	mean, deviation := stat.MeanStdDev(sample, nil)
	halfWidth := distuv.StudentsT{Sigma: 1, Nu: count - 1}.Quantile(1-tailProbability) * deviation * math.Sqrt(1+1/count)
	comparison := finding.Comparison{
		Map: value, Mean: mean, Lower: min(mean-halfWidth, slices.Min(sample)), Upper: max(mean+halfWidth, slices.Max(sample)), Relation: finding.RelationWithin,
	}
	switch tolerance := roundingError * math.Abs(value); {
	case value < comparison.Lower-tolerance:
		comparison.Relation = finding.RelationBelow
	case value > comparison.Upper+tolerance:
		comparison.Relation = finding.RelationAbove
	}
	return comparison
}
