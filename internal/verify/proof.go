package verify

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// An open batch accounts for a departed peer if under one part in departedUndecidedInverse of its
// pairs lack an absence. Any other one would void every proof, and counts as a hidden peer.
const departedUndecidedInverse = 8

// proofChecker compares evidence with the events. Its methods may run concurrently.
type proofChecker struct {
	*Verifier
	*claims
	// getPartners[peer] returns the peers with which peer has no absence, and those with which it has passed a probe.
	getPartners []func() (unshown, passed pairs.Set)
}

// probe is the marker of source in one layer, as the evidence of a link to sink.
type probe struct {
	*batch
	*layer
	source, sink peerIndex
	// otherHolders is ascending.
	otherHolders []peerIndex
}

func (v *Verifier) newProofChecker(claimed *claims) *proofChecker {
	c := &proofChecker{Verifier: v, claims: claimed}
	all := slices.Collect(selectPeers(len(v.peers), func(peer peerIndex) bool { return v.peers[peer].isPeer() }).All())
	for peer := range peerIndex(len(v.peers)) {
		c.getPartners = append(c.getPartners, sync.OnceValues(func() (unshown, passed pairs.Set) {
			passed = pairs.NewSet(len(v.peers))
			for _, pass := range v.peers[peer].passes {
				passed.Add(pass.partner)
			}
			return pairs.NewSet(len(v.peers), deleteAbsent(v.batches, peer, slices.Clone(all))...), passed
		}))
	}
	return c
}

func (c *proofChecker) hasHiddenRelays() bool { return c.Coverage.EstimatedHiddenRelays > 0 }

// checkProof requires that the cited echo exists, and that its marker can only have crossed link.
func (c *proofChecker) checkProof(link claimedLink, cited *snapshot.Evidence, needsExclusive bool) error {
	p := probe{batch: c.findBatch(cited.BatchID), source: link.a, sink: link.b}
	if cited.Source == link.B {
		p.source, p.sink = link.b, link.a
	}
	if p.batch == nil || cited.Layer < 0 || cited.Layer >= len(p.layers) {
		return errors.New("the events do not contain the batch or the layer")
	}
	p.layer = p.layers[cited.Layer]
	if err := p.checkEcho(cited, c.Window.Instant); err != nil {
		return err
	}
	holders := p.getHolders(p.source)
	p.otherHolders = slices.DeleteFunc(slices.Clone(holders), func(holder peerIndex) bool { return holder == p.sink })
	switch {
	case needsExclusive && !p.isExclusive:
		return errors.New("the batch is not exclusive, but exclusive_channels is true")
	case needsExclusive && p.needsFill && !p.filledPeers.Contains(p.sink):
		return errors.New("no result since the baseline shows that the sink has relayed the stated fill of the channel")
	case !containsPeer(holders, p.sink) || slices.Contains(p.unaccounted, p.source) || slices.Contains(p.unaccounted, p.sink):
		return errors.New("the source or the sink is unaccounted for")
	case slices.ContainsFunc(holders, func(holder peerIndex) bool { return !p.sinks.Contains(holder) }):
		return errors.New("a holder of the marker is not a sink")
	}
	if err := c.checkKind(&p, cited.Kind); err != nil {
		return err
	}
	if relay, found := c.findPossibleRelay(&p); found {
		return fmt.Errorf("no absence rules out a path through peer %q", c.Peers[relay].ID)
	}
	return nil
}

func (p *probe) checkEcho(cited *snapshot.Evidence, instant snapshot.Time) error {
	releasedAt, checkedAt := snapshot.NewTime(p.releasedAt), snapshot.NewTime(p.checkedAt)
	expected := echo{p.sink, int32(slices.Index(p.observations, cited.ObservationID)), int32(cited.ObservedAt - releasedAt)}
	findEchoes := func(sink peerIndex) int {
		return sort.Search(len(p.echoes), func(index int) bool { return p.echoes[index].sink >= sink })
	}
	switch {
	case cited.ReleasedAt != releasedAt:
		return fmt.Errorf("released_at is %s, but the batch was released at %s", cited.ReleasedAt, releasedAt)
	case releasedAt < instant && instant < checkedAt:
		return fmt.Errorf("the batch spans the instant %s", instant)
	case expected.observerIndex < 0 || p.probers[expected.observerIndex] != cited.Prober:
		return fmt.Errorf("the batch has no observation %q by prober %q", cited.ObservationID, cited.Prober)
	case cited.ObservedAt < releasedAt || cited.ObservedAt > checkedAt || !slices.Contains(p.echoes[findEchoes(p.sink):findEchoes(p.sink+1)], expected):
		return fmt.Errorf("observation %q has no echo of the marker by the sink at %s, before the check", cited.ObservationID, cited.ObservedAt)
	default:
		return nil
	}
}

