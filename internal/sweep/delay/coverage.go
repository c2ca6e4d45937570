package delay

import (
	"math"

	"gonum.org/v1/gonum/mathext"
)

const (
	// linksPerAllowedMiss expresses the requirement that a map's bounds cover 95% of its links.
	linksPerAllowedMiss = 20
	// baseMissProbability bounds the probability that a delay is outside the margins at a size factor of 1.
	baseMissProbability = 1 - targetCoverage
	// mapFailureProbability is the accepted probability that a map misses the requirement by chance.
	mapFailureProbability = 0.002
	// growthPerLogProbability is the relative growth of the margins that divides the miss
	// probability by e, for the mean of two samples with exponential jitter.
	growthPerLogProbability = 0.26
)

// computeSizeFactor returns the factor, at least 1, for the margins of a map with linkCount
// links. The number of misses is binomial: if 1% of all links miss, 6% of maps with 39 links
// would have a coverage under 95%.
func computeSizeFactor(linkCount int) float64 {
	if linkCount == 0 {
		return 1
	}
	allowedMissCount := linkCount / linksPerAllowedMiss
	// The binomial tail is the regularized incomplete beta function of the miss probability.
	missProbability := mathext.InvRegIncBeta(float64(allowedMissCount+1), float64(linkCount-allowedMissCount), mapFailureProbability)
	return 1 + growthPerLogProbability*max(0, math.Log(baseMissProbability/missProbability))
}
