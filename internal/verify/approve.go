package verify

import (
	"cmp"
	"fmt"
	"slices"

	"gossipmap/snapshot"
)

// Approve checks an unpublished snapshot of the applied events, and states the version of the
// rules in it. It makes the pair of each rejected link undecided, which degrades the map. After
// an error the snapshot must not be published.
func (v *Verifier) Approve(draft *snapshot.Snapshot) error {
	draft.ProofRulesVersion = v.version
	claimed, err := v.checkStatements(draft)
	if err != nil {
		return wrapMismatch(err)
	}
	v.withholdHiddenLinks(claimed)
	err = v.checkHiddenPeers(claimed)
	if err != nil {
		return wrapMismatch(err)
	}
	rejections := v.checkLinks(claimed)
	firstRejection := cmp.Or(rejections...)
	if firstRejection == nil {
		return nil
	}
	rejectedCount := claimed.withholdLinks(rejections)
	if 2*rejectedCount > len(rejections) {
		return wrapMismatch(fmt.Errorf("%d of %d links are rejected, first %w", rejectedCount, len(rejections), firstRejection))
	}
	draft.Quality.AddReason([]snapshot.ResultKind{snapshot.ResultConnectivity}, "verification rejected %d links, which are undecided; first %v", rejectedCount, firstRejection)
	return nil
}

// withholdLinks removes each link that has an error in rejections, and returns their number.
func (c *claims) withholdLinks(rejections []error) (count int) {
	for index, link := range c.links {
		if rejections[index] == nil {
			continue
		}
		if !c.Peers[link.a].UndecidedByDefault && !c.Peers[link.b].UndecidedByDefault && index < len(c.Links) {
			c.UndecidedPairs = append(c.UndecidedPairs, [2]string{link.A, link.B})
		}
		link.Evidence = nil
		count++
	}
	isWithheld, linkCount := func(link snapshot.Link) bool { return link.Evidence == nil }, len(c.Links)
	c.Links, c.UncertainLinks = slices.DeleteFunc(c.Links, isWithheld), slices.DeleteFunc(c.UncertainLinks, isWithheld)
	c.Coverage.UndecidedPairCount += int64(linkCount - len(c.Links))
	*c = *indexClaims(c.Snapshot)
	for peer := range c.Peers {
		c.Peers[peer].Status = c.deriveStatus(peer)
	}
	return count
}
