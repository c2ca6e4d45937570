package sweep

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/draft"
	"gossipmap/internal/sweep/infer"
	"gossipmap/snapshot"
)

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
	listed := state.SelectPeers(state.HasEchoed)
	undecided := state.FindUndecidedAtInstant(listed)
	var unproved [][2]measurement.PeerIndex
	for hint := range state.Hints() {
		unproved = append(unproved, hint.Normalize())
	}
	for history := range state.Histories() { // published is in the same order
		if len(published) > 0 && history == published[0].History {
			published = published[1:]
		} else if history.IsOpen() || state.HasPassNearInstant(history) || state.WasOpenAtInstant(history) && !state.IsIntermittent(history, false) {
			unproved = append(unproved, [2]measurement.PeerIndex{history.A, history.B})
		}
	}
	unproved = slices.DeleteFunc(unproved, func(ends [2]measurement.PeerIndex) bool { return undecided.Contains(ends[0], ends[1]) })
	return &draft.OpenPairs{Listed: listed, VisitPairs: func(visit func(a, b measurement.PeerIndex)) {
		for _, ends := range unproved {
			visit(ends[0], ends[1])
		}
		for a, b := range undecided.All() {
			visit(a, b)
		}
	}}
}
