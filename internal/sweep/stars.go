package sweep

import (
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/internal/sweep/plan"
)

// A layer holds at most one strict proof of each peer, and a star has no such limit. But
// stars need a pass of rechecks and then a horizon. journal/timed-planning.md has
// the measurements behind these constants.
const (
	// layersPerDegree is the length of a strict pass without hubs, for each unit of mean degree.
	layersPerDegree = 3.5
	// starOverheadLayerCount is the number of layers that stars must save to pay.
	starOverheadLayerCount = 100.0
	// strictLoadLimit is the number of a peer's links that are left to strict proofs. They
	// run beside the rechecks and during the horizon.
	strictLoadLimit = 60.0
	// recheckStartShare is the share of the stars that may be missing when rechecks start.
	recheckStartShare = 0.05
	// lateLoadFactor scales the load limit from then on, because a late star delays the horizon.
	lateLoadFactor = 2.0
	// These are values of plan.Proof.Weight. Strict proofs can run during the horizon of the
	// rechecks, so the stars and the rechecks go first.
	starProofWeight   = 3.0
	strictProofWeight = 0.3
)

// starPolicy decides which second proofs are stars. The zero value allows none.
type starPolicy struct {
	// loadLimit is the number of outstanding requests above which a peer gets stars.
	loadLimit int
	// lastBatch is the latest batch that was planned with stars.
	lastBatch measurement.BatchID
	// lastReleasedAt is the release time up to which stars are rechecked. A later one is a
	// strict probe that met a second sink, and repeating it is faster.
	lastReleasedAt time.Time
}

func (e *Engine) newStarPolicy() starPolicy {
	if !e.hasInstant() || e.record.Settings.StrictProofs || e.record.Settings.Receipts || !e.hasHubs() {
		return starPolicy{}
	}
	return starPolicy{loadLimit: int(max(strictLoadLimit, layersPerDegree*e.getMeanDegree()/2)), lastReleasedAt: e.state.GetTime()}
}

// hasHubs reports whether some peer has so many links that stars pay.
func (e *Engine) hasHubs() bool {
	table, maxDegree := e.state.GetTable(), 0
	for peer := range measurement.PeerIndex(table.GetPeerCount()) {
		maxDegree = max(maxDegree, len(table.GetNeighbors(peer)))
	}
	return float64(maxDegree) > layersPerDegree*e.getMeanDegree()+starOverheadLayerCount
}

// getMeanDegree returns the mean number of candidate links of the measurable peers.
func (e *Engine) getMeanDegree() float64 {
	return 2 * float64(e.state.GetTable().GetCandidateCount()) / float64(max(1, e.state.SelectPeers(e.state.IsMeasurable).Count()))
}

func (p *starPolicy) recordResult(batch *measurement.Batch) {
	if batch.ID <= p.lastBatch {
		p.lastReleasedAt = batch.ReleasedAt
	}
}

// allowStars lets each of proofs with an end above the load limit be part of a star, and
// returns their number.
func (e *Engine) allowStars(proofs []plan.Proof) (starCount int) {
	loadLimit := e.stars.loadLimit
	if loadLimit == 0 {
		return 0
	}
	if e.phase != phaseStars {
		loadLimit = int(float64(loadLimit) * lateLoadFactor)
	}
	loads := make([]int, e.state.GetPeerCount())
	for _, proof := range proofs {
		loads[proof.Source]++
		loads[proof.Sink]++
	}
	for index, proof := range proofs {
		if max(loads[proof.Source], loads[proof.Sink]) > loadLimit {
			proofs[index] = plan.Proof{Probe: proof.Probe, Weight: float32(starProofWeight)}
			starCount++
		} else {
			proofs[index].Weight = float32(strictProofWeight)
		}
		if e.refresh.isRequired { // the risk of reopened links sets the order
			proofs[index].Weight = proof.Weight
		}
	}
	return starCount
}

// areRechecksDeferred reports whether many stars are still to come. One pass of rechecks
// after all stars takes far fewer layers than a recheck after each.
func (e *Engine) areRechecksDeferred() bool {
	if e.stars.loadLimit == 0 {
		return false
	}
	proofs := make([]plan.Proof, 0, len(e.work.requests))
	for _, outstanding := range e.work.requests {
		if e.canTakeRole(outstanding.Source) && e.canTakeRole(outstanding.Sink) {
			proofs = append(proofs, outstanding.Proof)
		}
	}
	return e.countBatchesWithoutProgress() <= 1 && float64(e.allowStars(proofs)) > recheckStartShare*float64(len(e.work.recheckLinks))
}

func (e *Engine) isAwaitingRechecks(link *infer.History, usable pairs.Set) bool {
	if at := link.GetLatestTrialTime(); at.After(e.stars.lastReleasedAt) || at.Before(e.state.GetInstant()) {
		return false
	}
	_, isPossible := e.state.CountMissingRechecks(link, usable)
	return isPossible
}
