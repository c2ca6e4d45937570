package sweep

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/sweep/draft"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairing"
	"gossipmap/internal/sweep/pairs"
)

// This file has the stages of a sweep with channel pairs. journal/channel-pairs.md has the measurements behind its constants.
const (
	// The supply has spareFactor times the pairs that a pass is expected to take, plus spares for the census and
	// the retries: minSpareCount, and one more for every peersPerSpare peers, up to maxSpareCount.
	spareFactor                                 = 1.4
	minSpareCount, maxSpareCount, peersPerSpare = 4, 8, 25
	// A pass has at least one pair for every peersPerJoinerPair peers, up to joinerPairCount: one for each link of a usual joiner.
	joinerPairCount, peersPerJoinerPair = 20, 20
	// initialPassLayerCount is the assumed length of a pass until the degrees are known, unless the peers are fewer than twice that.
	initialPassLayerCount = 90
	// Above amplePairCount, whose fills and renewals slow every batch, the supply has only scarceFactor times that estimate.
	amplePairCount, scarceFactor = 112, 0.8
	// maxOpenLayerCount open layers suffice for the count of hidden peers.
	maxOpenLayerCount = 180
	// usualPeriod is the time between two batches on a network without slow links.
	usualPeriod = 1250 * time.Millisecond
	// refreshedAge is the age from which a refresh repeats an absence.
	refreshedAge = time.Minute
	// A joiner is a member of an exclusive channel joinerAge after its listing.
	joinerAge = gossip.ChannelExpiry + 20*time.Second
	// A refresh takes refreshPassFactor times as long as a pass, and the screening of its new links lateScreeningTime.
	refreshPassFactor = 1.3
	lateScreeningTime = 12 * time.Second
	// The share of the links that may lack a screening pass, or may leave their control probe to the retries.
	unscreenedShare, deferredControlShare = 0.002, 0.003
	// With fixed origins a non-expiring relay copies the same neighbor, so minScreeningBatchCount batches run in any case.
	minScreeningBatchCount = 12
	// The screening may delay the map if the unstable pairs give screenedRiskShare of the high risk.
	screenedRiskShare = 0.25
	// A screening ends after the batches of maxScreeningPassCount passes in any case.
	maxScreeningPassCount = 8
	// A pair that is usable later than maxPairDelay is worth another wait, with its refresh.
	maxPairDelay = 3 * time.Minute
)

// pairProofs is the engine's state of the channel pairs.
type pairProofs struct {
	pairing.Ledger
	transits pairing.Transits
	// hasCensus is true if census has a result after the instant.
	census    pairing.Census
	hasCensus bool
	// isRefreshed is true from a refresh until another wait, and hasControlBatch from the first control batch after it.
	isRefreshed, hasControlBatch bool
	// hasWaitedAgain is true from the second wait on.
	hasWaitedAgain bool
	// unavailable and gapPeers are those of the latest offer of a control channel.
	unavailable, gapPeers pairs.Set
	// readmissionCounts holds the times that each peer has left unavailable without such an offer.
	readmissionCounts map[measurement.PeerIndex]int
	vanished          vanishedMembers
	// isOfferDeclined is true if that offer got no plan, until the next event.
	isOfferDeclined bool
	// screeningStart and refreshStart are the numbers of results before the latest of those stages.
	screeningStart, refreshStart int
	// unstableRisk is the expected number of unstable pairs with a second path. It is renewed at the probing time unstableRiskExpiresAt.
	unstableRisk          float64
	unstableRiskExpiresAt time.Duration
	trend                 discoveryTrend
	bracket               bracketState
	// controlTimes holds the release times of the control batches since the latest wait.
	controlTimes []time.Time
	// firstPeerCount is the roster length of the first batch. Later peers may lack the control channels.
	firstPeerCount int
	// variedBatchCount counts the results with varied origins.
	variedBatchCount int
	// openLayerCount counts the layers of the open batches. passLayerCount caches estimateLinkPassLayerCount until the next result, unless it is 0.
	openLayerCount int
	passLayerCount float64
	// lastResultAt is the probing time at the latest result on a pair, and lastReleasedAt the release of its batch.
	lastResultAt   time.Duration
	lastReleasedAt time.Time
	// peerCount is the roster length at the start of the control stage, or 0 before. Later joiners get no role.
	peerCount int
}

