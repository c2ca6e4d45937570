package verify

import (
	"fmt"
	"slices"
)

// checkContradictions rejects an absent pair that passed an exclusive probe as its only holder,
// unless a batch between that probe and the instant shows it absent.
func (v *Verifier) checkContradictions(c *claims) error {
	if !v.rules.needsTwoSidedAbsences {
		return nil
	}
	for peer := range peerIndex(len(v.peers)) {
		for _, passed := range v.peers[peer].passes {
			b := v.batches[passed.batchNumber]
			if b.isExclusive && c.isAbsent(peer, passed.partner) && !hasAbsence(v.listBatchesToInstant(b), peer, passed.partner) {
				return fmt.Errorf("the snapshot calls pair %q-%q absent, but it passed a probe in batch %d, with no absence between that and the instant",
					c.Peers[peer].ID, c.Peers[passed.partner].ID, b.id)
			}
		}
	}
	return nil
}

func (c *claims) isAbsent(a, b peerIndex) bool {
	return !c.Peers[a].UndecidedByDefault && !c.Peers[b].UndecidedByDefault && !containsPeer(c.linked[a], b) && !containsPeer(c.undecided[a], b)
}

// listBatchesToInstant returns the batches between start and the instant, including any that spans it.
func (v *Verifier) listBatchesToInstant(start *batch) []*batch {
	return slices.DeleteFunc(slices.Clone(v.batches), func(b *batch) bool {
		return b.number > start.number && b.releasedAt.After(v.instant) || b.number < start.number && b.checkedAt.Before(v.instant)
	})
}
