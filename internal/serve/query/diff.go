package query

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"gossipmap/snapshot"
)

// ErrDifferentNetworks is wrapped by the error for two snapshots whose difference is not churn.
var ErrDifferentNetworks = errors.New("the snapshots are of different networks")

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

	FromQuality    snapshot.Quality    `json:"from_quality,omitzero"`
	ToQuality      snapshot.Quality    `json:"to_quality,omitzero"`
	FromWithdrawal snapshot.Withdrawal `json:"from_withdrawal,omitzero"`
	ToWithdrawal   snapshot.Withdrawal `json:"to_withdrawal,omitzero"`
	// FromAssumption and ToAssumption are results of Snapshot.GetAssumption.
	FromAssumption string `json:"from_assumption,omitempty"`
	ToAssumption   string `json:"to_assumption,omitempty"`
}

// CheckSameNetwork fails if two snapshots name different networks, or have no mapped peer in common.
func CheckSameNetwork(from, to *Index) error {
	a, b := from.Snapshot, to.Snapshot
	if nameA, nameB := a.Provenance.Network, b.Provenance.Network; nameA != nameB && nameA != "" && nameB != "" {
		return fmt.Errorf("%w: snapshot %d is of the network %q, but snapshot %d is of %q", ErrDifferentNetworks, a.Number, nameA, b.Number, nameB)
	}
	unlisted, unknown := subtractPeers(from, to)
	if count := a.CountMappedPeers(); count > 0 && len(unlisted)+len(unknown) == count && b.CountMappedPeers() > 0 {
		return fmt.Errorf("%w: snapshot %d maps none of the %d peers of snapshot %d", ErrDifferentNetworks, b.Number, count, a.Number)
	}
	return nil
}

// Compare returns the changes from one snapshot to another, or the error of CheckSameNetwork.
func Compare(from, to *Index) (Diff, error) {
	if err := CheckSameNetwork(from, to); err != nil {
		return Diff{}, err
	}
	diff := Diff{From: from.Snapshot.Number, To: to.Snapshot.Number, FromWithdrawal: from.Withdrawal, ToWithdrawal: to.Withdrawal}
	diff.FromQuality, diff.ToQuality = from.Snapshot.Quality, to.Snapshot.Quality
	diff.FromAssumption, diff.ToAssumption = from.Snapshot.GetAssumption(), to.Snapshot.GetAssumption()
	diff.Gone, diff.NotMeasured, diff.PeerLeft = subtractLinks(from, to)
	diff.New, diff.NewlyMeasured, diff.PeerJoined = subtractLinks(to, from)
	diff.CommonLinkCount = len(from.Snapshot.Links) - len(diff.Gone) - len(diff.NotMeasured) - len(diff.PeerLeft)
	diff.LeftPeers, diff.NotMeasuredPeers = subtractPeers(from, to)
	diff.JoinedPeers, diff.NewlyMeasuredPeers = subtractPeers(to, from)
	return diff, nil
}

// Match is the state of a pair. LinkIndex is valid if State is StateLinked.
type Match struct {
	State     State
	LinkIndex int32
	// HasUnreachableEnd is true for an undecided pair with an end that is listed, but did not answer.
	HasUnreachableEnd bool
	// HasUnknownEnd is true for an undecided pair with an end of StatusUnknown, whether or not that answered.
	HasUnknownEnd bool
	// CanBeAbsent is false if the snapshot would not state the pair absent even if it had no link.
	CanBeAbsent bool
}

// MatchLinks returns the state in other of each link of x.
func MatchLinks(x, other *Index) []Match {
	counterparts, matches := matchPeers(x, other), make([]Match, len(x.Snapshot.Links))
	for key, index := range x.linkIndexes {
		matches[index] = other.matchPair(counterparts[key[0]], counterparts[key[1]])
	}
	return matches
}

// MatchPeerIDs returns the state of the peers with IDs a and b, which need not be listed.
func (x *Index) MatchPeerIDs(a, b string) Match {
	indexA, hasA := x.peerIndexes[a]
	indexB, hasB := x.peerIndexes[b]
	if !hasA || !hasB {
		return Match{State: StateUnlisted}
	}
	return x.matchPair(indexA, indexB)
}

// matchPeers returns the index in other of each peer of x. Two sweeps can map a peer under different IDs.
func matchPeers(x, other *Index) []int32 {
	counterparts := make([]int32, len(x.Peers))
	for i, peer := range x.Peers {
		counterparts[i] = unlistedIndex
		for _, id := range append([]string{peer.ID}, peer.Aliases...) {
			if index, isListed := other.peerIndexes[id]; isListed {
				if counterparts[i] = index; other.Peers[index].Status != snapshot.StatusUnknown {
					break
				}
			}
		}
	}
	return counterparts
}

// WithAliasesOf returns a copy of x whose peers also have the IDs that they have in other. Applied
// along a series, it matches a peer in two snapshots that each list only one of its IDs.
func (x *Index) WithAliasesOf(other *Index) *Index {
	extended := *x
	extended.Peers, extended.peerIndexes = slices.Clone(x.Peers), maps.Clone(x.peerIndexes)
	for i, counterpart := range matchPeers(other, x) {
		known := &other.Peers[i]
		if counterpart == unlistedIndex || len(known.Aliases) == 0 {
			continue
		}
		peer := &extended.Peers[counterpart]
		for _, id := range append([]string{known.ID}, known.Aliases...) {
			if index, isListed := x.peerIndexes[id]; !isListed || index != counterpart && !x.isMapped(index) {
				peer.Aliases = append(slices.Clip(peer.Aliases), id)
			}
		}
	}
	extended.indexUnlistedAliases()
	return &extended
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
		switch peer := &x.Peers[index]; {
		case peer.Status == snapshot.StatusUnknown:
		case counterpart == unlistedIndex:
			unlisted = append(unlisted, peer.ID)
		case other.Peers[counterpart].Status == snapshot.StatusUnknown:
			unknown = append(unknown, peer.ID)
		}
	}
	return unlisted, unknown
}
