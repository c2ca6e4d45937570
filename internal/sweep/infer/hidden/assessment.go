// Package hidden keeps links that run through unobserved relays out of the map. It
// detects such relays, decides which further tests each link needs, and estimates how
// many false links pass them all. docs/hidden-relays.md describes the method.
package hidden

import (
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
)

const (
	// Without exclusive channels, and while no relay is detected, precautionPassCount is
	// required of a link that was once shown absent or has an end in an intermittent pair.
	precautionPassCount = 6
	// firstPassCount is the part of the required passes that precedes the instant.
	firstPassCount = 4
	// maxLocalPassCount is the highest local requirement. A link that needs more is suspect.
	maxLocalPassCount = 49
	// smallNetworkLinkCount is the size below which about ten links change in a sweep.
	smallNetworkLinkCount = 10000
	// Churn does not explain the failed pairs of a peer if they are at least
	// minFailedPairCount, and more than one for every failedPairDegreeRatio of its links.
	minFailedPairCount    = 3
	failedPairDegreeRatio = 8
)

// Assessment is what one state of a sweep shows about hidden relays. It is valid until
// the next event is applied.
type Assessment struct {
	state *infer.State
	graph *intermittenceGraph
	// failedPairCounts holds, for each peer, the number of its pairs with an unexplained open run.
	failedPairCounts []int
	isDetected       bool
	tail             tail
	// basePassCount is required of every link, in addition to its local requirement.
	basePassCount int
}

// Assess evaluates state.
func Assess(state *infer.State) *Assessment {
	a := &Assessment{state: state, failedPairCounts: make([]int, state.GetPeerCount())}
	var failedPairs []*infer.History
	for history := range state.Histories() {
		if history.GetLongestFailedRun() == 0 {
			continue
		}
		if failedPairs = append(failedPairs, history); state.HasUnexplainedOpenRun(history) {
			a.failedPairCounts[history.A]++
			a.failedPairCounts[history.B]++
		}
	}
	a.graph = newIntermittenceGraph(state, failedPairs, true)
	// Later events can explain the evidence, but must not end an exclusive first phase early.
	a.isDetected = state.HasExclusiveFirstPhase() || a.graph.hasCluster() || IsChurnRare(state) && len(a.graph.edges) > 0 ||
		state.SelectPeers(state.WasUnreachable).Count() > 0 || state.SelectPeers(a.hasManyFailedPairs).Count() > 0
	if !a.isDetected {
		return a
	}
	a.graph = newIntermittenceGraph(state, failedPairs, false)
	if a.IsRepeating() {
		a.tail = fitTail(a.graph.listMargins())
		a.basePassCount = a.tail.chooseBasePassCount()
	}
	return a
}

func (a *Assessment) hasManyFailedPairs(peer measurement.PeerIndex) bool {
	count := a.failedPairCounts[peer]
	return count >= minFailedPairCount && count*failedPairDegreeRatio > len(a.state.GetTable().GetNeighbors(peer))
}

// isFlagged reports whether peer is probably adjacent to a hidden relay.
func (a *Assessment) isFlagged(peer measurement.PeerIndex) bool {
	return a.graph.hasPartner(peer) || a.hasManyFailedPairs(peer)
}

// IsChurnRare reports whether the network is so small that hardly any link opens or
// closes during a sweep. A single irregular pair is then significant.
func IsChurnRare(state *infer.State) bool {
	return state.GetTable().GetCandidateCount() < smallNetworkLinkCount
}

// IsDetected reports whether the sweep has evidence of a hidden relay.
func (a *Assessment) IsDetected() bool { return a.isDetected }

// IsRepeating reports whether only repetition can tell links from paths through relays.
func (a *Assessment) IsRepeating() bool { return a.isDetected && !a.state.RequiresExclusiveProof }

// GetRequiredPassCount returns the number of passes that the link needs in addition to
// being proved. Its proofs count among them.
func (a *Assessment) GetRequiredPassCount(link *infer.History) int {
	switch {
	case a.IsRepeating():
		return a.basePassCount + a.graph.getLocalPassCount(link, 0)
	case !a.state.RequiresExclusiveProof && (a.isFlagged(link.A) || a.isFlagged(link.B) || link.IsReopened()):
		return precautionPassCount
	default:
		return 0
	}
}

// GetRequiredFirstStatus returns the status that each link needs before the instant. If
// it is too low, a relay could supply the first proof of a link that opens later.
func (a *Assessment) GetRequiredFirstStatus() infer.ProofStatus {
	if a.isDetected && a.state.RequiresExclusiveProof {
		return infer.ProvedExclusively
	}
	return infer.ProvedOnce
}

// CountMissingFirstPasses returns the further passes that link needs before the instant.
// They replace an exclusive first proof.
func (a *Assessment) CountMissingFirstPasses(link *infer.History) int {
	if !a.IsRepeating() || link.GetPassCount() >= firstPassCount || a.IsSuspect(link) {
		return 0
	}
	return firstPassCount - link.GetPassCount()
}

// IsSuspect reports whether the link stays undecided however often it passes.
func (a *Assessment) IsSuspect(link *infer.History) bool {
	if a.IsRepeating() {
		return link.IsReopened() || a.graph.getLocalPassCount(link, 0) > maxLocalPassCount || a.graph.hasSharedRelay(link)
	}
	return a.state.HasExclusiveFirstPhase() && a.state.HasInstant() && !a.state.HasExclusiveFirstProof(link)
}

// CountFollowUps returns the number of further probes of a refuted pair that would tell
// a closed link, which never passes again, from a path through a hidden relay.
func (a *Assessment) CountFollowUps(refuted *infer.History) int {
	if a.isDetected && a.state.RequiresExclusiveProof || a.state.IsIntermittent(refuted, !a.isDetected) {
		return 0
	}
	return max(0, infer.ClosedAbsenceCount-refuted.AbsenceCount)
}
