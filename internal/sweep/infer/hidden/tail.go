package hidden

import (
	"math"
	"slices"
)

const (
	// minMargin is the lowest margin that the tail is fitted to, and tailSampleCount
	// the number of highest margins that suffices.
	minMargin       = 0
	tailSampleCount = 20
	// The base pass count lies between these limits.
	minBasePassCount = 6
	maxBasePassCount = 96
	// targetSurvivorCount is the expected number of false links that the fitted tail may leave.
	targetSurvivorCount = 0.02
)

// tail models the number of false pairs with a margin of at least m as
// count * ratio^(m-threshold).
type tail struct {
	threshold    int
	count, ratio float64
}

// fitTail fits a geometric tail to the highest margins. The ratio is about two standard
// errors above the best fit.
func fitTail(margins []int) tail {
	slices.Sort(margins)
	fitted := tail{threshold: minMargin, count: 1}
	if len(margins) > tailSampleCount {
		fitted.threshold = margins[len(margins)-tailSampleCount]
	}
	excess := 0.0
	for _, margin := range margins {
		if margin >= fitted.threshold {
			fitted.count++
			excess += float64(margin - fitted.threshold)
		}
	}
	excess += 2 + 2*math.Sqrt(excess)
	fitted.ratio = excess / (excess + fitted.count)
	return fitted
}

func (t tail) estimateSurvivorCount(basePassCount int) float64 {
	return t.count * math.Pow(t.ratio, float64(basePassCount-t.threshold))
}

func (t tail) chooseBasePassCount() int {
	passCount := minBasePassCount
	for passCount < maxBasePassCount && t.estimateSurvivorCount(passCount) > targetSurvivorCount {
		passCount++
	}
	return passCount
}
