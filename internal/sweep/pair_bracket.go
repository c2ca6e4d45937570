package sweep

// The risk of reopened links grows with the time from a link's probes to the instant. Batches on channel pairs have
// few layers and wait for their seeds, so where that risk matters, a faster pass on other channels runs on each side of the instant.

const (
	// unbracketedRiskFactor is the risk without those passes, as a multiple of the risk with them.
	unbracketedRiskFactor = 4
	// A pass ends when unbracketedShare of the links lack their probe, or after maxBracketPassCount times the batches of a pass on channel pairs.
	unbracketedShare, maxBracketPassCount = 0.005, 2
)

type bracketState struct {
	pass      repetition
	linkCount int
	// isOpen is true from the first pass until the second starts.
	isOpen bool
}

func needsBracket(s *sequencer) bool {
	return unbracketedRiskFactor*s.forecast.estimateRefreshedRisk(s) >= s.getHighRisk()
}

func enterBracket(s *sequencer) {
	pass := startLinkPass(s)
	s.pairs.bracket = bracketState{pass: pass, linkCount: len(pass.links), isOpen: !s.hasInstant()}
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
		if s.hasInstant() {
			r.Weight = s.surveyor.weighSecondProof(pass.links[index])
		}
	}
	return demand{requests: requests}
}
