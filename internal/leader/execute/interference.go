package execute

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
)

// beaconOriginCount makes it unlikely that all origins of a beacon are silent.
const beaconOriginCount = 8

// GetRefusal returns the reason for which the executor has stopped itself, or nil.
func (e *Executor) GetRefusal() *measurement.RefusalError { return e.refusal }

// GetWaitingStage returns the stage that keeps the engine's batches from running, or "".
func (e *Executor) GetWaitingStage(now time.Time) measurement.Stage {
	switch {
	case e.backoff.IsActive(now), e.calibrator.IsNetworkOccupied(), e.issuer.HasEarlierStandingGrant():
		return measurement.StageBackOff
	case !e.rules.isReady:
		return measurement.StageCalibrate
	case e.floodTest.IsRunning():
		return measurement.StageFloodTest
	case e.pairs.IsFillingFirst():
		return measurement.StageFill
	}
	return ""
}

// handleAnomalies reacts to the signs of another cluster, and of harm to the network.
func (e *Executor) handleAnomalies(now time.Time) {
	for _, anomalies := range e.fleet.Anomalies {
		if anomalies.HasForeignEcho {
			e.handleForeignEcho(anomalies.HasForeignLayers, now)
		}
		if peer := anomalies.StagedEchoPeer; peer != nil && uint(*peer) < uint(len(e.rules.bumps)) {
			e.calibrator.HandleEcho(*peer)
		}
		e.breaker.RecordIncompleteWrites(anomalies.IncompleteWriteCount, now)
	}
	e.fleet.Anomalies = nil
	if burstTime, isKnown := e.guard.GetBurstTime(); e.isBeaconDue && e.calibrator.CanSendMessages() && isKnown && now.After(burstTime) {
		e.sendBeacon(now)
	}
	testedCount := int(e.rules.tested.Count())
	closedCount := e.breaker.ConfirmClosedPeers(testedCount, e.countClosedPeers(now), now)
	e.refusal = cmp.Or(e.refusal, e.backoff.CheckTimeout(now), e.breaker.CheckPeers(testedCount, closedCount))
}

// disconnectFailingPeers gives up the peers that accept connections and no marked message. As available
// peers they would delay every batch, and stay members of the exclusive channels without being staged.
func (e *Executor) disconnectFailingPeers(now time.Time) {
	for _, peer := range append(e.issuer.TakeFailingPeers(e.placement), e.calibrator.TakeNonStoringPeers()...) {
		e.logger.Warn("a peer accepts no marked message; disconnecting it", "sweep", e.sweep.ID, "peer", e.placement.Roster.Peers[peer].ID)
		e.placement.DisconnectPeer(peer, now)
	}
}

// SetUnlistedPeers takes the peers that the latest reading of the directory lacks, and that the roster still lists.
func (e *Executor) SetUnlistedPeers(peers []measurement.PeerIndex) {
	e.unlisted.ClearAll()
	for _, peer := range peers {
		e.unlisted.Set(uint(peer))
	}
}

// countClosedPeers counts the tested peers that are listed and reject working probers.
func (e *Executor) countClosedPeers(now time.Time) int {
	var unavailableCount, lostCount int
	for index := range e.rules.tested.Difference(&e.placement.Available).Difference(&e.unlisted).EachSet() {
		if peer := measurement.PeerIndex(index); e.placement.Roster.Listed[peer] && !e.placement.IsDisconnected(peer) {
			if unavailableCount++; e.placement.IsLost(peer, now) {
				lostCount++
			}
		}
	}
	if e.placement.Available.None() { // no prober is known to work
		unavailableCount = 0
	}
	switch {
	case e.breaker.TrackUnavailablePeers(int(e.rules.tested.Count()), unavailableCount, now):
		return unavailableCount
	case e.placement.MayHaveOccupiedSlots(now):
		return 0
	}
	return lostCount
}

func (e *Executor) handleForeignEcho(hasLayers bool, now time.Time) {
	isEstablished := e.sweep.BatchCount > 0 || e.record.LastHorizonBatch != 0 ||
		slices.ContainsFunc(e.batches, func(b *batch) bool { return b.release != nil && b.isProbe() })
	if !e.backoff.IsActive(now) {
		e.logger.Warn("another cluster is probing the network; backing off", "sweep", e.sweep.ID, "established", isEstablished)
	}
	e.isBeaconDue = e.backoff.RecordForeignEcho(hasLayers, isEstablished, now) || e.isBeaconDue
	for _, b := range e.batches {
		// The foreign messages may have pushed a marker over a flood limit. A batch whose check
		// has started is not affected, because the echoes of its bursts came before this one.
		if b.isProbe() && (b.State == source.Spreading || b.State == source.AwaitingHits) {
			b.enterState(source.Finished, now)
			b.IsVoid, e.outcomes = true, append(e.outcomes, Outcome{Batch: b.Batch.ID})
			e.saveBatch(b)
		} else if !isEstablished && b.State <= source.Staging {
			e.abandonBatch(b, now)
		}
		b.providesChannel = b.providesChannel && isEstablished
	}
	if !isEstablished {
		e.pool.RemoveAllChannels(now)
		e.calibrator.RepeatPresenceTest()
		e.hasSeed = false
	}
}

// sendBeacon injects a lone release, which makes a sweep that is not established yield.
func (e *Executor) sendBeacon(now time.Time) {
	if e.isBeaconDue = false; !e.backoff.IsActive(now.Add(e.guard.Spacing)) {
		return // the next batch has the same effect
	}
	payload := &control.Payload{Messages: []gossip.Message{measurement.Slot{Channel: e.allocateChannel()}.NewRelease()}}
	group := e.issuer.NewGroup(0, func(grant.Result) {}, now)
	_, origins := e.placement.Available.Intersection(&e.rules.tested).NextSetMany(0, make([]uint, beaconOriginCount))
	for _, origin := range origins {
		if senders := e.placement.ListSenders(measurement.PeerIndex(origin)); len(senders) > 0 {
			group.AddExchange(senders[len(senders)-1], control.Write{Peer: measurement.PeerIndex(origin), Allowance: 1}, payload)
		}
	}
}