func (c *proofChecker) checkKind(p *probe, kind snapshot.ProofKind) error {
	switch kind {
	case snapshot.ProofStar:
	case snapshot.ProofStrict:
		if len(p.otherHolders) > 0 {
			return fmt.Errorf("it is not strict: %d sinks held the marker", 1+len(p.otherHolders))
		}
	case snapshot.ProofRecheckedStar:
		later := slices.DeleteFunc(slices.Clone(c.batches[p.number:]), func(b *batch) bool { return !b.releasedAt.After(p.checkedAt) })
		if missing := deleteAbsent(later, p.sink, slices.Clone(p.otherHolders)); len(missing) > 0 {
			return fmt.Errorf("no later batch shows the sink absent with holder %q", c.Peers[missing[0]].ID)
		}
	default:
		return fmt.Errorf("kind %q is not strict, star or rechecked-star", kind)
	}
	return nil
}

// findPossibleRelay returns a peer through which the marker can have reached the sink.
//
// Every peer on the marker's path stored it, and so is a holder or is unaccounted for. The sink
// therefore had it from the source, unless it can be adjacent to another holder, or a path of
// unaccounted peers can connect it to the source or a holder.
func (c *proofChecker) findPossibleRelay(p *probe) (peerIndex, bool) {
	if holder, found := c.findPossibleNeighbor(p.sink, p.otherHolders, p.batch); found {
		return holder, true
	}
	unvisited := c.listCarriers(p)
	isAdjacent := func(carrier, peer peerIndex) (found bool) {
		unshown, passed := c.getPartners[carrier]()
		if found = unshown.Contains(peer); !found && passed.Contains(peer) {
			_, found = c.findPossibleNeighbor(carrier, []peerIndex{peer}, p.batch)
		}
		return found
	}
	canReceive := func(carrier peerIndex) bool {
		return isAdjacent(carrier, p.source) || slices.ContainsFunc(p.otherHolders, func(holder peerIndex) bool { return isAdjacent(carrier, holder) })
	}
	// A pair that passes after its own absence shows that a link has opened. One new link of a
	// carrier beside the marker's holders explains that as well as a link of the pair does.
	receiverIndex := slices.IndexFunc(unvisited, canReceive)
	senderIndex := slices.IndexFunc(unvisited, func(carrier peerIndex) bool { return isAdjacent(carrier, p.sink) })
	if index := max(receiverIndex, senderIndex); index >= 0 && c.rules.tracksPasses && hasAbsence(c.batches[:p.number+1], p.source, p.sink) {
		return unvisited[index], true
	}
	if min(receiverIndex, senderIndex) < 0 {
		return 0, false
	}
	for queue := []peerIndex{p.sink}; len(queue) > 0; queue = queue[1:] {
		if queue[0] != p.sink && canReceive(queue[0]) {
			return queue[0], true
		}
		unvisited = slices.DeleteFunc(unvisited, func(carrier peerIndex) bool {
			isReached := isAdjacent(carrier, queue[0])
			if isReached {
				queue = append(queue, carrier)
			}
			return isReached
		})
	}
	return 0, false
}

// listCarriers returns a new list of the peers that may have relayed the marker unseen.
func (c *proofChecker) listCarriers(p *probe) []peerIndex {
	carriers := slices.Clone(p.unaccounted)
	for _, peer := range p.departed {
		if unshown, _ := c.getPartners[peer](); unshown.Count() < p.requiredCount/departedUndecidedInverse {
			carriers = append(carriers, peer)
		}
	}
	return carriers
}

// findPossibleNeighbor returns one of the ascending others that can have been linked to peer
// during b. An absence rules that out unless the pair passed a probe between it and b, or passed
// one before b and has no absence from then until b.
func (c *proofChecker) findPossibleNeighbor(peer peerIndex, others []peerIndex, b *batch) (peerIndex, bool) {
	if len(others) == 0 {
		return 0, false
	}
	if unshown := deleteAbsent(c.batches, peer, slices.Clone(others)); len(unshown) > 0 {
		return unshown[0], true
	}
	for _, passed := range c.peers[peer].passes {
		number := int(passed.batchNumber)
		if !containsPeer(others, passed.partner) || c.hasHiddenRelays() && !c.batches[number].isExclusive {
			continue
		}
		decisive := c.batches[:number+1]
		if number <= b.number {
			decisive = c.batches[number+1 : b.number+1]
		}
		if !hasAbsence(decisive, peer, passed.partner) {
			return passed.partner, true
		}
	}
	return 0, false
}
