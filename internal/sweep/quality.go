package sweep

import (
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/draft"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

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
	graded := e.selectGradedPeers()
	quality := draft.GradeCompleteness(result, e.state.GetRoster(), graded, proved.candidateCount, e.estimateUnprobedLinks(graded))
	for _, reason := range proved.delayReasons {
		quality.AddReason(draft.ImpreciseDelays, "%s", reason)
	}
	if e.isExclusionDoubtful(proved) {
		quality.AddReason(draft.FalseLinks,
			"pairs that had failed passed again in exclusive batches: peers redial, or a hidden relay keeps channels longer than measured")
	}
	if e.isDefenseWaived() {
		quality.AddReason(draft.FalseLinks, "the defense against hidden relays was waived, so a path through one can appear as a link")
	}
	return quality
}