// addResult takes a valid result, before table has it.
func (p *pairProofs) addResult(result *measurement.Result, table *pairs.Table, probingTime time.Duration) {
	p.AddResult(result.Batch)
	p.transits.AddResult(result)
	p.firstPeerCount = cmp.Or(p.firstPeerCount, result.Batch.PeerCount)
	if result.Batch.OriginRule == measurement.OriginsVaried {
		if p.variedBatchCount++; p.variedBatchCount == minScreeningBatchCount {
			p.unstableRiskExpiresAt = 0
		}
	}
	use, isPaired := result.Batch.GetPairUse()
	if isPaired {
		p.lastResultAt, p.lastReleasedAt, p.vanished.waitingSince = probingTime, result.Batch.ReleasedAt, time.Time{}
	}
	if use.IsControl { // a new leader continues the pass
		p.isRefreshed, p.hasControlBatch = true, true
		p.controlTimes = append(p.controlTimes, result.Batch.ReleasedAt)
	} else if pairing.IsCensus(result.Batch) {
		p.census.AddResult(result, table)
		p.hasCensus = true
	}
}

func (p *pairProofs) applyEvent(event measurement.Event) {
	p.isOfferDeclined, p.hasCensus = false, p.hasCensus && event.Instant == nil
	if event.Result != nil {
		p.trend.recordBatch(event.Result.Batch)
		if p.passLayerCount = 0; event.Result.Batch.Members == nil {
			p.openLayerCount += len(event.Result.Batch.Layers)
		}
	}
}

// estimateLinkPassLayerCount omits the candidates that only open batches have shown, while a detected relay makes many of them false.
func estimateLinkPassLayerCount(s *sequencer) float64 {
	if s.stage != measurement.StageDiscover || !s.state.IsRelayDetected() {
		return estimatePassLayerCount(s.state.GetTable())
	}
	if s.pairs.passLayerCount == 0 {
		degrees := make([]int, s.state.GetPeerCount())
		for link := range s.state.Histories() {
			if link.HasExclusiveTrial() {
				degrees[link.A]++
				degrees[link.B]++
			}
		}
		s.pairs.passLayerCount = max(1, convertDegreesToLayers(degrees))
	}
	return s.pairs.passLayerCount
}

// estimatePassBatchCount returns the number of pairs that one proof of every link takes.
func estimatePassBatchCount(s *sequencer) int {
	layerCount := 1.5 * estimateLinkPassLayerCount(s)
	if s.stage == measurement.StageDiscover && !s.work.isInTail() {
		layerCount = max(layerCount, float64(min(initialPassLayerCount, s.state.GetPeerCount()/2)))
	}
	layersPerBatch := max(1, s.planner.budget/2)
	if supply := s.pairs.GetSupply(); supply != nil && supply.LayerCount > 0 {
		layersPerBatch = supply.LayerCount
	}
	return 1 + int(layerCount)/layersPerBatch
}

func countSpares(s *sequencer) int {
	return min(maxSpareCount, minSpareCount+s.state.GetPeerCount()/peersPerSpare)
}

// estimatePeriod returns the time between two batches that wait for no channel.
func estimatePeriod(s *sequencer) time.Duration {
	if count := len(s.pace.periods); count > 0 {
		return max(usualPeriod, slices.Sorted(slices.Values(s.pace.periods))[(count-1)/4])
	}
	return usualPeriod
}

func estimatePairPassTime(s *sequencer) time.Duration {
	return time.Duration(estimatePassBatchCount(s)) * estimatePeriod(s)
}

// getControlDelay returns the time until the control pass should start. The rediscovery or the bracket takes two passes
// between it and the pass on the filled channels.
func getControlDelay(s *sequencer) time.Duration {
	unused := s.pairs.ListUnusedPairs()
	if len(unused) == 0 {
		return math.MaxInt64 / 2
	}
	last, passTime := unused[min(len(unused), estimatePassBatchCount(s))-1], estimatePairPassTime(s)
	return max(unused[0].ControlIn, last.FilledIn-4*passTime-resultDelay)
}

func estimateRefreshTime(s *sequencer) time.Duration {
	return time.Duration(refreshPassFactor*float64(estimatePairPassTime(s))) + resultDelay + lateScreeningTime
}

func getRefreshDelay(s *sequencer) time.Duration {
	return max(getControlDelay(s)-estimateRefreshTime(s), s.hiddenTask.getTimeLeft(s.Engine))
}

// isPairDiscoveryOver leaves the last pairs to the batches of the screening, which decide them too.
func isPairDiscoveryOver(s *sequencer) bool {
	return s.stall.isStalled() || isDiscoveryComplete(s) ||
		s.pace.hasProbed() && s.needsExclusiveProofs() && s.channelWait == 0 && (4*s.work.undecidedPairCount < int64(s.work.linkCount) || hasDiscoveryPlateau(s))
}

// needsOpenBatches reports whether too few pairs are decided for the count of hidden peers, which show only in open batches.
func needsOpenBatches(s *sequencer) bool {
	return s.pairs != nil && s.stage == measurement.StageDiscover && s.pairs.openLayerCount < maxOpenLayerCount &&
		2*s.work.undecidedPairCount > draft.CountPairs(s.work.awaited.Count()) && !s.stall.isSlow()
}

