package sweep

import (
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/internal/sweep/plan"
)

// Reused channels exclude only the keepers that hold their fill. One that has missed or lost it, and so carries
// a proof, has links afterward and gets later fills. A sweep therefore makes its first proofs on reused channels
// a baseline, fills new channels, and publishes only the links that the baseline has proved too.
// The first baseline precedes all fills, and has only open batches.

const (
	// A baseline is complete with one undecided or unconfirmed pair for every baselineLinkCount candidates,
	// or once baselineStallCount batches have not lowered their number by a hundredth of it or of the candidates.
	// The first batches on a dense network decide hardly more pairs than they find candidates.
	baselineLinkCount  = 16
	baselineStallCount = 40
	// Links that are newer than the first baseline are published if joined keepers then take at most maxJoinerRiskShare of max_false_links.
	maxJoinerRiskShare = 0.1
	// A sweep measures once more if joined keepers would take over successorRiskShare of max_false_links.
	successorRiskShare = 0.5
	// It must have successorTimeFactor times as long left as it has taken since its baseline.
	successorTimeFactor = 1.25
	// A map is degraded if the baseline allows less than minAllowedShare of its links.
	minAllowedShare = 0.95
	// A sweep also measures once more if the control batches could not test over maxUnconfirmedShare of the links.
	maxUnconfirmedShare = 0.0005
)

// baselineProgress follows the progress of an engine whose only result is a baseline.
type baselineProgress struct {
	// pairCount is the result of countOpenPairs after batchCount batches, when it last fell.
	pairCount  int64
	batchCount int
	// peerCount is the highest number of mapped peers so far.
	peerCount  int
	isComplete bool
}

func (t *baselineProgress) recordResult(e *Engine) {
	count, minGain := e.countOpenPairs(), min(t.pairCount, int64(e.state.GetTable().GetCandidateCount()))/100
	peerCount := e.selectMappedPeers().Count()
	if peerCount > t.peerCount { // their pairs would hide the progress
		t.pairCount, t.peerCount = t.pairCount+countPairs(peerCount)-countPairs(t.peerCount), peerCount
	}
	if t.batchCount == 0 || count < t.pairCount-minGain {
		t.pairCount, t.batchCount = count, e.state.GetBatchCount()
	}
	t.isComplete = t.isComplete || e.isBaselineComplete(count) || e.state.GetBatchCount() > t.batchCount+baselineStallCount
}

// countOpenPairs returns the pairs of measurable peers that are neither candidates nor confirmed absent.
func (e *Engine) countOpenPairs() int64 {
	return e.state.GetTable().CountUndecidedWithin(e.selectMappedPeers()) + e.state.CountUnconfirmedPairs()
}

func (e *Engine) isBaselineComplete(openPairCount int64) bool {
	return baselineLinkCount*openPairCount < int64(e.state.GetTable().GetCandidateCount())
}

// baseline holds the states and delays of the pairs before the fills.
type baseline struct {
	// previous is nil for the first baseline of a sweep.
	previous *baseline
	endedAt  time.Time
	table    *pairs.Table
	timing   plan.Timing
	// provedLinks holds the links with a proof on a reused channel, by normalizeProbe. It is nil for the first baseline.
	provedLinks map[[2]measurement.PeerIndex]bool
	// delays holds the estimates of provedLinks, which are more precise than timing.
	delays         map[measurement.Probe]float64
	passLayerCount int
	// weightedLinkCount is the result of weighLinks.
	weightedLinkCount int
	// peers holds those with mostly decided pairs.
	peers pairs.Set
	// keeperShare is the result of estimateKeeperShare for the baseline, or 0 if it had no control batch.
	keeperShare float64
}

// newBaseline takes over the table of e. A pair that has failed once is absent in it.
func newBaseline(e *Engine, previous *baseline) *baseline {
	b := &baseline{
		previous: previous, endedAt: e.state.GetTime(), table: new(*e.state.GetTable()), timing: e.timing, peers: e.selectDecidedPeers(e.selectMappedPeers()),
	}
	if previous != nil {
		b.recordProvedLinks(e)
	}
	for history := range e.state.Histories() {
		if history.IsReopened() || !history.IsOpen() && e.state.GetPairState(history.A, history.B) == pairs.Absent {
			b.table.SetState(history.A, history.B, pairs.Absent)
		}
	}
	b.weightedLinkCount = e.weighLinks()
	b.passLayerCount = int(estimatePassLayerCount(b.table))
	return b
}

