package sweep

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
)

const (
	// futileProofWeight is the plan.Proof.Weight of a probe that is not expected to be a proof.
	futileProofWeight = 0.001
	// maxCarrierCount bounds the time for each link while a whole shard is missing.
	maxCarrierCount = 32
)

// listCarriers returns the members of the latest exclusive batch that answer no prober. They
// may still relay, and void the proofs that they could carry until the channel changes.
func (e *Engine) listCarriers() []measurement.PeerIndex {
	if e.firstExclusiveAt.IsZero() {
		return nil
	}
	carriers := slices.Collect(e.state.SelectPeers(func(peer measurement.PeerIndex) bool {
		condition := e.state.GetCondition(peer)
		return (condition == infer.Missing || condition == infer.Unreachable || condition == infer.Departed) && e.state.IsMember(peer)
	}).All())
	return carriers[:min(len(carriers), maxCarrierCount)]
}

// isProbeFutile reports whether an exclusive probe of link has passed already, and one of
// the carriers would void the next one too.
func (s *linkSurvey) isProbeFutile(link *infer.History) bool {
	table := s.state.GetTable()
	return !link.GetLatestTrialTime().Before(s.firstExclusiveAt) && slices.ContainsFunc(s.carriers, func(carrier measurement.PeerIndex) bool {
		return table.GetState(carrier, link.A) != pairs.Absent && table.GetState(carrier, link.B) != pairs.Absent
	})
}
