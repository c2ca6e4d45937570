package verify

import (
	"errors"
	"fmt"
	"sync/atomic"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/snapshot"
)

// linksPerTask is the number of links that one core checks at a time.
const linksPerTask = 1024

// checkLinks returns the rejection, or nil, of each of c.links.
func (v *Verifier) checkLinks(c *claims) []error {
	checker, refutations, rejections := v.newProofChecker(c), v.findRefutations(c), make([]error, len(c.links))
	parallel.ProcessRanges(len(c.links), linksPerTask, func(start, end int) {
		for index := start; index < end; index++ {
			link := c.links[index]
			if err := checker.checkLink(link, refutations[index].Load()); err != nil {
				rejections[index] = fmt.Errorf("link %q-%q: %w", link.A, link.B, err)
			}
		}
	})
	return rejections
}

// checkLink requires two independent proofs, with no absence between them.
func (c *proofChecker) checkLink(link claimedLink, refutation *batch) error {
	if c.settings.CutLayers {
		return c.checkCutLink(link)
	}
	if err := c.checkIndependence(link.Evidence); err != nil {
		return err
	}
	for index := range link.Evidence {
		// In earlier versions an open batch suffices for a first proof on a network without a sign of a hidden relay.
		needsExclusive := c.settings.ExclusiveChannels && (c.rules.needsEqualProofs || index == len(link.Evidence)-1 || c.settings.Calibrated && c.hasHiddenRelays())
		if cited := &link.Evidence[index]; cited.Source != link.A && cited.Source != link.B {
			return fmt.Errorf("source %q is not an end of the link", cited.Source)
		} else if err := c.checkProof(link, cited, needsExclusive); err != nil {
			return fmt.Errorf("proof in layer %d of batch %d: %w", cited.Layer, cited.BatchID, err)
		}
	}
	if refutation != nil {
		return fmt.Errorf("batch %d shows it absent between its proofs", refutation.id)
	}
	if c.settings.Receipts {
		return c.receipts.checkLinkAt(link.a, link.b, c.rules, c.instant)
	}
	if c.requiresPairs() {
		return c.checkPairPasses(link)
	}
	return c.checkKeepers(link)
}

func (c *proofChecker) checkIndependence(evidence []snapshot.Evidence) error {
	if len(evidence) < 2 {
		return fmt.Errorf("it has %d evidence entries, expected at least 2", len(evidence))
	}
	switch first, last := &evidence[0], &evidence[len(evidence)-1]; {
	case first.BatchID >= last.BatchID:
		return fmt.Errorf("batch %d of its first proof does not precede batch %d of its last", first.BatchID, last.BatchID)
	case first.Prober == last.Prober:
		return fmt.Errorf("prober %q observed both proofs", first.Prober)
	case last.Kind == snapshot.ProofStar && (first.Kind != snapshot.ProofStrict || c.settings.Calibrated):
		return errors.New("its last proof is neither strict nor a rechecked star")
	case last.Kind != snapshot.ProofStrict && c.settings.StrictProofs:
		return errors.New("its last proof is not strict, but strict_proofs is true")
	case first.Kind == snapshot.ProofStar && c.rules.needsEqualProofs:
		return errors.New("its first proof is neither strict nor a rechecked star")
	case first.Kind != snapshot.ProofStrict && c.settings.StrictProofs && c.rules.needsEqualProofs:
		return errors.New("its first proof is not strict, but strict_proofs is true")
	case first.ObservedAt > c.Window.Instant || last.ReleasedAt < c.Window.Instant:
		return fmt.Errorf("its proofs are not on both sides of the instant %s", c.Window.Instant)
	default:
		return nil
	}
}

// provedPeriod is the range of batches between the proofs of claims.links[linkIndex].
type provedPeriod struct {
	partner     peerIndex
	linkIndex   int32
	first, last measurement.BatchID
}

// findRefutations returns, for each link, a batch between its proofs that shows it absent, or nil.
func (v *Verifier) findRefutations(c *claims) []atomic.Pointer[batch] {
	periods := make([][]provedPeriod, len(v.peers))
	for index, link := range c.links {
		if len(link.Evidence) > 0 {
			first, last := link.Evidence[0].BatchID, link.Evidence[len(link.Evidence)-1].BatchID
			periods[link.a] = append(periods[link.a], provedPeriod{link.b, int32(index), first, last})
			periods[link.b] = append(periods[link.b], provedPeriod{link.a, int32(index), first, last})
		}
	}
	refutations := make([]atomic.Pointer[batch], len(c.links))
	parallel.ProcessIndexes(len(v.batches), func(number int) {
		for l := range listConfirmedLayers(v.batches[number : number+1]) {
			l.markRefutations(v.batches[number], periods, refutations)
		}
	})
	return refutations
}

func (l *layer) markRefutations(b *batch, periods [][]provedPeriod, refutations []atomic.Pointer[batch]) {
	for sink, own := range l.roles {
		if own >= 0 {
			continue
		}
		for _, period := range periods[sink] {
			if period.first < b.id && b.id < period.last && own.isAbsentWith(l.getRole(period.partner)) && !containsPeer(l.unsteadySources, period.partner) {
				refutations[period.linkIndex].Store(b)
			}
		}
	}
}
