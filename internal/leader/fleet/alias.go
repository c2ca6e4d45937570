package fleet

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// aliasDialTime is how long probers dial one id of an unavailable peer that has several. The first alias is dialed before Placement.IsLost holds.
const aliasDialTime = 1500 * time.Millisecond

// aliasedPeer is a peer with further ids.
type aliasedPeer struct {
	// ids starts with the peer itself. Probers have dialed ids[dialedIndex] since dialedAt.
	ids         []measurement.PeerIndex
	dialedIndex int
	dialedAt    time.Time
}

// AddAlias closes the connections to alias, which is an id of peer, for the rest of the sweep.
func (p *Placement) AddAlias(alias, peer measurement.PeerIndex) {
	if p.aliased[peer] == nil {
		p.aliased[peer] = &aliasedPeer{ids: []measurement.PeerIndex{peer}}
	}
	p.aliased[peer].ids = append(p.aliased[peer].ids, alias)
	p.excluded, p.Roster.Listed[alias], p.hasRosterChanged = append(p.excluded, alias), false, true
}

// DialAliases makes the probers of each unavailable peer dial its ids in turn, as far as isListed holds them. It omits those in p.OptedOut.
func (p *Placement) DialAliases(isListed []bool, now time.Time) {
	for peer, a := range p.aliased {
		if p.IsAvailable(peer) || !p.Roster.Listed[peer] || !p.IsStable(now) {
			a.dialedAt = now
		}
		if now.Sub(a.dialedAt) < aliasDialTime || slices.ContainsFunc(a.ids, func(id measurement.PeerIndex) bool { return slices.Contains(p.OptedOut, id) }) {
			continue
		}
		next := (a.dialedIndex + 1) % len(a.ids)
		for next != 0 && !isListed[a.ids[next]] {
			next = (next + 1) % len(a.ids)
		}
		if next != a.dialedIndex {
			a.dialedIndex, a.dialedAt = next, now
			p.readdressed.Set(uint(peer))
		}
	}
}

// getDialedEntry returns the entry under which probers dial peer. control.Heartbeat.AddressIndexes refers to the peer's
// own entry, so that of an alias has only one address.
func (p *Placement) getDialedEntry(peer measurement.PeerIndex) gossip.DirectoryEntry {
	if a := p.aliased[peer]; a != nil && a.dialedIndex > 0 {
		return p.Roster.Peers[a.ids[a.dialedIndex]].SelectAddress(0)
	}
	return p.Roster.Peers[peer]
}
