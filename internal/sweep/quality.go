package sweep

import (
	"fmt"
	"slices"
	"time"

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
	// The median half-width of the delay bounds is at most maxHalfWidthFactor times the
	// mean jitter or minDelayError, whichever is more.
	maxHalfWidthFactor = 3
	minDelayError      = 2 * time.Millisecond
)

// countListedPeers returns the number of peers that result, which may be nil, has mapped.
func countListedPeers(result *snapshot.Snapshot) (count int) {
	if result == nil {
		return 0
	}
	for index := range result.Peers {
		if result.Peers[index].Status != snapshot.StatusUnknown {
			count++
		}
	}
	return count
}

// gradeSnapshot returns the quality of result, whose links were chosen from candidateCount candidates.
func (e *Engine) gradeSnapshot(result *snapshot.Snapshot, candidateCount int) snapshot.Quality {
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
	if count := candidateCount - len(result.Links); float64(count) > maxUnprovedLinkShare*float64(candidateCount) {
		addReason("%d of the %d candidate links are undecided", count, candidateCount)
	}
	if count := countListedPeers(result); float64(count) < minPreviousPeerShare*float64(e.previousPeerCount) {
		addReason("the directory gave %d mapped peers, against %d in the previous map", count, e.previousPeerCount)
	}
	limitMs := maxHalfWidthFactor * convertToMilliseconds(max(minDelayError, e.state.GetJitter()))
	if halfWidthMs := computeMedianHalfWidth(result.Links); halfWidthMs > limitMs {
		addReason("the median half-width of the delay bounds is %.1f ms, which exceeds %.1f ms", halfWidthMs, limitMs)
	}
	if e.isDefenseWaived() {
		addReason("the defense against hidden relays was waived, so a path through one can appear as a link")
	}
	return quality
}

func computeMedianHalfWidth(links []snapshot.Link) float64 {
	if len(links) == 0 {
		return 0
	}
	halfWidths := make([]float64, len(links))
	for index := range links {
		halfWidths[index] = (links[index].Delay.Upper - links[index].Delay.Lower) / 2
	}
	slices.Sort(halfWidths)
	return halfWidths[len(links)/2]
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