// recordProvedLinks sets provedLinks and delays.
func (b *baseline) recordProvedLinks(e *Engine) {
	b.provedLinks, b.delays = map[[2]measurement.PeerIndex]bool{}, map[measurement.Probe]float64{}
	var links []measurement.Probe
	var transits [][]delay.Transit
	for _, link := range listCandidates(&e.state) {
		if proofs := e.state.AppendProofs(nil, link); e.state.SummarizeProofs(proofs) >= infer.ProvedExclusively {
			b.provedLinks[normalizeProbe(getProbe(link))] = true
			links, transits = append(links, getProbe(link)), append(transits, listTransits(proofs))
		}
	}
	estimates, err := e.estimator.EstimateLinks(transits, b.endedAt)
	if err != nil { // timing serves instead
		return
	}
	for index, estimate := range estimates.Links {
		if estimate.Status != delay.StatusUnmeasured {
			b.delays[links[index]] = estimate.Delay.Estimate
		}
	}
}

// selectDecidedPeers returns the members of peers whose pairs with the others are mostly decided.
func (e *Engine) selectDecidedPeers(peers pairs.Set) pairs.Set {
	count := peers.Count()
	return e.state.SelectPeers(func(peer measurement.PeerIndex) bool {
		return peers.Contains(peer) && 2*e.state.GetTable().CountUndecidedAmong(peer, peers) < count
	})
}

// getCount counts b, which may be nil, and the baselines before it.
func (b *baseline) getCount() int {
	if b == nil {
		return 0
	}
	return 1 + b.previous.getCount()
}

// EstimateProofPass returns the weighted candidate links of the latest baseline, which must exist, and the layers that prove each once.
func (s *Supervisor) EstimateProofPass() (linkCount, layerCount int) {
	return s.baseline.weightedLinkCount, s.baseline.passLayerCount
}

func (b *baseline) allowsPair(first, second measurement.PeerIndex) bool {
	return b == nil || b.peers.Contains(first) && b.peers.Contains(second) && b.table.GetState(first, second) != pairs.Absent &&
		(b.provedLinks == nil || b.provedLinks[normalizeProbe(measurement.Probe{Source: first, Sink: second})]) && b.previous.allowsPair(first, second)
}

// omitFirstBaseline returns a copy of b and its predecessors that has only the baselines on reused channels.
func (b *baseline) omitFirstBaseline() *baseline {
	if b == nil || b.provedLinks == nil {
		return nil
	}
	copied := *b
	copied.previous = b.previous.omitFirstBaseline()
	return &copied
}

// selectBindingBaselines returns the baselines that must allow a published link. The first is among them only if the risk requires it.
func (b *baseline) selectBindingBaselines(e *Engine, control *controlTest) *baseline {
	if later := b.omitFirstBaseline(); later != nil && later.estimateFalseLinks(e, control) <= maxJoinerRiskShare*e.record.Settings.MaxFalseLinks {
		return later
	}
	return b
}

// countFillRounds includes the round after b.
func (b *baseline) countFillRounds() int { return 1 + b.omitFirstBaseline().getCount() }

// showsNewPair reports whether a baseline has shown the pair absent, or ended before one of its peers was listed.
func (b *baseline) showsNewPair(first, second measurement.PeerIndex) bool {
	return b != nil && (int(max(first, second)) >= b.table.GetPeerCount() || b.table.GetState(first, second) == pairs.Absent || b.previous.showsNewPair(first, second))
}

// allowsLink reports whether link, which has two proofs, may be published.
func (b *baseline) allowsLink(control *controlTest, link measurement.Probe) bool {
	return b.allowsPair(link.Source, link.Sink) && control.getOutcome(link).hasPassed
}

// needsSuccessor reports whether the finished measurement of e should become a further baseline. The next fill round has new
// control channels, and a false link then needs another keeper that joins between the same peers. Only a loss of the control
// channels causes more than one further round, because the other causes can recur in each.
func (b *baseline) needsSuccessor(e *Engine, control *controlTest) bool {
	settings, now := &e.record.Settings, e.state.GetTime()
	remainingTime := settings.MaxWindow - now.Sub(e.record.StartedAt)
	lacksControlProbes := float64(control.countUnconfirmedLinks(e)) > maxUnconfirmedShare*float64(len(control.links))
	switch {
	case e.checkAssumptions() != nil:
		return false
	case control.isMostlyUnconfirmed(e): // the alternative is a refusal, and an outage can have lengthened this round
		return remainingTime > measurement.IgnoreDuration
	case successorTimeFactor*now.Sub(b.endedAt).Seconds() >= remainingTime.Seconds():
		return false
	case b.countFillRounds() > measurement.MinFillRoundCount:
		return lacksControlProbes && control.isSkipped
	}
	return lacksControlProbes || b.estimateFalseLinks(e, control) > successorRiskShare*settings.MaxFalseLinks
}