// hasDiscoveryPlateau reports whether the last undecided pairs resist. Non-expiring relays carry most probes of some pairs.
func hasDiscoveryPlateau(s *sequencer) bool {
	return areUnpairedChannelsUsedUp(s) || s.work.isInTail() && (s.pairs.trend.isFlat(flatShare) || s.pairs.trend.isFlat(relayedFlatShare) && needsScreening(s))
}

func enterScreening(s *sequencer) {
	s.pairs.screeningStart = s.state.GetBatchCount() + len(s.inFlight)
	restartSurvey(s)
}

// isScreeningWorthwhile reports whether a further batch of the screening is among the first, gives joiners their first proofs,
// or takes neither time nor gossip from the next stage.
func isScreeningWorthwhile(s *sequencer) bool {
	if s.pairs.variedBatchCount < minScreeningBatchCount {
		return true
	}
	if s.pairs.isRefreshed {
		return getControlDelay(s) > 0 && hasSpareGossip(s, 1) || float64(s.work.joinerLinkCount) > unscreenedShare*float64(s.work.linkCount)
	}
	return getRefreshDelay(s) > 0
}

// hasSpareGossip reports whether the cap on gossip leaves more than passCount passes.
func hasSpareGossip(s *sequencer, passCount int) bool {
	supply := s.pairs.GetSupply()
	return supply == nil || supply.GossipLeft >= passCount*estimatePassBatchCount(s)*s.planner.budget
}

// isScreeningOver leaves the gossip that the refresh needs. The last few links do not delay the control pass.
func isScreeningOver(s *sequencer) bool {
	if !s.pairs.isRefreshed && !hasSpareGossip(s, 2) || isDenseScreeningOver(s) || !needsScreening(s) && !isScreeningWorthwhile(s) {
		return true
	}
	allowedCount := unscreenedShare * float64(s.work.linkCount)
	if s.pairs.isRefreshed && getControlDelay(s) <= 0 {
		allowedCount *= infer.ScreenedPassCount
	}
	return float64(s.work.unfinishedCount) <= allowedCount || s.stall.isStagnant() ||
		s.state.GetBatchCount()-s.pairs.screeningStart > retestPassCount+maxScreeningPassCount*estimatePassBatchCount(s)
}

func listScreeningDemand(s *sequencer) demand {
	return demand{requests: s.work.requests, originRule: measurement.OriginsVaried, isPerturbed: s.stall.needsPerturbation()}
}

func enterPairWait(s *sequencer) {
	s.pairs.hasWaitedAgain = s.pairs.hasWaitedAgain || s.pairs.isRefreshed
	s.pairs.isRefreshed, s.pairs.hasControlBatch, s.pairs.peerCount = false, false, 0
	s.pairs.controlTimes = nil
	s.pairs.vanished = vanishedMembers{}
	s.pairs.ResetAttempts()
	s.hiddenTask.enterWait(s.Engine)
}

func listPairWaitDemand(s *sequencer) demand {
	return demand{isPaused: true, idleTime: getRefreshDelay(s)}
}

// enterPairRefresh starts the search for the links and the peers that are new since the discovery.
func enterPairRefresh(s *sequencer) {
	now := clock.GetLater(s.state.GetTime(), s.pairs.GetSupply().At) // the wait ends only with a supply
	s.surveyor.corePeerCount = max(s.surveyor.corePeerCount, s.state.CountPeersListedBy(now.Add(-joinerAge)))
	s.pairs.refreshStart = s.state.GetBatchCount()
	startPairRediscovery(s, now.Add(-refreshedAge))
	restartSurvey(s)
}

func startPairRediscovery(s *sequencer, since time.Time) {
	s.rediscovery = &rediscoveryState{table: s.state.StartRediscoverySince(since), startedAt: s.pace.probingTime}
	s.pairs.trend = discoveryTrend{}
}

func isPairRefreshOver(s *sequencer) bool {
	return s.work.canLeaveOver(s.work.weighUndecidedPairs(s.stall.isSlow()), s.stall.isBlocked()) || s.stall.isStagnant() || hasDiscoveryPlateau(s)
}

func leavePairRefresh(s *sequencer) {
	s.state.StopRediscovery()
	s.rediscovery, s.pairs.isRefreshed = nil, true
}

func listPairRefreshDemand(s *sequencer) demand {
	return demand{requests: s.work.requests, isPerturbed: s.stall.needsPerturbation()}
}

func enterControl(s *sequencer) {
	s.starLoadLimit, s.pairs.peerCount = chooseStarLoadLimit(s), s.state.GetPeerCount()
	restartSurvey(s)
	s.needsProofOrder = true
}

