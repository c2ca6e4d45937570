package sweep

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// linksPerTask is the number of links whose proofs one core collects at a time.
const linksPerTask = 4096

// provedLink is a link with two independent proofs that rest on confirmed absences only.
type provedLink struct {
	*infer.History
	evidence []snapshot.Evidence
	// transits holds all proofs of the link.
	transits []delay.Transit
	delay    snapshot.Delay
	// lastPassAt and nextPassAt are the times of its nearest proofs before and after the instant.
	lastPassAt, nextPassAt time.Time
	// risk is the chance that the pair had no link at the instant.
	risk float64
}

// provedMap holds the links that the applied events permit to publish.
type provedMap struct {
	links []provedLink
	// candidateCount is the number of links that the sweep has tried to prove.
	candidateCount int
	// imprecise holds the proved links with no delay, and changed those that
	// are withheld for a changed delay. A stalled echo looks like such a change.
	imprecise, changed []*infer.History
	// delayReasons is empty unless the delays degrade the map.
	delayReasons []string
	delays       *delay.Result
	churn        churnRates
	// closureRateBound gives the risks of links. likelyRisk is their sum at churn.closureRate, which guides the planning.
	closureRateBound, likelyRisk float64
	// twoPathRisk is the part of both sums that no closure rate affects.
	twoPathRisk float64
}

// assessRisks returns a map of links without delays, and the part of its likelyRisk that reopened links cause.
func (e *Engine) assessRisks(links []provedLink) (proved *provedMap, reopeningRisk float64) {
	rates := estimateChurnRates(e, e.state.HasExclusiveFirstPasses())
	rates.assignRisks(links, e.state.GetInstant())
	bounded, reopeningRisk := rates, sumRisks(links)
	bounded.closureRate = e.computeClosureRateBound(rates)
	bounded.assignRisks(links, e.state.GetInstant())
	proved = &provedMap{links: links, churn: rates, closureRateBound: bounded.closureRate, likelyRisk: reopeningRisk}
	if e.pairs != nil {
		proved.twoPathRisk = e.addTwoPathRisks(links, rates.closureRate)
		proved.likelyRisk += proved.twoPathRisk
	}
	return proved, reopeningRisk
}

// collectProvedMap withholds a proved link that has no delay, or whose delay changed between its proofs.
func (e *Engine) collectProvedMap() (*provedMap, error) {
	if e.proved != nil {
		return e.proved, nil
	}
	links, candidateCount := e.collectProvedLinks()
	var proved *provedMap
	var likelyRisk float64
	var assessment sync.WaitGroup
	assessment.Go(func() { proved, likelyRisk = e.assessRisks(links) }) // the estimator reads neither the state nor the risks
	transits := make([][]delay.Transit, len(links))
	for index := range links {
		transits[index] = links[index].transits
	}
	estimates, err := e.estimator.EstimateLinks(transits, e.state.GetInstant())
	assessment.Wait()
	if err != nil {
		return nil, measurement.NewRefusal(RefusalDelays, "estimate the delays of %d links: %v", len(links), err)
	}
	proved.links, proved.candidateCount, proved.delayReasons, proved.delays = links[:0], candidateCount, estimates.DegradedReasons, estimates
	acceptsSuspects := likelyRisk <= negligibleRisk
	for index, estimate := range estimates.Links {
		link := links[index]
		isAccepted := estimate.Status == delay.StatusMeasured || estimate.Status == delay.StatusSuspect && acceptsSuspects
		if !isAccepted && estimate.Status != delay.StatusUnmeasured {
			proved.changed = append(proved.changed, link.History)
		} else if !isAccepted {
			proved.imprecise = append(proved.imprecise, link.History)
		}
		if link.delay = estimate.Delay; isAccepted {
			proved.links = append(proved.links, link)
		}
	}
	e.proved = proved
	return proved, nil
}

// collectProvedLinks returns the proved links in the order of State.Histories, and the number
// of candidate links. One that was once shown absent, or has an end that joined late or left before
// the instant, counts only if it is proved.
func (e *Engine) collectProvedLinks() ([]provedLink, int) {
	links := make([]provedLink, 0, e.state.GetTable().GetCandidateCount())
	for history := range e.state.Histories() {
		if history.IsOpen() {
			links = append(links, provedLink{History: history})
		}
	}
	var candidateCount atomic.Int64
	peers, listed := e.state.SelectPeers(e.state.IsDistinctPeer), e.selectGradedPeers()
	parallel.ProcessRanges(len(links), linksPerTask, func(start, end int) {
		var proofs []infer.Proof
		var count int64
		for index := start; index < end; index++ {
			link := &links[index]
			if peers.Contains(link.A) && peers.Contains(link.B) && !e.hasTransitMismatch(link.History) {
				proofs = e.state.AppendConfirmedProofs(proofs[:0], link.History)
				e.citeProofs(link, proofs)
			}
			if link.evidence != nil || e.isAttemptedLink(link.History, listed) {
				count++
			}
		}
		candidateCount.Add(count)
	})
	return slices.DeleteFunc(links, func(link provedLink) bool { return link.evidence == nil }), int(candidateCount.Load())
}

// isAttemptedLink reports whether link counts as a candidate even without proofs. graded is the result of selectGradedPeers.
func (e *Engine) isAttemptedLink(link *infer.History, graded pairs.Set) bool {
	return int(link.B) < e.sequencer.surveyor.corePeerCount && !link.IsReopened() && graded.Contains(link.A) && graded.Contains(link.B)
}

// citeProofs sets the evidence and the transits of link, if two of proofs are independent. A peer that
// was offline between the first and the instant can regain its links only after the instant.
func (e *Engine) citeProofs(link *provedLink, proofs []infer.Proof) {
	citations, found := e.state.SelectCitations(proofs)
	if !found {
		return
	}
	evidence := []snapshot.Evidence{e.state.BuildEvidence(citations[0]), e.state.BuildEvidence(citations[1])}
	provedAt, instant := evidence[0].ObservedAt.Time(), e.state.GetInstant()
	if e.state.WasInterrupted(link.A, provedAt, instant) || e.state.WasInterrupted(link.B, provedAt, instant) {
		return
	}
	link.evidence, link.transits, link.lastPassAt, link.nextPassAt = evidence, listTransits(proofs), provedAt, evidence[1].ObservedAt.Time()
	for _, proof := range proofs {
		switch releasedAt := proof.GetReleaseTime(); {
		case e.pairs == nil || !proof.IsExclusive(): // only a bracket is nearer than the cited proofs
		case proof.IsBefore(instant) && releasedAt.After(link.lastPassAt):
			link.lastPassAt = releasedAt
		case proof.IsAfter(instant) && releasedAt.Before(link.nextPassAt):
			link.nextPassAt = releasedAt
		}
	}
}

func listTransits(proofs []infer.Proof) []delay.Transit {
	transits := make([]delay.Transit, len(proofs))
	for index, proof := range proofs {
		batch, layer := proof.GetLayer()
		transits[index] = delay.Transit{Batch: batch, Layer: layer, Source: proof.Source, Sink: proof.Sink}
	}
	return transits
}
