package infer

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// Proof is a probe whose marker can only have crossed the link from Source to Sink.
// It is valid until the next event is applied.
type Proof struct {
	measurement.Probe
	trial *trial
}

// IsStrict reports whether the sink was the only holder. Otherwise the proof is a star.
func (p Proof) IsStrict() bool { return p.trial.isSoleHolder }

// isExclusive reports whether the proof's batch was exclusive, so that no hidden relay took part.
func (p Proof) isExclusive() bool { return p.getBatch().isExclusive() }

// GetLayer returns the batch and the layer index of the proof.
func (p Proof) GetLayer() (measurement.BatchID, int) {
	return p.getBatch().id, p.trial.layer.index
}

// IsBefore reports whether the proof's batch ended before instant.
func (p Proof) IsBefore(instant time.Time) bool { return p.getBatch().checkedAt.Before(instant) }

// IsAfter reports whether the proof's batch was released after instant.
func (p Proof) IsAfter(instant time.Time) bool { return p.getBatch().releasedAt.After(instant) }

func (p Proof) getBatch() *batch { return p.trial.layer.batch }

// ProofStatus summarizes the proofs of a pair.
type ProofStatus uint8

// The statuses, from the weakest to the strongest.
const (
	Unproved ProofStatus = iota
	ProvedOnce
	// ProvedExclusively means that one of the proofs is exclusive.
	ProvedExclusively
	// ProvedTwice means that SelectIndependent succeeds.
	ProvedTwice
)

// GetProofStatus returns the status of the pair's proofs. It takes constant time once
// the status is the strongest that the phase permits.
func (s *State) GetProofStatus(history *History) ProofStatus {
	finalStatus := ProvedOnce
	if s.HasInstant() {
		finalStatus = ProvedTwice
	} else if s.exclusiveBatchCount > 0 {
		finalStatus = ProvedExclusively
	}
	if history.status != finalStatus || history.statusGeneration != s.generation {
		s.proofBuffer = s.AppendProofs(s.proofBuffer[:0], history)
		history.status, history.statusGeneration = s.SummarizeProofs(s.proofBuffer), s.generation
	}
	return history.status
}

// HasExclusiveFirstProof reports whether the pair has an exclusive proof before the instant.
func (s *State) HasExclusiveFirstProof(history *History) bool {
	s.proofBuffer = s.AppendProofs(s.proofBuffer[:0], history)
	return slices.ContainsFunc(s.proofBuffer, func(proof Proof) bool { return proof.isExclusive() && proof.IsBefore(s.instant) })
}

// SummarizeProofs returns the status that the proofs of one pair amount to.
func (s *State) SummarizeProofs(proofs []Proof) ProofStatus {
	switch _, found := s.SelectIndependent(proofs); {
	case found:
		return ProvedTwice
	case slices.ContainsFunc(proofs, Proof.isExclusive):
		return ProvedExclusively
	case len(proofs) > 0:
		return ProvedOnce
	default:
		return Unproved
	}
}

// AppendProofs appends to proofs those of the pair since its latest absence verdict,
// oldest first. A trial becomes a proof as soon as the absences that it needs are known.
func (s *State) AppendProofs(proofs []Proof, history *History) []Proof {
	return s.AppendExpectedProofs(proofs, history, nil)
}

// AppendExpectedProofs is AppendProofs under the assumption that the undecided pairs
// among usable peers carried no marker. Those pairs will be decided, and nearly all
// as absent. The result predicts proofs for planning and is not evidence.
func (s *State) AppendExpectedProofs(proofs []Proof, history *History, usable pairs.Set) []Proof {
	for index := range history.current.trials {
		tested := &history.current.trials[index]
		if tested.sightingCount == 0 || tested.isIncidental {
			continue
		}
		tested.isIndependent = tested.isIndependent || s.hasIndependentHolders(tested.marker)
		if tested.isIndependent && (s.isCleared(tested) || usable != nil && !s.hasCarrierPath(tested, usable)) {
			proofs = append(proofs, Proof{Probe: measurement.Probe{Source: tested.marker.source, Sink: tested.sink}, trial: tested})
		}
	}
	return proofs
}

// hasIndependentHolders reports whether the holders are sinks that are pairwise absent.
func (s *State) hasIndependentHolders(held *marker) bool {
	if held.hasNonSinkHolder {
		return false
	}
	for ; held.independentCount < len(held.holders); held.independentCount++ {
		for _, earlier := range held.holders[:held.independentCount] {
			if !s.wasAbsent(held.holders[held.independentCount], earlier, held.layer.batch) {
				return false
			}
		}
	}
	return true
}

// Citation is a proof with the one observation of its sink's echo that a snapshot cites.
type Citation struct {
	Proof
	sighting sighting
}

func (c Citation) getObserver() *observer { return &c.getBatch().observers[c.sighting.observerIndex] }

// SelectIndependent returns a proof before the instant and a strict one after it, as seen by
// two different probers. It prefers the latest first proof and the earliest second one.
// With RequiresExclusiveProof, the second is exclusive.
//
// A star cannot be second: every link that closed before instant gets a second probe,
// and a new link from its sink to any other holder would make that probe pass.
func (s *State) SelectIndependent(proofs []Proof) (citations [2]Citation, found bool) {
	for firstIndex := len(proofs) - 2; firstIndex >= 0; firstIndex-- {
		first := proofs[firstIndex]
		if !first.IsBefore(s.instant) {
			continue
		}
		for _, second := range proofs[firstIndex+1:] {
			if !second.IsAfter(s.instant) || !second.IsStrict() || s.RequiresExclusiveProof && !second.isExclusive() {
				continue
			}
			if citations, found = selectProbers(first, second); found {
				return citations, true
			}
		}
	}
	return citations, false
}

func selectProbers(first, second Proof) (citations [2]Citation, found bool) {
	for _, firstSighting := range first.trial.sightings[:first.trial.sightingCount] {
		for _, secondSighting := range second.trial.sightings[:second.trial.sightingCount] {
			citations = [2]Citation{{Proof: first, sighting: firstSighting}, {Proof: second, sighting: secondSighting}}
			if citations[0].getObserver().prober != citations[1].getObserver().prober {
				return citations, true
			}
		}
	}
	return citations, false
}

// BuildEvidence returns the published form of citation. The echo causally follows the
// release and precedes the check, so its estimated time is clamped to that interval.
func (s *State) BuildEvidence(citation Citation) snapshot.Evidence {
	applied, kind := citation.getBatch(), snapshot.ProofStar
	if citation.IsStrict() {
		kind = snapshot.ProofStrict
	}
	releasedAt := snapshot.NewTime(applied.releasedAt)
	return snapshot.Evidence{
		ObservationID: citation.getObserver().observationID,
		BatchID:       applied.id,
		Prober:        citation.getObserver().prober,
		ReleasedAt:    releasedAt,
		ObservedAt:    min(releasedAt+snapshot.Time(max(citation.sighting.observedAt, 0)), snapshot.NewTime(applied.checkedAt)),
		Layer:         citation.trial.layer.index,
		Source:        s.roster.Peers[citation.Source].ID,
		Kind:          kind,
	}
}
