package sweep

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// maxListedPairCount is the number of undecided pairs that a snapshot lists for one
// peer. A peer with more is undecided by default.
const maxListedPairCount = 128

// openPairs holds the pairs that a snapshot calls neither linked nor absent.
type openPairs struct {
	table *pairs.Table
	// unproved holds, for each peer, the open pairs that the table does not call undecided.
	unproved [][]measurement.PeerIndex
	// listed holds the peers that are not undecided by default.
	listed pairs.Set
}

// describeCoverage fills the peers, the undecided pairs and the pair counts of result.
func describeCoverage(result *snapshot.Snapshot, state *infer.State, published []*infer.History) {
	open := findOpenPairs(state, published)
	open.limitListedPeers()
	isLinked := pairs.NewSet(state.GetPeerCount())
	absentCount := countPairs(open.listed.Count())
	for _, link := range published {
		isLinked.Add(link.A)
		isLinked.Add(link.B)
		if open.listed.Contains(link.A) && open.listed.Contains(link.B) {
			absentCount--
		}
	}
	entries := state.GetRoster().Peers
	result.UndecidedPairs = [][2]string{}
	for peer := range measurement.PeerIndex(len(entries)) {
		status, partners := snapshot.StatusPartial, open.listPartners(peer)
		switch {
		case !open.listed.Contains(peer) && !isLinked.Contains(peer):
			status = snapshot.StatusUnknown
		case open.listed.Contains(peer) && len(partners) == 0:
			status = snapshot.StatusMeasured
		}
		result.Peers = append(result.Peers, snapshot.Peer{
			ID: entries[peer].ID, Region: entries[peer].Region, Status: status, UndecidedByDefault: !open.listed.Contains(peer),
		})
		for _, partner := range partners {
			if partner > peer {
				result.UndecidedPairs = append(result.UndecidedPairs, [2]string{entries[peer].ID, entries[partner].ID})
			}
		}
	}
	result.Coverage.AbsentPairCount = absentCount - int64(len(result.UndecidedPairs))
	result.Coverage.UndecidedPairCount = countPairs(len(entries)) - result.Coverage.AbsentPairCount - int64(len(published))
}

func findOpenPairs(state *infer.State, published []*infer.History) *openPairs {
	open := &openPairs{
		table:    state.GetTable(),
		unproved: make([][]measurement.PeerIndex, state.GetPeerCount()),
		listed:   state.SelectPeers(state.HasEchoed),
	}
	for hint := range state.Hints() {
		open.addUnproved(hint.Source, hint.Sink)
	}
	for history := range state.Histories() { // published is in the same order
		if len(published) > 0 && history == published[0] {
			published = published[1:]
		} else if history.IsOpen() || state.WasOpenAtInstant(history) && !state.IsIntermittent(history, false) {
			open.addUnproved(history.A, history.B)
		}
	}
	return open
}

func (o *openPairs) addUnproved(a, b measurement.PeerIndex) {
	o.unproved[a], o.unproved[b] = append(o.unproved[a], b), append(o.unproved[b], a)
}

// limitListedPeers removes from listed each peer with too many open pairs, or with no
// decided one. The peers with the most go first, which lowers the others' counts.
func (o *openPairs) limitListedPeers() {
	peers := slices.Collect(o.listed.All())
	countOpen := func(peer measurement.PeerIndex) int { return o.table.GetUndecidedCount(peer) + len(o.unproved[peer]) }
	slices.SortStableFunc(peers, func(a, b measurement.PeerIndex) int { return countOpen(b) - countOpen(a) })
	listedCount := len(peers)
	for _, peer := range peers {
		if count := len(o.listPartners(peer)); count > maxListedPairCount || count > 0 && count == listedCount-1 {
			o.listed.Remove(peer)
			listedCount--
		}
	}
}

// listPartners returns, in ascending order, the other ends of a listed peer's open pairs
// with listed peers.
func (o *openPairs) listPartners(peer measurement.PeerIndex) []measurement.PeerIndex {
	if !o.listed.Contains(peer) {
		return nil
	}
	partners := slices.Collect(o.table.GetUndecided(peer).Common(o.listed))
	for _, partner := range o.unproved[peer] {
		if o.listed.Contains(partner) {
			partners = append(partners, partner)
		}
	}
	slices.Sort(partners)
	return partners
}

func countPairs(peerCount int) int64 { return int64(peerCount) * int64(peerCount-1) / 2 }
