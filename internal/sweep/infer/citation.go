package infer

import (
	"slices"

	"gossipmap/snapshot"
)

// Citation is a proof with the one observation of its sink's echo that a snapshot cites.
type Citation struct {
	Proof
	sighting sighting
}

func (c Citation) getObserver() *observer { return &c.getBatch().observers[c.sighting.observerIndex] }

// SelectCitations returns the two proofs that a snapshot cites of a link's confirmed proofs.
func (s *State) SelectCitations(confirmed []Proof) (citations [2]Citation, found bool) {
	return s.selectIndependent(confirmed, len(s.getConfirmedLayers()))
}

// selectIndependent returns a proof on each side of the instant, as close to it as possible.
// Each is strict, or a star with its rechecks in the first layerCount layers.
//
// A plain star cannot be cited: a new link from its sink to any other holder would make that probe pass.
func (s *State) selectIndependent(proofs []Proof, layerCount int) (citations [2]Citation, found bool) {
	for index, second := range proofs {
		if citations, found = s.selectFirstProof(proofs[:index], second, layerCount); found && s.isCitable(second, layerCount) {
			return citations, true
		}
	}
	return citations, false
}

// selectFirstProof pairs second with the latest of earlier that is independent of it. It
// fails unless second follows the instant and excludes relays.
func (s *State) selectFirstProof(earlier []Proof, second Proof, layerCount int) (citations [2]Citation, found bool) {
	if !s.HasInstant() || !second.IsAfter(s.instant) || !s.excludesRelays(earlier, second) {
		return citations, false
	}
	for _, first := range slices.Backward(earlier) {
		if s.canBeFirst(first, layerCount) {
			if citations, found = selectProbers(first, second); found {
				return citations, true
			}
		}
	}
	return citations, false
}

func selectProbers(first, second Proof) (citations [2]Citation, found bool) {
	for _, firstSighting := range first.trial.sightings.first[:first.trial.sightings.count] {
		for _, secondSighting := range second.trial.sightings.first[:second.trial.sightings.count] {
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
	applied, kind := citation.getBatch(), snapshot.ProofRecheckedStar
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
		Source:        s.GetRoster().Peers[citation.Source].ID,
		Kind:          kind,
	}
}
