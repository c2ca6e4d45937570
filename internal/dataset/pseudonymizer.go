package dataset

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"gossipmap/gossip"
	"gossipmap/internal/directory/address"
	"gossipmap/internal/evidence"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// pseudonymizer converts the events of one map, in their order, and then the map.
type pseudonymizer struct {
	Options
	original *snapshot.Snapshot
	// isID has the ids of original in lower case.
	isID  map[string]bool
	order permutation
	// err is the first region or attribute that would reveal a peer.
	err error
}

func newPseudonymizer(options Options, original *snapshot.Snapshot) *pseudonymizer {
	p := &pseudonymizer{Options: options, original: original, isID: map[string]bool{}}
	for _, peer := range original.Peers {
		p.isID[strings.ToLower(peer.ID)] = true
	}
	return p
}

func (p *pseudonymizer) convertEvent(encoded []byte) ([]byte, error) {
	event, err := evidence.DecodeEvent(encoded)
	if err != nil {
		return nil, err
	}
	if event.Roster != nil {
		if count := len(p.order) + len(event.Roster.Joined); count > len(p.original.Peers) {
			return nil, fmt.Errorf("the events list %d peers, but the map has %d", count, len(p.original.Peers))
		}
		p.convertRosterChange(event.Roster)
	}
	if event.Result != nil {
		for _, observation := range event.Result.Observations {
			observation.Prober = p.Key.derivePseudonym("prober", observation.Prober)
		}
		for index, id := range event.Result.Batch.Observations {
			event.Result.Batch.Observations[index] = p.convertObservationID(id)
		}
	}
	if event.Alarm != nil {
		event.Alarm.Reason = removePeerReferences(event.Alarm.Reason)
	}
	p.order.applyTo(reflect.ValueOf(&event).Elem())
	if p.err != nil {
		return nil, p.err
	}
	return evidence.EncodeEvent(event)
}

// convertRosterChange extends p.order, and removes the addresses that the evidence of early releases has.
func (p *pseudonymizer) convertRosterChange(change *measurement.RosterChange) {
	firstIndex, joined := len(p.order), slices.Clone(change.Joined)
	p.extendOrder(len(joined))
	for offset, entry := range joined {
		description := p.convertDescription(entry.GetDescription(0))
		change.Joined[int(p.order[firstIndex+offset])-firstIndex] = gossip.DirectoryEntry{
			ID: p.Key.GetPeerPseudonym(entry.ID), Region: description.Region, Attributes: description.Attributes,
		}
	}
	for peer, description := range change.Descriptions {
		change.Descriptions[peer] = p.convertDescription(description)
	}
	knownPeers := map[string]measurement.KnownPeer{}
	for id, known := range change.KnownPeers {
		knownPeers[p.Key.GetPeerPseudonym(id)] = measurement.KnownPeer{ID: p.Key.GetPeerPseudonym(known.ID), PeerDescription: p.convertDescription(known.PeerDescription)}
	}
	change.KnownPeers, change.Readdressed = knownPeers, nil
}

// extendOrder sorts the next count peers by the pseudonym of their mapped entry. A peer's entries keep their order, which selects its id.
func (p *pseudonymizer) extendOrder(count int) {
	firstIndex := len(p.order)
	keys, offsets := make([]string, count), make([]int, count)
	for offset, peer := range p.original.Peers[firstIndex:][:count] {
		keys[offset], offsets[offset] = p.Key.GetPeerPseudonym(cmp.Or(peer.AliasOf, peer.ID)), offset
	}
	slices.SortStableFunc(offsets, func(a, b int) int { return cmp.Compare(keys[a], keys[b]) })
	p.order = append(p.order, make(permutation, count)...)
	for newOffset, offset := range offsets {
		p.order[firstIndex+offset] = measurement.PeerIndex(firstIndex + newOffset)
	}
}

// convertDescription keeps the region and Options.Attributes.
func (p *pseudonymizer) convertDescription(description gossip.PeerDescription) gossip.PeerDescription {
	converted := gossip.PeerDescription{Region: description.Region}
	p.checkValue("region", description.Region)
	for _, name := range p.Attributes {
		if value, exists := description.Attributes[name]; exists {
			p.checkValue(name, value)
			converted = converted.AddDefaults(gossip.PeerDescription{Attributes: map[string]string{name: value}})
		}
	}
	return converted
}

