package hidden

import (
	"cmp"
	"math"
	"slices"
)

const (
	// MinPrecision is the least precision that a Map may have.
	MinPrecision = 0.99
	// targetPrecision is the least estimate of it. The difference covers the error of the estimate.
	targetPrecision = 0.995
	// priorLinkCount confirmed links and a refuted one are added to those of the sweep, which can be few.
	priorLinkCount = 200
	// delayScale, in ms, is the difference between delays that is still small.
	delayScale = 10
)

// term is one summand of the log-odds that a link is false.
type term struct{ weight, value float64 }

// listTerms is a logistic regression on simulated maps. journal/hidden-peers.md has its data and its errors.
func (s *starSet) listTerms(l *link, own starSummary, sweep linkSummary) []term {
	logCount := func(count int) float64 { return math.Log1p(float64(count)) }
	rootShare := func(part, whole int) float64 { return math.Sqrt(float64(part) / float64(whole)) }
	nearestDelay := float64(l.star.links[0].delay)
	return []term{
		{5.17, 1},
		{0.20, math.Log(float64(sweep.refutedCount+1) / float64(sweep.confirmedCount+priorLinkCount))},
		// A star that merges two hidden peers has refuted links, and passes that other stars have too.
		{1.17, rootShare(own.refutedCount, own.confirmedCount)},
		{2.48, math.Sqrt(own.shortcutSum / float64(own.confirmedCount))},
		{0.62, rootShare(own.indirectPassCount, own.passCount)},
		// A star that has outlived a comparison with a larger one is a peer of its own.
		{-0.71, logCount(own.overlap.linkCount)},
		{-1.85, own.overlap.sourceShare},
		// A false branch point tends to lie next to a reachable peer.
		{-1.46, math.Log(delayScale + math.Abs(nearestDelay))},
		{-2.60, logCount(l.countPartners())},
		{1.99, float64(l.countPartners()) / float64(own.confirmedCount+1)},
		{-1.04, logCount(l.passCount)},
		{0.52, logCount(l.verifiedFailureCount + l.likelyFailureCount)},
		// A path through a second hidden peer is slow, and has the passes of that peer's link.
		{0.58, math.Log(delayScale + float64(l.delay) - nearestDelay)},
		{1.64, math.Sqrt(s.measureShortcut(l))},
		{0.83, rootShare(l.indirectPassCount, l.passCount)},
	}
}

// measureShortcut returns the largest share of the passes of l that a faster link of its peer has too.
// The markers may then have come through that link's star.
func (s *starSet) measureShortcut(l *link) (share float64) {
	for _, other := range s.peerLinks[l.peer] {
		sharedCount := 0
		for _, pass := range l.passes {
			if other.delay < l.delay && slices.Contains(other.passes, pass) {
				sharedCount++
			}
		}
		share = max(share, float64(sharedCount)/float64(len(l.passes)))
	}
	return share
}

// linkSummary counts the refuted links, and adds up the confirmed ones.
type linkSummary struct {
	refutedCount, confirmedCount int
	passCount, indirectPassCount int
	shortcutSum                  float64
}

func (s *starSet) addLinks(summary *linkSummary, links []link) {
	for index := range links {
		if l := &links[index]; l.isRefuted {
			summary.refutedCount++
		} else if l.isConfirmed() {
			summary.confirmedCount++
			summary.passCount += l.passCount
			summary.indirectPassCount += l.indirectPassCount
			summary.shortcutSum += s.measureShortcut(l)
		}
	}
}

type starSummary struct {
	linkSummary
	// overlap holds the largest values over all other stars.
	overlap overlap
}

func (s *starSet) summarizeStar(summarized *star) (summary starSummary) {
	s.addLinks(&summary.linkSummary, summarized.links)
	for _, shared := range s.listOverlaps(summarized, summarized.links) {
		summary.overlap = overlap{max(summary.overlap.linkCount, shared.linkCount), max(summary.overlap.sourceShare, shared.sourceShare)}
	}
	return summary
}

// ratedLink has the probability that a link is false.
type ratedLink struct {
	*link
	risk float64
}

// rateLinks returns the links that satisfy isCitable, the safest first.
func (s *starSet) rateLinks(isCitable func(*link) bool) (rated []ratedLink) {
	var all linkSummary
	for _, counted := range s.stars {
		s.addLinks(&all, counted.links)
	}
	for _, ratedStar := range s.stars {
		own := s.summarizeStar(ratedStar)
		for _, l := range selectPointers(ratedStar.links, isCitable) {
			logOdds := 0.0
			for _, summand := range s.listTerms(l, own, all) {
				logOdds += summand.weight * summand.value
			}
			rated = append(rated, ratedLink{l, 1 / (1 + math.Exp(-logOdds))})
		}
	}
	slices.SortStableFunc(rated, func(a, b ratedLink) int { return cmp.Compare(a.risk, b.risk) })
	return rated
}

type selection struct {
	links         map[*link]bool
	precision     float64
	withheldCount int
}

// selectLinks returns the most of rated whose estimated precision is at least targetPrecision. A star is published with minLinkCount links or none.
func selectLinks(rated []ratedLink) selection {
	var best, current struct {
		length, count int
		risk          float64
	}
	starLinks := map[*star][]ratedLink{}
	for index, added := range rated {
		starLinks[added.star] = append(starLinks[added.star], added)
		links := starLinks[added.star]
		if len(links) > minLinkCount {
			links = links[len(links)-1:]
		} else if len(links) < minLinkCount {
			continue
		}
		for _, l := range links {
			current.count, current.risk = current.count+1, current.risk+l.risk
		}
		if current.length = index + 1; current.risk <= (1-targetPrecision)*float64(current.count) {
			best = current
		}
	}
	selected := selection{links: map[*link]bool{}, withheldCount: len(rated) - best.count}
	if best.count == 0 {
		return selected
	}
	selected.precision = 1 - best.risk/float64(best.count)
	counts := map[*star]int{}
	for _, l := range rated[:best.length] {
		counts[l.star]++
	}
	for _, l := range rated[:best.length] {
		selected.links[l.link] = counts[l.star] >= minLinkCount
	}
	return selected
}
