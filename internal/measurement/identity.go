package measurement

import (
	"slices"

	"gossipmap/gossip"
)

// KnownPeer is a peer with several ids, as the latest map that had it published it.
type KnownPeer struct {
	ID string
	gossip.PeerDescription
}

// Identity is how a snapshot names and describes one roster entry.
type Identity struct {
	ID string
	gossip.PeerDescription
	// Aliases holds the other ids under which the directory lists a mapped peer.
	Aliases []string
	// AliasOf is the ID of the mapped entry if this one is an alias.
	AliasOf string
}

// ResolveIdentities returns the identity of each entry. getCalibration returns an entry's latest
// calibration, or nil if it has none.
//
// Which of a peer's entries is mapped depends on a race. So that entry takes the id of the peer
// in earlier maps, or else the first of its ids in the roster. An entry that had this id gets the
// mapped entry's instead. Aliases come only from this sweep's calibrations.
func (r *Roster) ResolveIdentities(getCalibration func(PeerIndex) *PeerCalibration) []Identity {
	resolver := identityResolver{Roster: r, getCalibration: getCalibration, identities: make([]Identity, len(r.Peers)), indexByID: map[string]PeerIndex{}}
	groups := make([][]PeerIndex, len(r.Peers))
	for index, entry := range r.Peers {
		peer := PeerIndex(index)
		resolver.identities[peer], resolver.indexByID[entry.ID] = Identity{ID: entry.ID, PeerDescription: entry.GetDescription(0)}, peer
		mapped := peer
		if tested := getCalibration(peer); tested != nil && tested.AliasOf != nil {
			mapped = *tested.AliasOf
		}
		groups[mapped] = append(groups[mapped], peer)
	}
	for index, members := range groups {
		mapped := &resolver.identities[index]
		if len(members) > 0 && r.Summary != nil && getCalibration(PeerIndex(index)) != nil { // earlier releases renamed no entry
			resolver.renamePeer(PeerIndex(index), members)
		}
		for _, member := range members {
			if id := r.Peers[member].ID; id != mapped.ID && getCalibration(member) != nil {
				mapped.Aliases = append(mapped.Aliases, id)
			}
			if int(member) != index {
				resolver.identities[member].AliasOf = mapped.ID
			}
		}
	}
	return resolver.identities
}

type identityResolver struct {
	*Roster
	getCalibration func(PeerIndex) *PeerCalibration
	identities     []Identity
	// indexByID is the inverse of the ids in identities.
	indexByID map[string]PeerIndex
}

// renamePeer gives mapped the id of its peer, whose entries are members, and merges their descriptions.
func (r *identityResolver) renamePeer(mapped PeerIndex, members []PeerIndex) {
	known := r.chooseName(members)
	holder, isListed := r.indexByID[known.ID]
	var description gossip.PeerDescription
	isMember := isListed && slices.Contains(members, holder)
	if isMember {
		description = r.Peers[holder].GetDescription(0)
	}
	for _, member := range members {
		description = description.AddDefaults(r.Peers[member].GetDescription(0))
	}
	if isListed {
		r.identities[holder], r.indexByID[r.identities[mapped].ID] = r.identities[mapped], holder
	}
	if isListed && !isMember { // a dead entry, which now has an id at which the peer answered
		r.identities[holder].AliasOf, description = known.ID, description.AddDefaults(r.Peers[holder].GetDescription(0))
	}
	r.identities[mapped], r.indexByID[known.ID] = Identity{ID: known.ID, PeerDescription: description.AddDefaults(known.PeerDescription)}, mapped
}

// chooseName skips an earlier id under which another peer has answered.
func (r *identityResolver) chooseName(members []PeerIndex) KnownPeer {
	for _, member := range members {
		known, isKnown := r.knownPeers[r.Peers[member].ID]
		if holder, isListed := r.indexByID[known.ID]; isKnown && (!isListed || r.getCalibration(holder) == nil || slices.Contains(members, holder)) {
			return known
		}
	}
	return KnownPeer{ID: r.Peers[members[0]].ID}
}
