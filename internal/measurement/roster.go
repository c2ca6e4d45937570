package measurement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"gossipmap/gossip"
)

// PeerIndex is a position in the roster of one sweep.
type PeerIndex int32

// RosterChange is the difference between two readings of the directory.
type RosterChange struct {
	// At is the cluster time of the later reading.
	At time.Time
	// Joined peers take the next indexes, in order.
	Joined []gossip.DirectoryEntry
	// Left peers are no longer listed. They keep their indexes.
	Left []PeerIndex
	// Returned peers are listed again after they left.
	Returned []PeerIndex
	// Readdressed holds the entries of the peers whose addresses have changed. Only their addresses
	// and AlternateDescriptions apply.
	Readdressed map[PeerIndex]gossip.DirectoryEntry `cbor:",omitempty" json:",omitempty"`
	// Descriptions replaces the region and attributes of peers that answered at another address.
	Descriptions map[PeerIndex]gossip.PeerDescription `cbor:",omitempty" json:",omitempty"`
	// KnownPeers maps the ids in Joined that have had an alias to their peers in earlier maps.
	KnownPeers map[string]KnownPeer `cbor:",omitempty" json:",omitempty"`
	// Summary is set in the first change of a sweep, and whenever it differs. Sweeps of earlier
	// releases have none.
	Summary *DirectorySummary `cbor:",omitempty" json:",omitempty"`
}

// DirectorySummary holds the figures by which the completeness of a directory is graded.
type DirectorySummary struct {
	SkippedCount, OptOutCount int
	// BaselinePeerCount is the number of mapped peers in the latest map that was not degraded for missing peers, or 0.
	BaselinePeerCount int
	// HasOptOuts is true if the opt-out list has an entry, even one that matches no listed peer.
	HasOptOuts bool `cbor:",omitempty" json:",omitempty"`
}

// IsEmpty reports whether c changes nothing.
func (c RosterChange) IsEmpty() bool {
	return len(c.Joined)+len(c.Left)+len(c.Returned)+len(c.Readdressed)+len(c.Descriptions) == 0 && c.Summary == nil
}

// Roster holds every peer that the directory has listed during a sweep. The
// zero value is an empty roster.
type Roster struct {
	Peers []gossip.DirectoryEntry
	// Listed reports, for each peer, whether the latest reading contains it.
	Listed []bool
	// Summary is the latest RosterChange.Summary.
	Summary    *DirectorySummary
	knownPeers map[string]KnownPeer
}

// Apply updates the roster with change.
func (r *Roster) Apply(change RosterChange) {
	for _, peer := range change.Joined {
		r.Peers = append(r.Peers, peer)
		r.Listed = append(r.Listed, true)
	}
	for _, index := range change.Left {
		r.Listed[index] = false
	}
	for _, index := range change.Returned {
		r.Listed[index] = true
	}
	for index, entry := range change.Readdressed {
		if index >= 0 && int(index) < len(r.Peers) {
			peer := &r.Peers[index]
			peer.Address, peer.AlternateAddresses, peer.AlternateDescriptions = entry.Address, entry.AlternateAddresses, entry.AlternateDescriptions
		}
	}
	for index, description := range change.Descriptions {
		if index >= 0 && int(index) < len(r.Peers) {
			r.Peers[index].Region, r.Peers[index].Attributes = description.Region, description.Attributes
		}
	}
	if len(change.KnownPeers) > 0 && r.knownPeers == nil {
		r.knownPeers = map[string]KnownPeer{}
	}
	maps.Copy(r.knownPeers, change.KnownPeers)
	r.Summary = cmp.Or(change.Summary, r.Summary)
}

// Compare returns the change that makes the roster match directory.
func (r *Roster) Compare(directory gossip.Directory, at time.Time) RosterChange {
	change := RosterChange{At: at}
	unmatched := make(map[string]*gossip.DirectoryEntry, len(directory.Peers))
	for index, peer := range slices.Backward(directory.Peers) { // the first entry of an id applies
		unmatched[peer.ID] = &directory.Peers[index]
	}
	for index, peer := range r.Peers {
		entry, listed := unmatched[peer.ID]
		if listed && !peer.HasSameAddresses(*entry) {
			if change.Readdressed == nil {
				change.Readdressed = map[PeerIndex]gossip.DirectoryEntry{}
			}
			change.Readdressed[PeerIndex(index)] = *entry
		}
		switch {
		case listed && !r.Listed[index]:
			change.Returned = append(change.Returned, PeerIndex(index))
		case !listed && r.Listed[index]:
			change.Left = append(change.Left, PeerIndex(index))
		}
		delete(unmatched, peer.ID)
	}
	for _, peer := range directory.Peers {
		if unmatched[peer.ID] != nil {
			change.Joined = append(change.Joined, peer)
			delete(unmatched, peer.ID)
		}
	}
	return change
}

// CountListed returns the number of peers in the latest reading.
func (r *Roster) CountListed() int {
	count := 0
	for _, listed := range r.Listed {
		if listed {
			count++
		}
	}
	return count
}
