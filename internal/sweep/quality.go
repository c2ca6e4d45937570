package sweep

import (
	"fmt"

	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// The limits of a map with the grade good. docs/method.md lists them.
const (
	// maxUnknownPeerShare is a share of the listed peers that have answered a prober.
	maxUnknownPeerShare = 0.1
	// maxUnprovedLinkShare is a share of the candidate links between listed peers.
	maxUnprovedLinkShare = 0.05
	// minPreviousPeerShare is a share of the peers that the previous map has mapped.
	minPreviousPeerShare = 0.75
)

// gradeSnapshot returns the quality of result, whose links are those of proved.
func (e *Engine) gradeSnapshot(result *snapshot.Snapshot, proved *provedMap) snapshot.Quality {
	quality := snapshot.Quality{Grade: snapshot.GradeGood, Reasons: []string{}}
	addReason := func(format string, arguments ...any) {
		quality.Grade, quality.Reasons = snapshot.GradeDegraded, append(quality.Reasons, fmt.Sprintf(format, arguments...))
	}
	peerCount := e.countPeers(e.isListedPeer)
	unknownCount := e.countPeers(func(peer measurement.PeerIndex) bool {
		return e.isListedPeer(peer) && result.Peers[peer].UndecidedByDefault
	})
	if float64(unknownCount) > maxUnknownPeerShare*float64(peerCount) {
		addReason("%d of the %d listed peers that answered are unknown or undecided by default", unknownCount, peerCount)
	}
	if count := proved.candidateCount - len(result.Links); float64(count) > maxUnprovedLinkShare*float64(proved.candidateCount) {
		addReason("%d of the %d candidate links are undecided", count, proved.candidateCount)
	}
	if count := result.CountMappedPeers(); float64(count) < minPreviousPeerShare*float64(e.previousPeerCount) {
		addReason("the directory gave %d mapped peers, against %d in the previous map", count, e.previousPeerCount)
	}
	for _, reason := range proved.delayReasons {
		addReason("%s", reason)
	}
	if count := len(e.receipts.ListFailedPeers()); count > 0 {
		addReason("%d peers failed the receipt test, so their links are undecided", count)
	}
	if e.isExclusionDoubtful(proved) {
		addReason("pairs that had failed passed again in exclusive batches: peers redial, or a hidden relay keeps channels longer than measured")
	}
	if e.isDefenseWaived() {
		addReason("the defense against hidden relays was waived, so a path through one can appear as a link")
	}
	return quality
}
