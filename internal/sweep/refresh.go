package sweep

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/sweep/infer"
)

const (
	// refreshLeadTime is the time before the first exclusive batch at which optional
	// refreshes stop. A later batch would not be checked before the instant.
	refreshLeadTime = 3500 * time.Millisecond
	// maxReopenedLinkCount is the expected number of false links above which a refresh is required.
	maxReopenedLinkCount = 0.005
	// With hubs a refresh costs more, because its order also slows the stars.
	maxReopenedLinkCountWithHubs = 0.015
	// Churn samples start at churnSampleStart undecided pairs for each link. A batch has at
	// most maxChurnSampleCount, with the plan.Proof.Weight churnSampleWeight.
	churnSampleStart    = 4
	maxChurnSampleCount = 400
	churnSampleWeight   = 0.02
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

// refresh holds the passes between the first proofs and the instant. While no channel is
// exclusive, an early pass probes the links with the least precise delays. A final pass probes
// all links shortly before the instant, because one that closes and reopens between its two
// proofs can be false.
type refresh struct {
	repetition
	isFinal bool
	// isRequired is true if that risk is so high that the instant waits for the final pass.
	// That pass then keeps every batch full with the links whose proofs are oldest.
	isRequired bool
}

// continueRefresh starts the pass that is due, and reports whether the instant must wait.
func (e *Engine) continueRefresh() bool {
	r, now, wait := &e.refresh, e.state.GetTime(), e.getChannelWait()
	passTime := time.Duration(e.getMeanDegree() * float64(refreshTimePerDegree))
	if r.startedAt.IsZero() {
		limit := maxReopenedLinkCount
		if e.hasHubs() {
			limit = maxReopenedLinkCountWithHubs
		}
		r.startedAt, r.isRequired = now, e.forecastReopenedLinks(passTime) > min(limit, e.record.Settings.MaxFalseLinks/2)
		if wait > 2*passTime+refreshLeadTime {
			r.links = slices.DeleteFunc(slices.Collect(e.state.Histories()), e.hasPreciseDelay)
		}
	}
	// The final pass is repeated if the channel expiry turns out longer than estimated.
	isOutdated := wait > instantLeadTime && now.Sub(r.startedAt) > 3*(passTime+refreshLeadTime)
	if wait <= passTime+refreshLeadTime && (!r.isFinal || isOutdated) {
		r.repetition, r.isFinal = repetition{slices.Collect(e.state.Histories()), now}, true
	}
	// If the batches in flight at the instant are exclusive, they hold the earliest second proofs.
	duration := passTime + refreshLeadTime
	if e.record.Settings.ExclusiveChannels && e.state.GetExclusiveBatchCount() == 0 {
		duration *= 2
	}
	return wait > instantLeadTime || r.isRequired && now.Sub(r.startedAt) < duration
}

// getChannelWait returns the time until second proofs can be planned.
func (e *Engine) getChannelWait() time.Duration {
	if !e.record.Settings.ExclusiveChannels {
		return 0
	}
	return e.exclusiveIn
}

// forecastReopenedLinks estimates the false links of a map whose instant is now, and whose
// second proofs take passTime.
func (e *Engine) forecastReopenedLinks(passTime time.Duration) float64 {
	rates, ageSum := e.estimateChurnRates(), 0.0
	for link := range e.state.Histories() {
		if link.IsOpen() {
			ageSum += e.state.GetTime().Sub(link.GetLatestTrialTime()).Seconds()
		}
	}
	return ageSum * rates.closureRate * rates.returnRate * (passTime / 2).Seconds()
}

// listRefreshes returns the requests of phaseRefresh.
func (e *Engine) listRefreshes() []request {
	var requests []request
	switch {
	case e.refresh.isRequired && e.refresh.isFinal:
		table := e.state.GetTable()
		for link := range e.state.Histories() {
			if link.IsOpen() {
				// A strict probe that is released after the instant is a second proof.
				proof := newReversedProof(link, float64(max(len(table.GetNeighbors(link.A)), len(table.GetNeighbors(link.B)))) <= strictLoadLimit)
				proof.Weight = weighAge(e.state.GetTime().Sub(link.GetLatestTrialTime()))
				requests = append(requests, request{Proof: proof, probeCount: 1})
			}
		}
	case e.getChannelWait() <= refreshLeadTime:
		return nil
	default:
		requests = e.refresh.listRequests(false)
	}
	return append(slices.DeleteFunc(requests, e.isPending), e.work.requests...)
}

// weighAge returns the plan.Proof.Weight of a link whose latest proof has the given age.
func weighAge(age time.Duration) float32 {
	ratio := float32(max(time.Second, age).Seconds() / usualProofAge.Seconds())
	return ratio * ratio
}

// listChurnSamples returns requests for a few random links of low degree, once discovery
// leaves sink roles free. A sweep sees links close only by probing them again.
func (e *Engine) listChurnSamples() (samples []request) {
	if e.work.undecidedPairCount > churnSampleStart*int64(e.work.linkCount) {
		return nil
	}
	table, maxDegree := e.state.GetTable(), int(2*e.getMeanDegree())
	for peer := range measurement.PeerIndex(min(table.GetPeerCount(), maxChurnSampleCount)) {
		neighbors := table.GetNeighbors(peer)
		if len(neighbors) == 0 || len(neighbors) > maxDegree {
			continue
		}
		link := e.state.GetHistory(peer, neighbors[e.random.IntN(len(neighbors))])
		if link != nil && link.A == peer && link.IsOpen() && len(table.GetNeighbors(link.B)) <= maxDegree && e.state.GetTime().Sub(link.GetLatestTrialTime()) > usualProofAge {
			sample := request{Proof: newReversedProof(link, false), probeCount: 1, needsExclusiveBatch: e.state.IsRelayDetected()}
			sample.Weight = churnSampleWeight
			samples = append(samples, sample)
		}
	}
	return slices.DeleteFunc(samples, e.isPending)
}

// isPending reports whether the survey may request the same link.
func (e *Engine) isPending(repeated request) bool {
	ends := normalizeProbe(repeated.Probe)
	return slices.ContainsFunc(e.pending[ends[0]], func(link pendingLink) bool { return link.history.B == ends[1] })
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
