package score

import (
	"errors"
	"slices"

	"gossipmap/snapshot"
)

// recheckedFirstProofVersion is the first proof_rules_version that allows no plain star.
const recheckedFirstProofVersion = 4

// evidenceChecker restates the independence rule without the mapper's inference
// code, so that a defect there cannot hide itself.
type evidenceChecker struct {
	published *snapshot.Snapshot
	// isInferred selects the rules for the links of hidden peers, whose markers come from third peers.
	isInferred bool
}

func (r *Report) checkEvidence(published *snapshot.Snapshot) {
	checker := evidenceChecker{published: published}
	for index := range published.Links {
		link := &published.Links[index]
		if err := checker.checkLink(link); err != nil {
			r.InvalidEvidence.addViolation("%q: %v", newPairKey(link.A, link.B), err)
		}
	}
	checker.isInferred = true
	for _, hidden := range published.HiddenPeers {
		for _, link := range hidden.Links {
			err := checker.checkLink(&snapshot.Link{A: hidden.ID, B: link.Peer, Evidence: link.Evidence})
			if err != nil {
				r.InvalidEvidence.addViolation("inferred link %q: %v", newPairKey(hidden.ID, link.Peer), err)
			}
		}
	}
}

func (c *evidenceChecker) checkLink(link *snapshot.Link) error {
	for _, proof := range link.Evidence {
		if err := c.checkProof(link, &proof); err != nil {
			return err
		}
	}
	// Proofs on opposite sides of the instant do not overlap in time.
	instant := c.published.Window.Instant
	err := errors.New("there is not a proof on each side of the instant")
	for _, first := range link.Evidence {
		for _, second := range link.Evidence {
			if first.ObservedAt >= instant || second.ReleasedAt <= instant {
				continue
			}
			if err = c.checkIndependence(&first, &second); err == nil {
				return nil
			}
		}
	}
	return err
}

func (c *evidenceChecker) checkProof(link *snapshot.Link, proof *snapshot.Evidence) error {
	switch window := c.published.Window; {
	case proof.ObservationID == "" || proof.Prober == "":
		return errors.New("a proof lacks its observation_id or prober")
	case proof.ObservedAt < proof.ReleasedAt:
		return errors.New("a proof has observed_at before released_at")
	case proof.ReleasedAt < window.Start || proof.ObservedAt > window.End:
		return errors.New("a proof is outside the window")
	case c.isInferred && (proof.Kind != snapshot.ProofInferred || proof.Source == "" || proof.Source == link.A || proof.Source == link.B):
		return errors.New("a pass is not of the kind inferred, or its source is no third peer")
	case c.isInferred:
	case !slices.Contains([]snapshot.ProofKind{snapshot.ProofStrict, snapshot.ProofStar, snapshot.ProofRecheckedStar, snapshot.ProofCut}, proof.Kind):
		return errors.New("a proof is neither strict nor a star")
	case proof.Source != link.A && proof.Source != link.B:
		return errors.New("the source of a proof is not an end of the link")
	}
	return nil
}

func (c *evidenceChecker) checkIndependence(first, second *snapshot.Evidence) error {
	switch {
	case first.BatchID == second.BatchID:
		return errors.New("both proofs are from the same batch")
	case first.Prober == second.Prober:
		return errors.New("the same prober observed both proofs")
	case (first.Kind == snapshot.ProofCut || second.Kind == snapshot.ProofCut) && (first.Kind != second.Kind || first.Source == second.Source):
		return errors.New("a cut proof lacks a second one in the other direction")
	case c.isInferred && first.Source == second.Source:
		return errors.New("both passes have the same source")
	case first.Kind == snapshot.ProofStar && c.published.ProofRulesVersion >= recheckedFirstProofVersion:
		return errors.New("the first proof is neither strict nor a rechecked star")
	case second.Kind == snapshot.ProofStar:
		return errors.New("the second proof is neither strict nor a rechecked star")
	}
	return nil
}
