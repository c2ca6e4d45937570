package analysis

import (
	"math"
	"slices"

	"gossipmap/internal/serve/finding"

	"gonum.org/v1/gonum/stat"
)

func listDegrees(g *graph) []int {
	degrees := make([]int, len(g.peers))
	for peer := range g.getPeerCount() {
		degrees[peer] = g.getDegree(peer)
	}
	return degrees
}

// buildHistogram sorts values in place and counts the occurrences of each.
func buildHistogram(values []int) []finding.Bin {
	slices.Sort(values)
	bins := []finding.Bin{}
	for index, value := range values {
		if index == 0 || value != values[index-1] {
			bins = append(bins, finding.Bin{Value: value})
		}
		bins[len(bins)-1].PeerCount++
	}
	return bins
}

// computeRatio returns 0 if denominator is 0.
func computeRatio[T int | int64 | float64](numerator, denominator T) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}

func summarizeDegrees(g *graph) finding.Degrees {
	degrees := listDegrees(g)
	summary := finding.Degrees{Mean: computeRatio(2*len(g.edges), len(degrees)), Histogram: buildHistogram(degrees)}
	if last := len(degrees) - 1; last >= 0 {
		summary.Min, summary.Median, summary.Max = degrees[0], degrees[last/2], degrees[last]
	}
	return summary
}

func computeAssortativity(g *graph) *float64 {
	own, adjacent := make([]float64, 0, len(g.neighbors)), make([]float64, 0, len(g.neighbors))
	for peer := range g.getPeerCount() {
		for _, neighbor := range g.getNeighbors(peer) {
			own, adjacent = append(own, float64(g.getDegree(peer))), append(adjacent, float64(g.getDegree(neighbor)))
		}
	}
	correlation := stat.Correlation(own, adjacent, nil)
	if math.IsNaN(correlation) {
		return nil
	}
	return &correlation
}

// listCoreNumbers removes, for each k in ascending order, all peers of remaining degree k.
func listCoreNumbers(g *graph) []int {
	degrees := listDegrees(g) // ends as the core numbers
	var stack []int32
	for k, remaining := 0, len(degrees); remaining > 0; k++ {
		for peer, degree := range degrees {
			if degree == k {
				stack = append(stack, int32(peer))
			}
		}
		for ; len(stack) > 0; remaining-- {
			peer := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			for _, neighbor := range g.getNeighbors(peer) {
				if degrees[neighbor] > k {
					if degrees[neighbor]--; degrees[neighbor] == k {
						stack = append(stack, neighbor)
					}
				}
			}
		}
	}
	return degrees
}

func findCores(g *graph) finding.Cores {
	cores := finding.Cores{Histogram: buildHistogram(listCoreNumbers(g))}
	if count := len(cores.Histogram); count > 0 {
		cores.MaxCoreNumber, cores.MaxCoreSize = cores.Histogram[count-1].Value, cores.Histogram[count-1].PeerCount
	}
	return cores
}
