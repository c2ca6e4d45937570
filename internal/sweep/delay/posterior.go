package delay

import (
	"cmp"
	"math"
	"slices"
	"sync"
)

const (
	// outlierShare of the samples have a Cauchy error whose scale is outlierScale deviations.
	outlierShare, outlierScale = 0.01, 3
	// A sample is ignored if its deviation is maxDeviationRatio times that of another.
	maxDeviationRatio = 4
	// The grid of gridLength delays extends gridLowerReach deviations below the central
	// samples, and gridUpperReach above them.
	gridLength, gridLowerReach, gridUpperReach = 40, 6, 4
	// Central samples that are more than maxGapPerDeviation apart raise the deviations.
	maxGapPerDeviation = 10
	// A sample that is more than maxDeficitPerDeviation below 0 raises its own deviation.
	maxDeficitPerDeviation = 2
	// tailProbability is the posterior probability beyond each bound.
	tailProbability = 0.0125
	// A densityTable covers densityTableReach deviations on each side, in densityTableResolution steps each.
	densityTableReach, densityTableResolution = 16, 64
	densityTableCount                         = 8
)

// noisyValue is a delay plus an error with mean 0 and the given standard deviation.
type noisyValue struct{ value, deviation float64 }

// densityTable holds the density of the standardized error of a sample.
type densityTable [2 * densityTableReach * densityTableResolution]float64

// densityTables describes errors that are an exponential jitter on the link plus a Laplace noise
// of the two echoes. The share of the jitter grows with the index, up to that without lag.
var densityTables = sync.OnceValue(func() []densityTable {
	tables := make([]densityTable, densityTableCount)
	for tableIndex := range tables {
		jitter := float64(tableIndex+1) / densityTableCount / math.Sqrt(minSampleVariance)
		scale := math.Sqrt((1 - jitter*jitter) / 2)
		for index := range tables[tableIndex] {
			standardized := (float64(index)+0.5)/densityTableResolution - densityTableReach
			sum := standardized + jitter
			density := math.Exp(sum/scale) / (jitter + scale)
			if sum > 0 {
				density = math.Exp(-sum/jitter)/(jitter+scale) + (math.Exp(-sum/jitter)-math.Exp(-sum/scale))/(jitter-scale)
			}
			tables[tableIndex][index] = (1-outlierShare)*density/2 + computeOutlierDensity(standardized)
		}
	}
	return tables
})

func selectDensityTable(jitterPerDeviation float64) *densityTable {
	index := int(math.Round(jitterPerDeviation*math.Sqrt(minSampleVariance)*densityTableCount)) - 1
	return &densityTables()[min(max(index, 0), densityTableCount-1)]
}

func computeOutlierDensity(standardized float64) float64 {
	return outlierShare * outlierScale / math.Pi / (outlierScale*outlierScale + standardized*standardized)
}

func (t *densityTable) getDensity(standardized float64) float64 {
	if position := (standardized + densityTableReach) * densityTableResolution; position >= 0 && position < float64(len(t)) {
		return t[int(position)]
	}
	return computeOutlierDensity(standardized)
}

// summarizePosterior returns the mean and two tail quantiles of a delay, given at least one
// value and a uniform prior. It modifies values.
func summarizePosterior(values []noisyValue, jitter float64) (lower, mean, upper float64) {
	deviation := math.Inf(1)
	for index := range values {
		entry := &values[index]
		entry.deviation = max(entry.deviation, -entry.value/maxDeficitPerDeviation)
		deviation = min(deviation, entry.deviation)
	}
	values = slices.DeleteFunc(values, func(entry noisyValue) bool { return entry.deviation > maxDeviationRatio*deviation })
	slices.SortFunc(values, func(a, b noisyValue) int { return cmp.Compare(a.value, b.value) })
	lowMedian, highMedian := values[(len(values)-1)/2].value, values[len(values)/2].value
	deviation = max(deviation, (highMedian-lowMedian)/maxGapPerDeviation)
	reach := deviation * min(1, 2/math.Sqrt(float64(len(values))))
	start := lowMedian - gridLowerReach*reach
	step := (highMedian + gridUpperReach*reach - start) / gridLength

	var weights [gridLength]float64
	for index := range weights {
		weights[index] = 1
	}
	total := 1.0
	for _, entry := range values {
		precision, normalization := 1/max(entry.deviation, deviation), 1/total
		table := selectDensityTable(jitter * precision)
		total = 0
		for index := range weights {
			weights[index] *= normalization * table.getDensity((entry.value-start-(float64(index)+0.5)*step)*precision)
			total += weights[index]
		}
	}
	cumulative := 0.0
	for index, weight := range weights {
		probability := weight/total + math.SmallestNonzeroFloat32
		lower += min(max((tailProbability-cumulative)/probability, 0), 1)
		upper += min(max((1-tailProbability-cumulative)/probability, 0), 1)
		mean, cumulative = mean+probability*(float64(index)+0.5), cumulative+probability
	}
	return start + lower*step, start + mean*step, start + upper*step
}

// mapToPositive returns value if it is at least threshold, which must be positive. Lower values
// keep their order and approach 0. A prior that excluded negative delays would instead raise
// every estimate that is within several deviations of 0.
func mapToPositive(value, threshold float64) float64 {
	if value >= threshold {
		return value
	}
	return threshold * threshold / (2*threshold - value)
}
