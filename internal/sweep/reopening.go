package sweep

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gossipmap/internal/sweep/infer"
)

const (
	// minClosureRate is the share of the links that is assumed to close each second, 5% an
	// hour, if a sweep sees fewer close. A small sweep often sees none.
	minClosureRate = 0.05 / 3600
	// retryDelay extends the time in which a closed link can return: its first probe after the instant
	// often shows no absence, because another marker hits the sink, and is repeated.
	retryDelay = 4 * time.Second
	// negligibleRisk is the expected number of reopened links up to which the risk does not
	// affect the order of the proofs, and a small change of a delay counts as jitter.
	negligibleRisk = 0.002
)

// churnRates gives the chance, for each second, that a link closes, and that its pair is then linked again.
type churnRates struct {
	closureRate float64
	// sample is the basis of closureRate.
	sample closureSample
	odds   *pairHistogram
	// redialRate is the return rate beyond that of a steady state. hasExcessReturns is true if it is above 0.
	redialRate       float64
	hasExcessReturns bool
}

func estimateChurnRates(e *Engine, exclusiveOnly bool) churnRates {
	state := &e.state
	churn := state.MeasureChurn(exclusiveOnly || state.IsRelayDetected())
	rates := churnRates{closureRate: estimateClosureRate(&churn), sample: newClosureSample(churn), odds: newPairHistogram(churn.Links, state.GetPeerCount())}
	// The returns themselves are too few for a rate, unless peers redial their neighbors.
	expectedCount := rates.convertOdds(rates.odds.getMeanOdds()) * churn.ClosedSeconds
	if rates.hasExcessReturns = float64(churn.ReturnCount) > 1+expectedCount+3*math.Sqrt(expectedCount); rates.hasExcessReturns {
		rates.redialRate = (float64(churn.ReturnCount) - expectedCount) / max(churn.ClosedSeconds, 1)
	}
	return rates
}

// estimateClosureRate allows for the risk growing with the square of the rate, whose unbiased estimate
// from n closures has n(n-1). It disregards an excess over minClosureRate that chance explains.
func estimateClosureRate(churn *infer.Churn) float64 {
	seconds := max(churn.LinkSeconds, 1)
	count := math.Sqrt(float64(churn.ClosureCount*(churn.ClosureCount-1))) - math.Sqrt(minClosureRate*seconds)
	return max(minClosureRate, count/seconds)
}

// convertOdds returns the return rate. In a steady state, each kind of pair gains as many links as it loses.
func (r churnRates) convertOdds(odds float64) float64 {
	return r.closureRate*odds + r.redialRate
}

func (r churnRates) listReturnRates(links []*infer.History) []float64 {
	rates := r.odds.listOdds(links)
	for index, odds := range rates {
		rates[index] = r.convertOdds(odds)
	}
	return rates
}

// assignRisks sets the chance that each link closed after its first proof and before the
// instant, and reopened between the instant and its second proof. It takes no credit for the
// transit test, because a new connection can have the old one's delay.
func (r churnRates) assignRisks(links []provedLink, instant time.Time) {
	histories := make([]*infer.History, len(links))
	for index := range links {
		histories[index] = links[index].History
	}
	for index, returnRate := range r.listReturnRates(histories) {
		link := &links[index]
		before, after := instant.Sub(link.lastPassAt), link.nextPassAt.Sub(instant)
		link.risk = reopenedCountMargin * r.closureRate * before.Seconds() * min(1, returnRate*(after+retryDelay).Seconds())
	}
}

// sumRisks returns the expected number of reopened links.
func sumRisks(links []provedLink) (count float64) {
	for index := range links {
		count += links[index].risk
	}
	return count
}

// withholdRiskiest splits links, in order, into the rest and the fewest whose risks add up
// to more than excess. It withholds none if all of them do not.
func withholdRiskiest(links []provedLink, excess float64) (kept, withheld []provedLink) {
	isWithheld := make(map[*infer.History]bool)
	for _, link := range slices.SortedStableFunc(slices.Values(links), func(a, b provedLink) int { return cmp.Compare(b.risk, a.risk) }) {
		if excess < 0 {
			break
		}
		isWithheld[link.History], excess = true, excess-link.risk
	}
	for _, link := range links {
		if excess < 0 && isWithheld[link.History] {
			withheld = append(withheld, link)
		} else {
			kept = append(kept, link)
		}
	}
	return kept, withheld
}
