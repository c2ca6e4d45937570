package query

import (
	"gossipmap/snapshot"
)

// Undecided describes the undecided pairs of mapped peers. Unlike snapshot.Coverage, it
// leaves out the pairs of unknown entries and aliases.
type Undecided struct {
	Snapshot  uint64 `json:"snapshot"`
	PairCount int64  `json:"pair_count"`
	// DefaultPeers are the mapped peers whose unlinked pairs are all undecided. Pairs lists the other pairs.
	DefaultPeers []string    `json:"default_peers"`
	Pairs        [][2]string `json:"pairs"`
	// UncertainLinks are the pairs, of either kind, that are in Snapshot.UncertainLinks.
	UncertainLinks [][2]string         `json:"uncertain_links"`
	Withdrawal     snapshot.Withdrawal `json:"withdrawal,omitzero"`
	Assumption     string              `json:"assumption,omitempty"`
}

func (x *Index) isMapped(index int32) bool { return x.Peers[index].Status != snapshot.StatusUnknown }

// ListUndecided returns the undecided pairs of mapped peers.
func (x *Index) ListUndecided() Undecided {
	result := Undecided{
		Snapshot: x.Snapshot.Number, DefaultPeers: []string{}, Pairs: [][2]string{}, UncertainLinks: [][2]string{}, Withdrawal: x.Withdrawal,
		Assumption: x.Snapshot.GetAssumption(),
	}
	partnerCount, defaultPeerLinks := int64(x.Snapshot.CountMappedPeers()), map[int32]bool{}
	for index := range int32(len(x.Peers)) {
		if x.isMapped(index) && x.isUndecidedByDefault(index) {
			partnerCount--
			result.PairCount, result.DefaultPeers = result.PairCount+partnerCount, append(result.DefaultPeers, x.Peers[index].ID)
			for _, link := range x.incidentLinks[index] {
				defaultPeerLinks[link] = true
			}
		}
	}
	for _, pair := range x.Snapshot.UndecidedPairs {
		if !x.isUndecidedByDefault(x.peerIndexes[pair[0]]) && !x.isUndecidedByDefault(x.peerIndexes[pair[1]]) {
			result.Pairs = append(result.Pairs, pair)
		}
	}
	for _, link := range x.Snapshot.UncertainLinks {
		result.UncertainLinks = append(result.UncertainLinks, [2]string{link.A, link.B})
	}
	result.PairCount += int64(len(result.Pairs) - len(defaultPeerLinks))
	return result
}
