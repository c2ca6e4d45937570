package verify

import (
	"fmt"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// checkLinksAreNotAbsent fails if an absence in l lies between the proofs of a link.
func (c *checker) checkLinksAreNotAbsent(batchID measurement.BatchID, l *layer) error {
	for sink := range l.unreplacedSinks.All() {
		for _, link := range c.links[sink] {
			// A source that has lost its marker may not have sent it to every neighbor.
			isAbsent := l.showsAbsence(link.partner, sink) && l.holdingSources.Contains(link.partner)
			if isAbsent && link.firstBatch < batchID && batchID < link.lastBatch {
				return fmt.Errorf("batch %d shows link %q-%q absent between its proofs", batchID, c.getPeerID(sink), c.getPeerID(link.partner))
			}
		}
	}
	return nil
}

// checkAbsentPairs checks each pair that the snapshot calls absent, and the pair counts.
func (c *checker) checkAbsentPairs() error {
	absentByDefault := pairs.NewSet(len(c.peers))
	for index, peer := range c.published.Peers {
		if !peer.UndecidedByDefault {
			absentByDefault.Add(measurement.PeerIndex(index))
		}
	}
	var orderedPairCount int64
	absentPartners := pairs.NewSet(len(c.peers))
	for peer := range absentByDefault.All() {
		copy(absentPartners, absentByDefault)
		absentPartners.Remove(peer)
		for _, link := range c.links[peer] {
			absentPartners.Remove(link.partner)
		}
		for _, partner := range c.undecided[peer] {
			if !absentPartners.Contains(partner) {
				return fmt.Errorf("undecided pair %q-%q is duplicated, linked or undecided by default", c.getPeerID(peer), c.getPeerID(partner))
			}
			absentPartners.Remove(partner)
		}
		for partner := range absentPartners.Common(c.possibleNeighbors[peer]) {
			return fmt.Errorf("the snapshot calls pair %q-%q absent, but no observation shows that", c.getPeerID(peer), c.getPeerID(partner))
		}
		orderedPairCount += int64(absentPartners.Count())
	}
	return c.checkPairCounts(orderedPairCount / 2)
}

func (c *checker) checkPairCounts(absentCount int64) error {
	peerCount, coverage := int64(len(c.peers)), c.published.Coverage
	undecidedCount := peerCount*(peerCount-1)/2 - absentCount - int64(len(c.published.Links))
	if coverage.AbsentPairCount != absentCount || coverage.UndecidedPairCount != undecidedCount {
		return fmt.Errorf("coverage counts %d absent and %d undecided pairs, but the map has %d and %d",
			coverage.AbsentPairCount, coverage.UndecidedPairCount, absentCount, undecidedCount)
	}
	return nil
}

func (c *checker) checkStatuses() error {
	for index, peer := range c.published.Peers {
		expected := snapshot.StatusPartial
		switch {
		case peer.UndecidedByDefault && len(c.links[index]) == 0:
			expected = snapshot.StatusUnknown
		case !peer.UndecidedByDefault && len(c.undecided[index]) == 0:
			expected = snapshot.StatusMeasured
		}
		if peer.Status != expected {
			return fmt.Errorf("peer %q has status %s, but its pairs make it %s", peer.ID, peer.Status, expected)
		}
	}
	return nil
}
