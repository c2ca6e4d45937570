package sweep

import (
	"slices"
	"time"

	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/plan"
)

// The risk of reopened links grows with the time from a link's probes to the instant. Batches on channel pairs have
// few layers and wait for their seeds, so where that risk matters, a faster pass on other channels runs on each side of the instant.

// A pass ends when unbracketedShare of the links lack their probe, or after maxBracketPassCount times the batches of a pass on channel pairs.
const unbracketedShare, maxBracketPassCount = 0.005, 2

// Below twoSidedRiskFactor times the high risk, one pass before the instant suffices. It omits links with omittedRiskShare of the high risk.
const twoSidedRiskFactor, omittedRiskShare = 2, 0.15

type bracketState struct {
	pass      repetition
	linkCount int
	// isOpen is true from the first of two passes until the second starts.
	isOpen bool
}

// predictRisks returns the candidates with their risks for an instant that is now, if the filled channels then repeat the control batches in their order.
func predictRisks(s *sequencer) (links []provedLink) {
	now, period, replays := s.state.GetTime(), estimatePeriod(s), s.pairs.ListReplays()
	if len(replays) == 0 {
		return nil
	}
	for _, link := range listCandidates(&s.state) {
		index, _ := slices.BinarySearchFunc(s.pairs.controlTimes, link.GetLatestTrialTime(), time.Time.Compare)
		replayDelay := max(time.Duration(1+index)*period, replays[min(index, len(replays)-1)].FilledIn)
		links = append(links, provedLink{History: link, lastPassAt: link.GetLatestTrialTime(), nextPassAt: now.Add(replayDelay)})
	}
	rates := estimateChurnRates(s.Engine, true)
	if s.densityTask.areRelaysDense() { // no filled channel has refuted the pairs that relays have carried on control channels yet
		rates.redialRate = 0
	}
	rates.assignRisks(links, now)
	return links
}

func needsBracket(s *sequencer) bool { return sumRisks(predictRisks(s)) >= s.getHighRisk() }

func enterBracket(s *sequencer) {
	pass, isOpen := startLinkPass(s), false
	if !s.hasInstant() {
		links := predictRisks(s)
		if isOpen = sumRisks(links) >= twoSidedRiskFactor*s.getHighRisk(); !isOpen {
			safest, _ := withholdRiskiest(links, sumRisks(links)-omittedRiskShare*s.getHighRisk())
			isOmitted := make(map[*infer.History]bool, len(safest))
			for _, link := range safest {
				isOmitted[link.History] = true
			}
			pass.links = slices.DeleteFunc(pass.links, func(link *infer.History) bool { return isOmitted[link] })
		}
	}
	s.pairs.bracket = bracketState{pass: pass, linkCount: len(pass.links), isOpen: isOpen}
}

func isBracketOver(s *sequencer) bool {
	b := &s.pairs.bracket
	return float64(len(b.pass.listRequests(true))) <= unbracketedShare*float64(b.linkCount) ||
		s.state.GetBatchCount()-b.pass.earlierBatchCount > maxBracketPassCount*estimatePassBatchCount(s)
}

func listBracketDemand(s *sequencer) demand {
	pass := &s.pairs.bracket.pass
	requests, table := pass.listRequests(true), s.state.GetTable()
	for index := range requests { // among adjacent sinks, strict probes are overtaken less often
		r := &requests[index]
		r.Strict = float64(max(len(table.GetNeighbors(r.Source)), len(table.GetNeighbors(r.Sink)))) <= strictLoadLimit
		if !r.Strict {
			r.Direction = plan.DirectionAny
		}
		if s.hasInstant() {
			r.Weight = s.surveyor.weighSecondProof(pass.links[index])
		}
	}
	return demand{requests: requests}
}