// isControlOver waits for the results, because a batch that the instant divides gives no first proof.
func isControlOver(s *sequencer) bool {
	return !s.pairs.HasBatchInFlight() && !needsAnotherWait(s) && (!needsControlBatch(s) || !canUsePair(s) || s.stall.isStalled()) &&
		!awaitsVanishedMembers(s) && areInterruptedProofsOver(s)
}

// needsAnotherWait reports whether the pairs are used up or lost, and the map would lack too many links without new ones.
func needsAnotherWait(s *sequencer) bool {
	if canUsePair(s) || s.pairs.HasBatchInFlight() || s.hasInstant() && len(s.pairs.ListDueReplays(s.work.neededPairs)) > 0 {
		return false
	}
	if !s.hasInstant() && s.pairs.GetSupply().IsFull && len(s.pairs.ListUnusedPairs()) == 0 { // no fill could start
		return false
	}
	dueShare := float64(countDueControlProbes(s).requiredCount) / float64(max(1, s.work.linkCount))
	if dueShare > 0.5 { // the sweep would be refused
		return true
	}
	return dueShare > maxLostShare && !s.pairs.hasWaitedAgain && (!s.hasInstant() || s.rejectionCount == 0) && hasSpareTime(s) && !s.densityTask.areRelaysDense()
}

// listControlDemand gives the windows without a usable pair to the first proofs of joiners, and to those that an interruption has voided.
func listControlDemand(s *sequencer) demand {
	repeated := listInterruptedProofs(s)
	isPaused := len(repeated) == 0 && float64(s.work.joinerLinkCount) <= leftoverShare*float64(s.work.linkCount)
	return demand{requests: append(slices.Clip(s.work.requests), repeated...), canIdle: true, isPaused: isPaused}
}

// enterPairProofs starts the rediscovery at once, unless it must follow stars to be their rechecks.
func enterPairProofs(s *sequencer) {
	if s.rediscovery == nil {
		s.starLoadLimit = chooseStarLoadLimit(s)
	}
}

// updatePairRediscovery starts the rediscovery once it is due. It runs whenever no pair is ready.
func updatePairRediscovery(s *sequencer) {
	if s.rediscovery != nil || s.starLoadLimit > 0 && (len(s.work.neededPairs) > 0 || s.pairs.GetSupply() == nil) {
		return
	}
	since := s.state.GetInstant()
	if s.starLoadLimit > 0 {
		since = s.state.GetTime()
	}
	startPairRediscovery(s, since)
	s.stall, s.work = newStallDetector(s.pace.batchCount+len(s.inFlight)), nil
}

// hasPairWork reports whether a batch on a pair is in flight or due.
func hasPairWork(s *sequencer) bool {
	return s.pairs.HasBatchInFlight() || len(s.pairs.ListDueReplays(s.work.neededPairs)) > 0 || needsCensus(s) ||
		canUsePair(s) && needsControlBatch(s) && !s.pairs.isOfferDeclined || awaitsVanishedMembers(s)
}

// arePairProofsOver does not take the wait for a filled channel for a stall, nor the lack of pairs for progress to come.
func arePairProofsOver(s *sequencer) bool {
	if s.rediscovery == nil || s.pairs.GetSupply() == nil || needsCensus(s) || s.pairs.HasCensusInFlight() {
		return false
	}
	missingCount := s.work.weighUnpublishable(s.stall.isSlow())
	if hasDiscoveryPlateau(s) {
		missingCount = float64(s.work.unfinishedCount + s.work.unconfirmedCount)
	}
	if !hasPairWork(s) { // no pair will serve these
		for index := range s.work.requests {
			if r := &s.work.requests[index]; r.needsControlChannel && s.work.awaited.Contains(r.Source) && s.work.awaited.Contains(r.Sink) {
				missingCount--
			}
		}
	}
	// Peers that come and go would look like progress for ever.
	isStalled := s.stall.isStalled() || hasDiscoveryPlateau(s) && s.pace.probingTime-s.pairs.lastResultAt > stallTimeout
	return s.work.canLeaveOver(missingCount, s.stall.isBlocked()) || isStalled && !hasPairWork(s)
}

func listPairProofDemand(s *sequencer) demand {
	return demand{
		originRule: chooseRediscoveryOrigins(s),
		requests:   s.work.requests, isPerturbed: s.stall.needsPerturbation(), canIdle: hasPairWork(s), awaitsAbsences: true,
		awaitsHorizon: s.work.unconfirmedPairCount > 0 || s.work.unconfirmedCount > 0,
	}
}

// chooseRediscoveryOrigins varies the origins for the last pairs, so that non-expiring relays copy other neighbors.
func chooseRediscoveryOrigins(s *sequencer) measurement.OriginRule {
	if s.work.isInTail() {
		return measurement.OriginsVaried
	}
	return measurement.OriginsFixed
}
