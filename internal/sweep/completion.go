package sweep

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/plan"
)

// These thresholds decide when a phase ends. They trade time against recall, and cannot
// cause a false link or a false absence: unfinished work is published as undecided.
const (
	// leftoverShare is the unfinished work, as a share of the candidate links, at which
	// a phase ends. Each further attempt costs a pipeline drain, and link churn always
	// leaves some work. It rounds to zero on small networks.
	leftoverShare = 0.0003
	// retestLeftoverShare replaces it if links need repeated passes.
	retestLeftoverShare = 0.001
	// A phase also ends after stallTimeout and stallBatchCount batches without progress.
	// The timeout exceeds the one after which a missing peer is unreachable.
	stallTimeout    = 90 * time.Second
	stallBatchCount = 20
	// A link that passed and then failed has either closed or run through a hidden relay.
	// A large network always has some that closed, so a sweep without exclusive channels
	// waits for the follow-up only on a small network, or if a peer has lost two links and
	// more than one in clusterDegreeRatio.
	clusterDegreeRatio = 5
	// The instant waits until channelLeadTime before the first channels expire, which
	// leaves time for the batches in flight. Meanwhile each link is probed every refreshInterval.
	channelLeadTime = 5 * time.Second
	refreshInterval = 10 * time.Second
	// lateJoinerShare is the growth of the roster that the sweep does not wait for.
	lateJoinerShare = 0.05
)

// extendCore makes the sweep wait for all peers so far, unless they are a few late
// joiners. Those are staged and measured too, but a steady stream of them would never
// let the sweep end.
func (e *Engine) extendCore() {
	roster := e.state.GetRoster()
	hasGrown := float64(roster.CountListed()) > (1+lateJoinerShare)*float64(e.corePeerCount)
	if !e.state.HasInstant() && (e.state.GetBatchCount() == 0 || hasGrown) {
		e.corePeerCount, e.stall = len(roster.Peers), stallDetector{}
	}
}

// isInstantEarly reports whether second proofs could not follow an instant yet. A link that
// closes and reopens between its proofs can be false, so they should be close in time.
func (e *Engine) isInstantEarly() bool {
	return e.state.RequiresExclusiveProof && e.eventError == nil &&
		e.state.GetTime().Sub(e.record.StartedAt) < gossip.ChannelExpiry-channelLeadTime
}

// listRefreshes returns a request for each link whose latest probe is refreshInterval old.
func (e *Engine) listRefreshes() []request {
	var requests []request
	for link := range e.state.Histories() {
		if link.IsOpen() && e.state.GetTime().Sub(link.GetLatestTrialTime()) >= refreshInterval {
			requests = append(requests, request{Proof: plan.Proof{Probe: link.GetReversedProbe(), Direction: plan.DirectionPreferred}, probeCount: 1})
		}
	}
	return requests
}

func (e *Engine) isPhaseComplete() bool {
	if e.eventError != nil || e.state.CheckExclusion() != nil {
		return true
	}
	current := e.getWork()
	if current.assessment.IsRefusalCertain(e.record.Settings.MaxFalseLinks) {
		return true
	}
	isFinished := !current.awaitsFollowUp && current.canLeaveOver(float64(current.undecidedPairCount)+float64(current.unfinishedCount))
	return isFinished || e.state.GetTime().Sub(e.stall.progressAt) >= stallTimeout && e.countBatchesWithoutProgress() >= stallBatchCount
}

// canLeaveOver reports whether the phase may end with pairCount pairs unfinished.
func (w *work) canLeaveOver(pairCount float64) bool {
	share := leftoverShare
	if w.assessment.IsRepeating() {
		share = retestLeftoverShare
	}
	return !w.awaitsMissingPeer && pairCount <= share*float64(w.linkCount)
}

// stallDetector tracks the latest survey that improved on the one before it.
type stallDetector struct {
	undecidedPairCount int64
	credit             int
	progressAt         time.Time
	// batchCount and exclusiveBatchCount are those of the state at progressAt.
	batchCount, exclusiveBatchCount int
}

func (d *stallDetector) recordWork(current *work, state *infer.State) {
	if d.progressAt.IsZero() || current.undecidedPairCount < d.undecidedPairCount || current.credit > d.credit {
		d.progressAt, d.batchCount, d.exclusiveBatchCount = state.GetTime(), state.GetBatchCount(), state.GetExclusiveBatchCount()
	}
	d.undecidedPairCount, d.credit = current.undecidedPairCount, current.credit
}

// countBatchesWithoutProgress leaves out open batches if they cannot do the work.
func (e *Engine) countBatchesWithoutProgress() int {
	if e.NeedsExclusiveBatches() {
		return e.state.GetExclusiveBatchCount() - e.stall.exclusiveBatchCount
	}
	return e.state.GetBatchCount() - e.stall.batchCount
}
