package query

import "gossipmap/snapshot"

// unlistedIndex is the index of a peer that a snapshot does not list.
const unlistedIndex = -1

// Diff is the difference between two snapshots.
type Diff struct {
	From            uint64 `json:"from"`
	To              uint64 `json:"to"`
	CommonLinkCount int    `json:"common_link_count"`

	// Gone links are linked in From and absent in To.
	Gone [][2]string `json:"gone"`
	// NotMeasured links are linked in From and undecided in To.
	NotMeasured [][2]string `json:"not_measured"`
	// PeerLeft links are linked in From, and To does not list one end. An
	// unlisted peer can be unreachable and still have its links.
	PeerLeft [][2]string `json:"peer_left"`

	// New links are absent in From and linked in To.
	New [][2]string `json:"new"`
	// NewlyMeasured links are undecided in From and linked in To.
	NewlyMeasured [][2]string `json:"newly_measured"`
	// PeerJoined links are linked in To, and From does not list one end.
	PeerJoined [][2]string `json:"peer_joined"`

	// LeftPeers and NotMeasuredPeers are mapped in From, and unlisted or unknown in To.
	LeftPeers        []string `json:"left_peers"`
	NotMeasuredPeers []string `json:"not_measured_peers"`
	// JoinedPeers and NewlyMeasuredPeers are mapped in To, and unlisted or unknown in From.
	JoinedPeers        []string `json:"joined_peers"`
	NewlyMeasuredPeers []string `json:"newly_measured_peers"`

	FromWithdrawal snapshot.Withdrawal `json:"from_withdrawal,omitzero"`
	ToWithdrawal   snapshot.Withdrawal `json:"to_withdrawal,omitzero"`
}

// Compare returns the changes from one snapshot to another.
func Compare(from, to *Index) Diff {
	diff := Diff{From: from.Snapshot.Number, To: to.Snapshot.Number, FromWithdrawal: from.Withdrawal, ToWithdrawal: to.Withdrawal}
	diff.Gone, diff.NotMeasured, diff.PeerLeft = subtractLinks(from, to)
	diff.New, diff.NewlyMeasured, diff.PeerJoined = subtractLinks(to, from)
	diff.CommonLinkCount = len(from.Snapshot.Links) - len(diff.Gone) - len(diff.NotMeasured) - len(diff.PeerLeft)
	diff.LeftPeers, diff.NotMeasuredPeers = subtractPeers(from, to)
	diff.JoinedPeers, diff.NewlyMeasuredPeers = subtractPeers(to, from)
	return diff
}

// Match is the state of a pair. LinkIndex is valid if State is StateLinked.
type Match struct {
	State     State
	LinkIndex int32
}

// MatchLinks returns the state in other of each link of x.
func MatchLinks(x, other *Index) []Match {
	counterparts, matches := matchPeers(x, other), make([]Match, len(x.Snapshot.Links))
	for key, index := range x.linkIndexes {
		matches[index] = other.matchPair(counterparts[key[0]], counterparts[key[1]])
	}
	return matches
}

// matchPeers returns the index in other of each peer of x. Two sweeps can map a peer under different IDs.
func matchPeers(x, other *Index) []int32 {
	counterparts := make([]int32, len(x.Snapshot.Peers))
	for i, peer := range x.Snapshot.Peers {
		counterparts[i] = unlistedIndex
		for _, id := range append([]string{peer.ID}, peer.Aliases...) {
			if index, isListed := other.peerIndexes[id]; isListed {
				if counterparts[i] = index; other.Snapshot.Peers[index].Status != snapshot.StatusUnknown {
					break
				}
			}
		}
	}
	return counterparts
}

// subtractLinks groups the links of x that other lacks by their state in other.
func subtractLinks(x, other *Index) (absent, undecided, unlisted [][2]string) {
	groups := map[State][][2]string{StateAbsent: {}, StateUndecided: {}, StateUnlisted: {}}
	for index, match := range MatchLinks(x, other) {
		if link := &x.Snapshot.Links[index]; match.State != StateLinked {
			groups[match.State] = append(groups[match.State], [2]string{link.A, link.B})
		}
	}
	return groups[StateAbsent], groups[StateUndecided], groups[StateUnlisted]
}

// subtractPeers groups the peers that only x has mapped by their state in other.
func subtractPeers(x, other *Index) (unlisted, unknown []string) {
	unlisted, unknown = []string{}, []string{}
	for index, counterpart := range matchPeers(x, other) {
		switch peer := &x.Snapshot.Peers[index]; {
		case peer.Status == snapshot.StatusUnknown:
		case counterpart == unlistedIndex:
			unlisted = append(unlisted, peer.ID)
		case other.Snapshot.Peers[counterpart].Status == snapshot.StatusUnknown:
			unknown = append(unknown, peer.ID)
		}
	}
	return unlisted, unknown
}
