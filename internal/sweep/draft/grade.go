package draft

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
	MissingPeers    = []snapshot.ResultKind{snapshot.ResultConnectivity, snapshot.ResultChurn}
	MissingLinks    = []snapshot.ResultKind{snapshot.ResultConnectivity}
	FalseLinks      = []snapshot.ResultKind{snapshot.ResultLinks}
	ImpreciseDelays = []snapshot.ResultKind{snapshot.ResultDelays}
)

// GradeCompleteness returns the quality of result for the peers and links that it lacks. graded holds the peers that the map
// should describe, and unprobedCount estimates the links among their unprobed pairs. It also records in result what the
// directory's reader has left out.
func GradeCompleteness(result *snapshot.Snapshot, roster *measurement.Roster, graded pairs.Set, candidateCount, unprobedCount int) snapshot.Quality {
	quality := snapshot.Quality{Grade: snapshot.GradeGood, Reasons: []string{}}
	peerCount, unknownCount := graded.Count(), 0
	for peer := range graded.All() {
		if result.Peers[peer].UndecidedByDefault {
			unknownCount++
		}
	}
	if float64(unknownCount) > maxUnknownPeerShare*float64(peerCount) {
		quality.AddReason(MissingPeers, "%d of the %d listed peers that answered are unknown or undecided by default", unknownCount, peerCount)
	}
	undecidedCount := candidateCount - len(result.Links)
	if float64(undecidedCount+unprobedCount) > max(1, maxUnprovedLinkShare*float64(candidateCount+unprobedCount)) {
		if undecidedCount > 0 {
			quality.AddReason(MissingLinks, "%d of the %d candidate links are undecided", undecidedCount, candidateCount)
		}
		if unprobedCount > 0 {
			quality.AddReason(MissingLinks, "about %d links are among the unprobed pairs of listed peers that answered", unprobedCount)
		}
	}
	gradeDirectory(result, roster, &quality)
	return quality
}

func gradeDirectory(result *snapshot.Snapshot, roster *measurement.Roster, quality *snapshot.Quality) {
	summary := cmp.Or(roster.Summary, new(measurement.DirectorySummary))
	result.Coverage.SkippedEntryCount, result.Coverage.OptOutCount = summary.SkippedCount, summary.OptOutCount
	if entryCount := summary.SkippedCount + roster.CountListed(); float64(summary.SkippedCount) > maxSkippedEntryShare*float64(entryCount) {
		quality.AddReason(MissingPeers, "%d of the %d directory entries are invalid and were skipped", summary.SkippedCount, entryCount)
	}
	if count, baseline := result.CountMappedPeers(), summary.BaselinePeerCount; float64(count) < minBaselinePeerShare*float64(baseline) {
		quality.AddReason(MissingPeers, "the directory gave %d mapped peers, against %d in the previous map with a complete directory", count, baseline)
	}
}
