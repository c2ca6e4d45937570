package sweep

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/sweep/draft"
	"gossipmap/internal/sweep/infer"
	"gossipmap/snapshot"
)

// peersPerTask is the number of peers whose open pairs one core lists at a time.
const peersPerTask = 256

// describeCoverage fills the statuses, the undecided pairs, the pair counts and the interval of the hidden relays of result.
func (e *Engine) describeCoverage(result *snapshot.Snapshot, published []provedLink) {
	result.Coverage.HiddenRelayBounds = e.state.BoundRelayCount(e.selectMappedPeers())
	links := make([][2]measurement.PeerIndex, len(published))
	for index, link := range published {
		links[index] = [2]measurement.PeerIndex{link.A, link.B}
	}
	findOpenPairs(&e.state, published).DescribeCoverage(result, links)
}

func findOpenPairs(state *infer.State, published []provedLink) *draft.OpenPairs {
	open := &draft.OpenPairs{Partners: make([][]measurement.PeerIndex, state.GetPeerCount()), Listed: state.SelectPeers(state.HasEchoed)}
	addUnproved := func(a, b measurement.PeerIndex) {
		open.Partners[a], open.Partners[b] = append(open.Partners[a], b), append(open.Partners[b], a)
	}
	for hint := range state.Hints() {
		addUnproved(hint.Source, hint.Sink)
	}
	for history := range state.Histories() { // published is in the same order
		if len(published) > 0 && history == published[0].History {
			published = published[1:]
		} else if history.IsOpen() || state.HasPassNearInstant(history) || state.WasOpenAtInstant(history) && !state.IsIntermittent(history, false) {
			addUnproved(history.A, history.B)
		}
	}
	parallel.ProcessRanges(len(open.Partners), peersPerTask, func(start, end int) {
		for peer := measurement.PeerIndex(start); int(peer) < end; peer++ {
			if open.Listed.Contains(peer) {
				partners := slices.AppendSeq(open.Partners[peer], state.SelectUndecidedAtInstant(peer, open.Listed).All())
				slices.Sort(partners)
				open.Partners[peer] = slices.Compact(partners)
			}
		}
	})
	return open
}