func (p *pseudonymizer) checkValue(name, value string) {
	if p.err == nil && (address.ContainsIP(value) || p.containsID(value)) {
		p.err = fmt.Errorf("the attribute %q has the value %q, which contains an id or an IP address", name, value)
	}
}

func (p *pseudonymizer) convertObservationID(id measurement.ObservationID) measurement.ObservationID {
	sweep, rest, _ := strings.Cut(string(id), "-")
	batch, prober, _ := strings.Cut(rest, "-")
	return measurement.ObservationID(sweep + "-" + batch + "-" + p.Key.derivePseudonym("prober", prober))
}

// convertSnapshot must follow the last event.
func (p *pseudonymizer) convertSnapshot() (*snapshot.Snapshot, error) {
	s := *p.original
	s.Peers, s.UndecidedPairs, s.HiddenPeers, s.Quality.Reasons = make([]snapshot.Peer, len(s.Peers)), nil, nil, slices.Clone(s.Quality.Reasons)
	if len(p.order) != len(s.Peers) {
		return nil, fmt.Errorf("the events list %d peers, but the map has %d", len(p.order), len(s.Peers))
	}
	for index, peer := range p.original.Peers {
		description := p.convertDescription(gossip.PeerDescription{Region: peer.Region, Attributes: peer.Attributes})
		peer.ID, peer.AliasOf, peer.Attributes = p.Key.GetPeerPseudonym(peer.ID), p.Key.GetPeerPseudonym(peer.AliasOf), description.Attributes
		peer.Aliases = slices.Clone(peer.Aliases)
		for aliasIndex, alias := range peer.Aliases {
			peer.Aliases[aliasIndex] = p.Key.GetPeerPseudonym(alias)
		}
		s.Peers[p.order[index]] = peer
	}
	for index, reason := range s.Quality.Reasons {
		s.Quality.Reasons[index] = removePeerReferences(reason)
	}
	s.Links, s.UncertainLinks = p.convertLinks(s.Links), p.convertLinks(s.UncertainLinks)
	for _, pair := range p.original.UndecidedPairs {
		s.UndecidedPairs = append(s.UndecidedPairs, p.convertPair(pair[0], pair[1]))
	}
	slices.SortFunc(s.UndecidedPairs, func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	for _, hidden := range p.original.HiddenPeers {
		s.HiddenPeers = append(s.HiddenPeers, p.convertHiddenPeer(hidden))
	}
	slices.SortFunc(s.HiddenPeers, func(a, b snapshot.HiddenPeer) int { return cmp.Compare(a.ID, b.ID) })
	return &s, p.err
}

func (p *pseudonymizer) convertPair(a, b string) [2]string {
	a, b = p.Key.GetPeerPseudonym(a), p.Key.GetPeerPseudonym(b)
	return [2]string{min(a, b), max(a, b)}
}

func (p *pseudonymizer) convertLinks(links []snapshot.Link) []snapshot.Link {
	links = slices.Clone(links)
	for index := range links {
		link := &links[index]
		pair := p.convertPair(link.A, link.B)
		link.A, link.B, link.Evidence = pair[0], pair[1], p.convertEvidence(link.Evidence)
	}
	slices.SortFunc(links, func(x, y snapshot.Link) int { return cmp.Or(cmp.Compare(x.A, y.A), cmp.Compare(x.B, y.B)) })
	return links
}

// convertHiddenPeer derives the ID from the map too, because equal IDs in two maps are not the same peer.
func (p *pseudonymizer) convertHiddenPeer(hidden snapshot.HiddenPeer) snapshot.HiddenPeer {
	hidden.ID, hidden.Links = p.Key.derivePseudonym("hidden", fmt.Sprint(p.original.Number, " ", hidden.ID)), slices.Clone(hidden.Links)
	for index := range hidden.Links {
		link := &hidden.Links[index]
		link.Peer, link.Evidence = p.Key.GetPeerPseudonym(link.Peer), p.convertEvidence(link.Evidence)
	}
	slices.SortFunc(hidden.Links, func(a, b snapshot.HiddenLink) int { return cmp.Compare(a.Peer, b.Peer) })
	return hidden
}

func (p *pseudonymizer) convertEvidence(proofs []snapshot.Evidence) []snapshot.Evidence {
	proofs = slices.Clone(proofs)
	for index := range proofs {
		proof := &proofs[index]
		proof.ObservationID, proof.Prober = p.convertObservationID(proof.ObservationID), p.Key.derivePseudonym("prober", proof.Prober)
		proof.Source = p.Key.GetPeerPseudonym(proof.Source)
	}
	return proofs
}
