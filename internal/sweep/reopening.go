package sweep

import (
	"math"
	"time"
)

// minClosureRate is the share of the links that is assumed to close each second, 5% an
// hour, if a sweep sees fewer close. A small sweep often sees none.
const minClosureRate = 0.05 / 3600

// oddsMargin allows for differences among the pairs of a class: those that link most often
// also return most often. journal/reopened-links.md has the measurements.
const oddsMargin = 2

// churnRates holds the chance, for each second, that a link closes, and that its pair is then linked again.
type churnRates struct {
	closureRate, returnRate float64
	// hasExcessReturns is true if more refuted pairs were proved again than a steady state explains.
	hasExcessReturns bool
}

func (e *Engine) estimateChurnRates() churnRates {
	churn := e.state.MeasureChurn()
	closureRate := max(minClosureRate, float64(churn.ClosureCount)/max(churn.LinkSeconds, 1))
	// In a steady state, each kind of pair gains as many links as it loses.
	returnRate := closureRate * oddsMargin * estimateLinkOdds(churn.Links, e.state.GetPeerCount())
	// The returns themselves are too few for a rate, unless peers redial their neighbors.
	expectedCount := returnRate * churn.ClosedSeconds
	hasExcessReturns := float64(churn.ReturnCount) > 1+expectedCount+3*math.Sqrt(expectedCount)
	if hasExcessReturns {
		returnRate = float64(churn.ReturnCount) / max(churn.ClosedSeconds, 1)
	}
	return churnRates{closureRate, returnRate, hasExcessReturns}
}

// estimateReopenedLinks returns the expected number of links that closed after their first
// proof and before the instant, and reopened between the instant and their second proof. It
// takes no credit for the transit test, because a new connection can have the old one's delay.
func (r churnRates) estimateReopenedLinks(links []provedLink, instant time.Time) (count float64) {
	for _, link := range links {
		before, after := instant.Sub(link.evidence[0].ObservedAt.Time()), link.evidence[1].ObservedAt.Time().Sub(instant)
		count += r.closureRate * before.Seconds() * min(1, r.returnRate*after.Seconds())
	}
	return count
}
