package analysis

import (
	"math"

	"gossipmap/internal/serve/finding"

	"gonum.org/v1/gonum/stat/distuv"
)

const (
	// tailProbability is the probability on each side of a 95% interval.
	tailProbability = 0.025
	// recurrenceOddsMargin widens the upper bound of the recurrence odds. The pairs that are most likely to
	// form again are seldom seen absent, so the returned links understate them. journal/link-lifetimes.md has the measurements.
	recurrenceOddsMargin = 3
	// maxRecurrenceShare keeps the odds of a complete graph finite.
	maxRecurrenceShare = 0.999
	// solveRate searches between minRatePerHour and its inverse.
	minRatePerHour = 1e-15
	bisectionCount = 60
)

// interval is an estimate with its 95% bounds.
type interval struct{ lower, estimate, upper float64 }

// survivalSample holds the links of one step that can end by one cause, and those that did not.
// Links that end together count as one, so the counts can be fractional.
type survivalSample struct{ hours, linkCount, survivorCount float64 }

// linkCounts holds the outcomes of the links of one step, or of one row of the life table.
type linkCounts struct {
	finding.LinkLosses
	hours float64
	// survivorCount is the number of links that isSurvivor accepts.
	linkedCount, survivorCount int
	// linksPerDeparture is the mean degree of a link's end, and at least 1.
	linksPerDeparture float64
	// showsDepartures is false if the later map lacks peers that have not departed.
	showsDepartures bool
}

// linkRates holds rates per hour at which links end.
type linkRates struct {
	// closure counts the gone links, churn also those of departed peers, and loss also the unmeasured ones.
	closure, churn, loss interval
}

// estimateLinkRates estimates departures apart from closures. A departure is seen even if the pair is undecided, so one ratio would be biased.
func estimateLinkRates(steps []linkCounts, recurrence interval) linkRates {
	var closures, departures, losses []survivalSample
	for _, step := range steps {
		closures = append(closures, survivalSample{step.hours, float64(step.survivorCount + step.Gone), float64(step.survivorCount)})
		if step.showsDepartures {
			linkCount := float64(countLinks(step.linkedCount, step.LinkLosses))
			remainingCount := linkCount - float64(step.PeerLeft+step.PeerUnreachable)
			departures = append(departures, survivalSample{step.hours, linkCount / step.linksPerDeparture, remainingCount / step.linksPerDeparture})
			losses = append(losses, survivalSample{step.hours, remainingCount, float64(step.linkedCount)})
		}
	}
	closure, departure := estimateRate(closures, recurrence), estimateRate(departures, interval{})
	return linkRates{closure: closure, churn: addRates(closure, departure), loss: addRates(estimateRate(losses, recurrence), departure)}
}

func (r linkRates) getEstimates() finding.ChurnRates {
	return finding.ChurnRates{ChurnPerHour: r.churn.getBoundedEstimate(), ClosurePerHour: r.closure.getBoundedEstimate()}
}

// getBoundedEstimate returns nil if i has no upper bound.
func (i interval) getBoundedEstimate() *float64 {
	if math.IsInf(i.upper, 1) {
		return nil
	}
	return &i.estimate
}

// estimateRecurrence returns the probability that a linked pair is linked at a much later time, by chance. Its prior is
// exponential in the odds, with priorShare as its mean. returnedCount links were linked, absent and linked in consecutive
// maps, and odds of 1 would give expectedCount of those.
func estimateRecurrence(priorShare float64, returnedCount int, expectedCount float64) interval {
	priorShare = min(priorShare, maxRecurrenceShare)
	if priorShare == 0 {
		return interval{}
	}
	priorOdds := priorShare / (1 - priorShare)
	odds := distuv.Gamma{Alpha: float64(1 + returnedCount), Beta: 1/priorOdds + expectedCount}
	convertToShare := func(odds float64) float64 { return odds / (1 + odds) }
	return interval{
		lower:    convertToShare(odds.Quantile(tailProbability)),
		estimate: convertToShare(odds.Mean()),
		upper:    convertToShare(recurrenceOddsMargin * odds.Quantile(1-tailProbability)),
	}
}

// estimateRate returns the rate per hour at which the links of samples end. Its upper bound is
// infinite if recurrence can explain all survivors, or if samples have no link.
func estimateRate(samples []survivalSample, recurrence interval) interval {
	var linkCount, survivorCount float64
	for _, sample := range samples {
		linkCount, survivorCount = linkCount+sample.linkCount, survivorCount+sample.survivorCount
	}
	if linkCount == 0 {
		return interval{upper: math.Inf(1)}
	}
	share := estimateShare(survivorCount, linkCount)
	return interval{
		lower:    solveRate(samples, linkCount*share.upper, recurrence.lower),
		estimate: solveRate(samples, survivorCount, recurrence.estimate),
		upper:    solveRate(samples, linkCount*share.lower, recurrence.upper),
	}
}

// estimateShare returns the Clopper-Pearson interval.
func estimateShare(successCount, trialCount float64) interval {
	share := interval{lower: 0, estimate: successCount / trialCount, upper: 1}
	if successCount > 0 {
		share.lower = distuv.Beta{Alpha: successCount, Beta: trialCount - successCount + 1}.Quantile(tailProbability)
	}
	if successCount < trialCount {
		share.upper = distuv.Beta{Alpha: successCount + 1, Beta: trialCount - successCount}.Quantile(1 - tailProbability)
	}
	return share
}

// solveRate returns the rate at which samples are expected to have survivorCount survivors. Each pair is a
// two-state Markov chain that is linked for the share recurrence of the time.
func solveRate(samples []survivalSample, survivorCount, recurrence float64) float64 {
	countSurvivors := func(rate float64) (count float64) {
		for _, sample := range samples {
			count += sample.linkCount * (1 + (1-recurrence)*math.Expm1(-rate*sample.hours/(1-recurrence)))
		}
		return count
	}
	if countSurvivors(0) <= survivorCount {
		return 0
	}
	if countSurvivors(math.Inf(1)) >= survivorCount {
		return math.Inf(1)
	}
	lower, upper := minRatePerHour, 1/minRatePerHour
	for range bisectionCount {
		if middle := math.Sqrt(lower * upper); countSurvivors(middle) > survivorCount {
			lower = middle
		} else {
			upper = middle
		}
	}
	return upper
}

// addRates returns the sum of two independent rates, without a lower bound.
func addRates(a, b interval) interval {
	sum := interval{estimate: a.estimate + b.estimate, upper: math.Inf(1)}
	if !math.IsInf(a.upper+b.upper, 1) {
		sum.upper = sum.estimate + math.Hypot(a.upper-a.estimate, b.upper-b.estimate)
	}
	return sum
}

// invertRate returns nil for a rate of 0.
func invertRate(rate float64) *float64 {
	if rate == 0 {
		return nil
	}
	return new(1 / rate)
}
