package sweep

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// maxListedPairCount is the number of undecided pairs that a snapshot lists for one
// peer. A peer with more is undecided by default.
const maxListedPairCount = 128

// peersPerTask is the number of peers whose open pairs one core lists at a time.
const peersPerTask = 256

// openPairs holds the pairs that a snapshot calls neither linked nor absent.
type openPairs struct {
	// partners holds, in ascending order, the other ends of each peer's open pairs with peers that have echoed.
	partners [][]measurement.PeerIndex
	// listed holds the peers that are not undecided by default.
	listed pairs.Set
}

// describeCoverage fills the statuses, the undecided pairs, the pair counts and the interval of the hidden relays of result.
func (e *Engine) describeCoverage(result *snapshot.Snapshot, published []provedLink) {
	result.Coverage.HiddenRelayBounds = e.state.BoundRelayCount(e.selectMappedPeers())
	open := findOpenPairs(&e.state, published)
	open.limitListedPeers()
	isLinked := pairs.NewSet(len(result.Peers))
	absentCount := countPairs(open.listed.Count())
	for _, link := range published {
		isLinked.Add(link.A)
		isLinked.Add(link.B)
		if open.listed.Contains(link.A) && open.listed.Contains(link.B) {
			absentCount--
		}
	}
	entries := result.Peers
	result.UndecidedPairs = [][2]string{}
	for peer := range measurement.PeerIndex(len(entries)) {
		status, partners := snapshot.StatusPartial, open.listPartners(peer)
		switch {
		case !open.listed.Contains(peer) && !isLinked.Contains(peer):
			status = snapshot.StatusUnknown
		case open.listed.Contains(peer) && len(partners) == 0:
			status = snapshot.StatusMeasured
		}
		entries[peer].Status, entries[peer].UndecidedByDefault = status, !open.listed.Contains(peer)
		for _, partner := range partners {
			if partner > peer {
				result.UndecidedPairs = append(result.UndecidedPairs, [2]string{entries[peer].ID, entries[partner].ID})
			}
		}
	}
	result.Coverage.AbsentPairCount = absentCount - int64(len(result.UndecidedPairs))
	result.Coverage.UndecidedPairCount = countPairs(len(entries)) - result.Coverage.AbsentPairCount - int64(len(published))
}

func findOpenPairs(state *infer.State, published []provedLink) *openPairs {
	open := &openPairs{partners: make([][]measurement.PeerIndex, state.GetPeerCount()), listed: state.SelectPeers(state.HasEchoed)}
	for hint := range state.Hints() {
		open.addUnproved(hint.Source, hint.Sink)
	}
	for history := range state.Histories() { // published is in the same order
		if len(published) > 0 && history == published[0].History {
			published = published[1:]
		} else if history.IsOpen() || state.HasPassNearInstant(history) || state.WasOpenAtInstant(history) && !state.IsIntermittent(history, false) {
			open.addUnproved(history.A, history.B)
		}
	}
	parallel.ProcessRanges(len(open.partners), peersPerTask, func(start, end int) {
		for peer := measurement.PeerIndex(start); int(peer) < end; peer++ {
			if open.listed.Contains(peer) {
				partners := slices.AppendSeq(open.partners[peer], state.SelectUndecidedAtInstant(peer, open.listed).All())
				slices.Sort(partners)
				open.partners[peer] = slices.Compact(partners)
			}
		}
	})
	return open
}

func (o *openPairs) addUnproved(a, b measurement.PeerIndex) {
	o.partners[a], o.partners[b] = append(o.partners[a], b), append(o.partners[b], a)
}

// limitListedPeers removes from listed each peer with too many open pairs, or with no
// decided one. The peers with the most go first, which lowers the others' counts.
func (o *openPairs) limitListedPeers() {
	peers := slices.Collect(o.listed.All())
	slices.SortStableFunc(peers, func(a, b measurement.PeerIndex) int { return len(o.partners[b]) - len(o.partners[a]) })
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
	o.partners[peer] = slices.DeleteFunc(o.partners[peer], func(partner measurement.PeerIndex) bool { return !o.listed.Contains(partner) })
	return o.partners[peer]
}

func countPairs(peerCount int) int64 { return int64(peerCount) * int64(peerCount-1) / 2 }
