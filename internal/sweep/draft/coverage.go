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
	// VisitPairs calls visit once for each pair. Each peer that has joined or left has a pair with all others, so they are not stored.
	VisitPairs func(visit func(a, b measurement.PeerIndex))
	// Listed holds the peers that are not undecided by default.
	Listed pairs.Set
	// partners holds, in ascending order, the other ends of each peer's pairs, less those that limitListedPeers need not read.
	partners [][]measurement.PeerIndex
}

// DescribeCoverage fills the statuses, the undecided pairs and the pair counts of result, whose links have the given ends. It modifies o.
func (o *OpenPairs) DescribeCoverage(result *snapshot.Snapshot, links [][2]measurement.PeerIndex) {
	o.limitListedPeers(len(result.Peers))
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
func (o *OpenPairs) limitListedPeers(peerCount int) {
	peers, totalCounts := slices.Collect(o.Listed.All()), make([]int, peerCount)
	o.VisitPairs(func(a, b measurement.PeerIndex) {
		totalCounts[a]++
		totalCounts[b]++
	})
	slices.SortStableFunc(peers, func(a, b measurement.PeerIndex) int { return totalCounts[b] - totalCounts[a] })
	laterCounts, listedCount := o.collectPartners(peers, peerCount), len(peers)
	for position, peer := range peers {
		if count := max(laterCounts[position], len(o.listPartners(peer))); count > maxListedPairCount || count > 0 && count == listedCount-1 {
			o.Listed.Remove(peer)
			listedCount--
		}
	}
}

// collectPartners fills o.partners. It returns, for each element of peers, the number of its pairs with later elements.
func (o *OpenPairs) collectPartners(peers []measurement.PeerIndex, peerCount int) (laterCounts []int) {
	positions := slices.Repeat([]int32{-1}, peerCount)
	for position, peer := range peers {
		positions[peer] = int32(position)
	}
	laterCounts, o.partners = make([]int, len(peers)), make([][]measurement.PeerIndex, peerCount)
	o.VisitPairs(func(a, b measurement.PeerIndex) {
		if earlier := min(positions[a], positions[b]); earlier >= 0 {
			laterCounts[earlier]++
		}
	})
	o.VisitPairs(func(a, b measurement.PeerIndex) {
		if earlier := min(positions[a], positions[b]); earlier >= 0 && laterCounts[earlier] <= maxListedPairCount {
			o.partners[a], o.partners[b] = append(o.partners[a], b), append(o.partners[b], a)
		}
	})
	for _, partners := range o.partners {
		slices.Sort(partners)
	}
	return laterCounts
}

// listPartners returns, in ascending order, the other ends of a listed peer's open pairs
// with listed peers.
func (o *OpenPairs) listPartners(peer measurement.PeerIndex) []measurement.PeerIndex {
	if !o.Listed.Contains(peer) {
		return nil
	}
	o.partners[peer] = slices.DeleteFunc(o.partners[peer], func(partner measurement.PeerIndex) bool { return !o.Listed.Contains(partner) })
	return o.partners[peer]
}

// CountPairs returns the number of pairs among peerCount peers.
func CountPairs(peerCount int) int64 { return int64(peerCount) * int64(peerCount-1) / 2 }
