package sweep

import (
	"cmp"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// The limits of a map with the grade good. docs/method.md lists them.
const (
	// maxUnknownPeerShare is a share of the listed peers that have answered a prober.
	maxUnknownPeerShare = 0.1
	// maxUnprovedLinkShare is a share of the candidate and unprobed links between listed peers. It is at least one link.
	maxUnprovedLinkShare = 0.005
	// minBaselinePeerShare is a share of measurement.DirectorySummary.BaselinePeerCount.
	minBaselinePeerShare = 0.75
	// maxSkippedEntryShare is a share of the directory's entries.
	maxSkippedEntryShare = 0.1
)

// The results that each kind of weakness affects.
var (
	missingPeers    = []snapshot.ResultKind{snapshot.ResultConnectivity, snapshot.ResultChurn}
	missingLinks    = []snapshot.ResultKind{snapshot.ResultConnectivity}
	falseLinks      = []snapshot.ResultKind{snapshot.ResultLinks}
	impreciseDelays = []snapshot.ResultKind{snapshot.ResultDelays}
)

// gradeDirectory also records in result what the directory's reader has left out.
func (e *Engine) gradeDirectory(result *snapshot.Snapshot, quality *snapshot.Quality) {
	roster := e.state.GetRoster()
	summary := cmp.Or(roster.Summary, new(measurement.DirectorySummary))
	result.Coverage.SkippedEntryCount, result.Coverage.OptOutCount = summary.SkippedCount, summary.OptOutCount
	if entryCount := summary.SkippedCount + roster.CountListed(); float64(summary.SkippedCount) > maxSkippedEntryShare*float64(entryCount) {
		quality.AddReason(missingPeers, "%d of the %d directory entries are invalid and were skipped", summary.SkippedCount, entryCount)
	}
	if count, baseline := result.CountMappedPeers(), summary.BaselinePeerCount; float64(count) < minBaselinePeerShare*float64(baseline) {
		quality.AddReason(missingPeers, "the directory gave %d mapped peers, against %d in the previous map with a complete directory", count, baseline)
	}
}

// selectGradedPeers returns the peers that are listed under any of their ids, or have left since the instant, which the map describes.
func (e *Engine) selectGradedPeers() pairs.Set {
	graded := e.state.SelectPeers(func(peer measurement.PeerIndex) bool {
		return e.state.IsPeer(peer) && !e.state.HasLeftBefore(peer, e.state.GetInstant())
	})
	for entry, isListed := range e.state.GetRoster().Listed {
		if tested := e.state.GetCalibration(measurement.PeerIndex(entry)); isListed && tested != nil && tested.AliasOf != nil {
			graded.Add(*tested.AliasOf)
		}
	}
	return graded
}

// gradeSnapshot returns the quality of result, whose links are those of proved.
func (e *Engine) gradeSnapshot(result *snapshot.Snapshot, proved *provedMap) snapshot.Quality {
	quality := snapshot.Quality{Grade: snapshot.GradeGood, Reasons: []string{}}
	graded := e.selectGradedPeers()
	peerCount := graded.Count()
	unknownCount := e.countPeers(func(peer measurement.PeerIndex) bool {
		return graded.Contains(peer) && result.Peers[peer].UndecidedByDefault
	})
	if float64(unknownCount) > maxUnknownPeerShare*float64(peerCount) {
		quality.AddReason(missingPeers, "%d of the %d listed peers that answered are unknown or undecided by default", unknownCount, peerCount)
	}
	undecidedCount, unprobedCount := proved.candidateCount-len(result.Links), e.estimateUnprobedLinks(graded)
	if float64(undecidedCount+unprobedCount) > max(1, maxUnprovedLinkShare*float64(proved.candidateCount+unprobedCount)) {
		if undecidedCount > 0 {
			quality.AddReason(missingLinks, "%d of the %d candidate links are undecided", undecidedCount, proved.candidateCount)
		}
		if unprobedCount > 0 {
			quality.AddReason(missingLinks, "about %d links are among the unprobed pairs of listed peers that answered", unprobedCount)
		}
	}
	e.gradeDirectory(result, &quality)
	for _, reason := range proved.delayReasons {
		quality.AddReason(impreciseDelays, "%s", reason)
	}
	if count := len(e.receipts.ListFailedPeers()); count > 0 {
		quality.AddReason(missingLinks, "%d peers failed the receipt test, so their links are undecided", count)
	}
	if e.isExclusionDoubtful(proved) {
		quality.AddReason(falseLinks,
			"pairs that had failed passed again in exclusive batches: peers redial, or a hidden relay keeps channels longer than measured")
	}
	if e.isDefenseWaived() {
		quality.AddReason(falseLinks, "the defense against hidden relays was waived, so a path through one can appear as a link")
	}
	return quality
}
