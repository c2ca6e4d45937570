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
	targetPrecision = 0.994
	// maxRisk is the highest probability of being false that a published link may have.
	maxRisk = 0.05
	// priorLinkCount confirmed links and an intermittent one are added to those of the sweep, which can be few.
	priorLinkCount = 200
	// delayScale, in ms, is the difference between delays that is still small.
	delayScale = 10
)

// term is one summand of the log-odds that a link is false. journal/hidden-peers.md has the data of the weights, and their errors.
type term struct{ weight, value float64 }

func logCount(count int) float64 { return math.Log1p(float64(count)) }

// sweepRates holds what the sweep has measured of all its links.
type sweepRates struct {
	// intermittentShare is the share that failed after the instant, and then passed a control probe.
	intermittentShare float64
	// smallness is the mean, over the stars, of the inverse size of the core.
	smallness float64
}

// listRelayTerms describes a link that leads through a second hidden peer.
func listRelayTerms(l *link, suspected suspicion, rates sweepRates) []term {
	return []term{
		{0.40, 1},
		// About three such links remain for each that the control probes reveal.
		{1.34, math.Log(rates.intermittentShare)},
		{2.04, logCount(suspected.branchCount)},
		{1.87, float64(min(2, suspected.relayedPassCount))},
		{2.28, math.Sqrt(suspected.sharedShare)},
		// Such a link passes only while the second peer copies the star, and it is slow.
		{-2.37, logCount(len(l.passes))},
		{1.92, logCount(l.likelyFailureCount)},
		{3.14, float64(min(2, l.verifiedFailureCount))},
		{1.14, math.Log(delayScale + float64(l.delay-l.star.links[0].delay))},
	}
}

// listCoincidenceTerms describes a link of a second star of one hidden peer, or one whose passes came over unrelated paths.
func listCoincidenceTerms(l *link, suspected suspicion, own *starSuspicion, coreSize int, rates sweepRates) []term {
	return []term{
		{-8.85, 1},
		// A small star is probably a fragment only if small stars are rare.
		{-2.60, math.Log(rates.smallness)},
		{19.83, 1 / float64(coreSize)},
		{3.16, logCount(own.sharedCount) / math.Sqrt(float64(coreSize))},
		{0.93, logCount(own.crossPathCount) / math.Sqrt(float64(coreSize))},
		{2.20, math.Sqrt(suspected.sharedShare)},
		{-1.16, math.Log(float64(l.countPartners()))},
		{-1.06, logCount(l.trialPassCount)},
		{0.46, logCount(l.likelyFailureCount)},
		// A false branch point tends to lie at a reachable peer.
		{-0.54, math.Log(delayScale/2 + float64(max(0, l.star.links[0].delay)))},
	}
}

func computeProbability(terms []term) float64 {
	logOdds := 0.0
	for _, summand := range terms {
		logOdds += summand.weight * summand.value
	}
	return 1 / (1 + math.Exp(-logOdds))
}

// listTerms calls visit with the terms of each link that satisfies isCitable.
func (s *starSet) listTerms(isCitable func(*link) bool, visit func(l *link, relay, coincidence []term)) {
	suspicions := make([]starSuspicion, len(s.stars))
	s.processStars(s.stars, func(w *workspace, index int) { suspicions[index] = w.examineStar(s.stars[index]) })
	rates := s.measureRates()
	for index, examined := range s.stars {
		coreSize := examined.countCoreLinks()
		for linkIndex, suspected := range suspicions[index].links {
			if l := &examined.links[linkIndex]; isCitable(l) {
				visit(l, listRelayTerms(l, suspected, rates), listCoincidenceTerms(l, suspected, &suspicions[index], coreSize, rates))
			}
		}
	}
}

func (s *starSet) measureRates() sweepRates {
	var smallness mean
	for _, measured := range s.stars {
		if coreSize := measured.countCoreLinks(); coreSize > 0 {
			smallness.addValue(1 / float32(coreSize))
		}
	}
	// The share among the retested links stands for the others, which are many if confirmation ended early.
	countRefuted := func(isCounted func(*link) bool) float64 {
		return float64(1 + s.countLinks(func(l *link) bool { return l.isCore && l.isRefuted && isCounted(l) }))
	}
	intermittentCount := countRefuted(func(*link) bool { return true }) *
		countRefuted(func(l *link) bool { return l.isIntermittent }) / countRefuted(func(l *link) bool { return l.isRetested })
	intermittentCount += math.Sqrt(intermittentCount) // a standard deviation, which matters on a small map
	return sweepRates{intermittentCount / float64(s.countLinks((*link).isConfirmed)+priorLinkCount), float64(smallness.getValue())}
}

// rateLinks returns the links that satisfy isCitable, the safest first.
func (s *starSet) rateLinks(isCitable func(*link) bool) (rated []ratedLink) {
	s.listTerms(isCitable, func(l *link, relay, coincidence []term) {
		rated = append(rated, ratedLink{l, 1 - (1-computeProbability(relay))*(1-computeProbability(coincidence))})
	})
	slices.SortStableFunc(rated, func(a, b ratedLink) int { return cmp.Compare(a.risk, b.risk) })
	return rated
}

// ratedLink has the probability that a link is false.
type ratedLink struct {
	*link
	risk float64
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
		if added.risk > maxRisk {
			break
		}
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
