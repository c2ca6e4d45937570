package sweep

import (
	"slices"
	"time"

	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/sweep/infer"
)

const (
	// refreshLeadTime is the time before the first exclusive release at which refreshes
	// stop. A later batch would not be checked before the instant.
	refreshLeadTime = 3500 * time.Millisecond
	// refreshTimePerDegree is the duration of a pass over all links, for each unit of mean
	// degree. Each peer is a sink about once in 1.4 s, and each link has two ends.
	refreshTimePerDegree = 700 * time.Millisecond
	// minRefreshWeight is the sum of timing weights below which an idle sweep probes a link again.
	minRefreshWeight = 1.5
)

// repetition is a pass that probes proved links once more.
type repetition struct {
	links []*infer.History
	// startedAt is the state's time at the start. A link leaves the pass with a later trial.
	startedAt time.Time
}

func (r *repetition) listRequests(needsExclusiveBatch bool) []request {
	r.links = slices.DeleteFunc(r.links, func(link *infer.History) bool { return !link.IsOpen() || link.GetLatestTrialTime().After(r.startedAt) })
	requests := make([]request, len(r.links))
	for index, link := range r.links {
		requests[index] = request{Proof: newReversedProof(link, false), probeCount: 1, needsExclusiveBatch: needsExclusiveBatch}
	}
	return requests
}

// refresh uses the wait for the first exclusive channel. Its first pass probes the links with
// the least precise delays. Its final pass probes all links shortly before the instant.
type refresh struct {
	repetition
	isFinal bool
}

// listRefreshes returns the requests of phaseRefresh.
func (e *Engine) listRefreshes() []request {
	passTime, now := time.Duration(e.getMeanDegree()*float64(refreshTimePerDegree)), e.state.GetTime()
	isFinalDue := e.exclusiveIn <= passTime+refreshLeadTime
	switch {
	case e.exclusiveIn <= refreshLeadTime:
		return nil
	// The final pass is repeated if the channel expiry turns out longer than estimated.
	case isFinalDue && (!e.refresh.isFinal || now.Sub(e.refresh.startedAt) > 2*(passTime+refreshLeadTime)):
		e.refresh = refresh{repetition{slices.Collect(e.state.Histories()), now}, true}
	case e.refresh.startedAt.IsZero():
		e.refresh.repetition = repetition{slices.DeleteFunc(slices.Collect(e.state.Histories()), e.hasPreciseDelay), now}
	}
	isPending := func(repeated request) bool {
		ends := normalizeProbe(repeated.Probe)
		return slices.ContainsFunc(e.pending[ends[0]], func(link *infer.History) bool { return link.B == ends[1] })
	}
	return slices.DeleteFunc(e.refresh.listRequests(false), isPending)
}

func (e *Engine) hasPreciseDelay(link *infer.History) bool {
	return e.sumTimingWeights(link) >= minRefreshWeight
}

func (e *Engine) sumTimingWeights(link *infer.History) (weight float64) {
	for _, proof := range e.state.AppendProofs(nil, link) {
		batch, layer := proof.GetLayer()
		weight += e.estimator.GetWeight(delay.Transit{Batch: batch, Layer: layer, Source: proof.Source, Sink: proof.Sink})
	}
	return weight
}
