package draft

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// maxListedPairCount is the number of undecided pairs that a snapshot lists for one
// peer. A peer with more is undecided by default.
const maxListedPairCount = 128

// OpenPairs holds the pairs that a snapshot calls neither linked nor absent.
type OpenPairs struct {
	// Partners holds, in ascending order, the other ends of each peer's open pairs with the peers of Listed.
	Partners [][]measurement.PeerIndex
	// Listed holds the peers that are not undecided by default.
	Listed pairs.Set
}

// DescribeCoverage fills the statuses, the undecided pairs and the pair counts of result, whose links have the given ends. It modifies o.
func (o *OpenPairs) DescribeCoverage(result *snapshot.Snapshot, links [][2]measurement.PeerIndex) {
	o.limitListedPeers()
	isLinked := pairs.NewSet(len(result.Peers))
	absentCount := CountPairs(o.Listed.Count())
	for _, link := range links {
		isLinked.Add(link[0])
		isLinked.Add(link[1])
		if o.Listed.Contains(link[0]) && o.Listed.Contains(link[1]) {
			absentCount--
		}
	}
	entries := result.Peers
	result.UndecidedPairs = [][2]string{}
	for peer := range measurement.PeerIndex(len(entries)) {
		status, partners := snapshot.StatusPartial, o.listPartners(peer)
		switch {
		case !o.Listed.Contains(peer) && !isLinked.Contains(peer):
			status = snapshot.StatusUnknown
		case o.Listed.Contains(peer) && len(partners) == 0:
			status = snapshot.StatusMeasured
		}
		entries[peer].Status, entries[peer].UndecidedByDefault = status, !o.Listed.Contains(peer)
		for _, partner := range partners {
			if partner > peer {
				result.UndecidedPairs = append(result.UndecidedPairs, [2]string{entries[peer].ID, entries[partner].ID})
			}
		}
	}
	result.Coverage.AbsentPairCount = absentCount - int64(len(result.UndecidedPairs))
	result.Coverage.UndecidedPairCount = CountPairs(len(entries)) - result.Coverage.AbsentPairCount - int64(len(links))
}

// limitListedPeers removes from Listed each peer with too many open pairs, or with no
// decided one. The peers with the most go first, which lowers the others' counts.
func (o *OpenPairs) limitListedPeers() {
	peers := slices.Collect(o.Listed.All())
	slices.SortStableFunc(peers, func(a, b measurement.PeerIndex) int { return len(o.Partners[b]) - len(o.Partners[a]) })
	listedCount := len(peers)
	for _, peer := range peers {
		if count := len(o.listPartners(peer)); count > maxListedPairCount || count > 0 && count == listedCount-1 {
			o.Listed.Remove(peer)
			listedCount--
		}
	}
}

// listPartners returns, in ascending order, the other ends of a listed peer's open pairs
// with listed peers.
func (o *OpenPairs) listPartners(peer measurement.PeerIndex) []measurement.PeerIndex {
	if !o.Listed.Contains(peer) {
		return nil
	}
	o.Partners[peer] = slices.DeleteFunc(o.Partners[peer], func(partner measurement.PeerIndex) bool { return !o.Listed.Contains(partner) })
	return o.Partners[peer]
}

// CountPairs returns the number of pairs among peerCount peers.
func CountPairs(peerCount int) int64 { return int64(peerCount) * int64(peerCount-1) / 2 }
