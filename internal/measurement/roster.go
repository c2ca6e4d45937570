package measurement

import (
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
}

// IsEmpty reports whether the two readings listed the same peers.
func (c RosterChange) IsEmpty() bool { return len(c.Joined)+len(c.Left)+len(c.Returned) == 0 }

// Roster holds every peer that the directory has listed during a sweep. The
// zero value is an empty roster.
type Roster struct {
	Peers []gossip.DirectoryEntry
	// Listed reports, for each peer, whether the latest reading contains it.
	Listed []bool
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
}

// Compare returns the change that makes the roster match directory.
func (r *Roster) Compare(directory gossip.Directory, at time.Time) RosterChange {
	change := RosterChange{At: at}
	unmatched := make(map[string]bool, len(directory.Peers))
	for _, peer := range directory.Peers {
		unmatched[peer.ID] = true
	}
	for index, peer := range r.Peers {
		switch listed := unmatched[peer.ID]; {
		case listed && !r.Listed[index]:
			change.Returned = append(change.Returned, PeerIndex(index))
		case !listed && r.Listed[index]:
			change.Left = append(change.Left, PeerIndex(index))
		}
		delete(unmatched, peer.ID)
	}
	for _, peer := range directory.Peers {
		if unmatched[peer.ID] {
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
