package execute

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// RecordAlarm ends all batches without a result, and continues with channel pairs.
func (e *Executor) RecordAlarm(alarmAt, now time.Time) {
	e.sweep.AlarmAt = alarmAt
	for _, b := range e.listUnreleased() {
		e.abandonBatch(b, now)
	}
	e.discardBatchesBeforeAlarm(now)
	e.outcomes = nil
}

// discardBatchesBeforeAlarm runs in each step, because an earlier leader can have saved the alarm and not its state.
func (e *Executor) discardBatchesBeforeAlarm(now time.Time) {
	if !e.sweep.ReusesChannels() {
		return
	}
	e.pool.EndCanaryTest()
	for _, b := range e.batches {
		if b.release != nil && b.state < batchFinished && !b.Batch.ReleasedAt.After(e.sweep.AlarmAt) {
			b.enterState(batchFinished, now)
			b.IsVoid = true
			e.saveBatch(b)
		}
	}
}

// GetSupply describes the channel pairs to the next batch. It is zero in a sweep without them.
func (e *Executor) GetSupply(now time.Time) measurement.PairSupply {
	return e.describePairs(e.predictRelease(now))
}

func (e *Executor) describePairs(releaseAt time.Time) measurement.PairSupply {
	if !e.sweep.ReusesChannels() {
		return measurement.PairSupply{}
	}
	pairs := &e.pool.Pairs
	return measurement.PairSupply{Pairs: pairs.ListStatuses(releaseAt), LayerCount: pairs.GetLayerCount(), GossipLeft: e.countGossipLeft()}
}

func (e *Executor) countGossipLeft() int {
	return max(0, e.pool.Pairs.CountGossipLeft()-e.countQueuedMessages())
}

func (q *batchQueue) countQueuedMessages() (count int) {
	for _, b := range q.listUnreleased() {
		count += b.countMessages()
	}
	return count
}

// countMessages returns the number of keys that the release of b adds to the pool of a hidden peer.
func (b *batch) countMessages() int { return max(1, b.countReleases()) + len(b.Batch.Layers) }

// queuePairFrame queues a seed or a fill if one is due. It reports whether the engine gets no batch now.
func (e *Executor) queuePairFrame(demand measurement.ChannelDemand, queue []*batch, releaseAt, now time.Time) bool {
	if e.discardBatchesBeforeAlarm(now); !e.sweep.ReusesChannels() {
		return false
	}
	if index := slices.IndexFunc(queue, func(b *batch) bool { return b.isSeed() }); index >= 0 {
		return !e.pool.Pairs.HasFilled() || queue[index].Frame != nil && queue[index].Frame.IsFill()
	}
	pairs := &e.pool.Pairs
	frame := pairs.BuildSeedFrame(releaseAt)
	if frame == nil {
		frame = pairs.BuildFillFrame(demand.PairCount, e.countGossipLeft(), e.allocateChannel, now)
	}
	if frame == nil && e.isEngineIdle && len(queue) == 0 {
		frame = pairs.BuildFillerFrame(e.rules.budget-slices.Max(e.predictBacklog(nil, len(e.rules.bumps), releaseAt)), e.allocateChannel, now)
	}
	hasOpenBatch := slices.ContainsFunc(e.batches, func(b *batch) bool { return !b.isSeed() && b.Batch.Members == nil && b.state <= batchSaving })
	if frame == nil {
		// An open batch provides a channel itself.
		needsSeed := e.countGossipLeft() > 0 && (!hasOpenBatch || pairs.Ignore.NeedsChannel()) && pairs.NeedsSpareChannel(now)
		if needsSeed {
			e.queueLoneSeed(now)
		}
		return needsSeed
	}
	e.counters.LastBatch++
	b := &batch{enteredAt: now}
	b.Batch, b.Slot, b.Frame = measurement.Batch{ID: e.counters.LastBatch, Sweep: e.sweep.ID}, frame.GetSlot(), frame
	e.batches = append(e.batches, b)
	e.saveBatch(b)
	return true
}

// isFilling reports whether a fill frame is about to be released or is spreading, or whether another must follow.
func (e *Executor) isFilling(now time.Time) bool {
	return slices.ContainsFunc(e.batches, func(b *batch) bool {
		switch {
		case b.Frame == nil || !b.Frame.IsFill():
			return false
		case b.state <= batchStaging:
			return e.guard.CountOverlap(now.Add(timing.StagingTime))+len(b.Frame.Keys) <= e.rules.budget || e.guard.PathReserve <= e.guard.Spacing
		}
		return b.state < batchFinished || b.Frame.Head != nil && now.Sub(b.enteredAt) < timing.StagingTime
	})
}

// canReleaseFrame reports whether the seeds of b are due, and most peers have the credits for its whole frame.
func (r *releaser) canReleaseFrame(b *batch, startAt, now time.Time) bool {
	if !r.pool.Pairs.IsFrameDue(b.Frame, startAt) {
		return false
	}
	var freeCount uint
	for peer := range r.placement.Available.EachSet() {
		if r.issuer.Ledger.GetAllowance(measurement.PeerIndex(peer), 0, now) >= len(b.Frame.Keys) {
			freeCount++
		}
	}
	return !b.Frame.IsFill() || 2*freeCount >= r.placement.Available.Count() || now.Sub(b.stagingStartAt) > timing.StagingTimeout
}

// canInjectFrame is false once no peer may get the frame of b from a prober. A non-expiring relay that
// has started since the frame spread would learn it from that peer.
func (r *releaser) canInjectFrame(b *batch) bool {
	return b.spreadEndAt.IsZero() && !b.isRestored && len(b.Frame.Keys) <= r.rules.budget
}

// omitUnreachedPeers stops waiting for the peers that lack the frame of b, once no stalled injection can bring it to them.
// Until then they could relay it together with a later release.
func (r *releaser) omitUnreachedPeers(b *batch, now time.Time) {
	isLate := b.lastWriteEndAt.Sub(b.spreadEndAt) > timing.CreditReturn && now.Sub(b.lastWriteEndAt) < r.sweep.Settings.AbsenceHorizon
	if len(b.waiting) > 0 && !r.canInjectFrame(b) && !isLate && !b.describeRelay().HasOpenWrites {
		b.waiting = slices.DeleteFunc(b.waiting, func(peer measurement.PeerIndex) bool { return !b.spreadEndAt.IsZero() || b.peers[peer].isQueried })
	}
}

// recordShortFillEcho takes an echo of the frame of b that has the first message and lacks the last.
func (r *releaser) recordShortFillEcho(b *batch, update fleet.Update, now time.Time) {
	if update.EchoLength == 0 || update.EchoLength >= len(b.Frame.Keys) {
		return
	}
	r.lowerBudget(update.EchoLength)
	r.pool.Pairs.DiscardFill(b.Frame, now)
}

// listRelays returns one element for each channel that b releases.
func (b *batch) listRelays() []channel.Relay {
	relay := b.describeRelay()
	if b.Frame == nil {
		return []channel.Relay{relay}
	}
	var relays []channel.Relay
	for index, key := range b.Frame.Keys {
		if index == 0 || key.Channel != b.Frame.Keys[index-1].Channel {
			relay.Slot = measurement.Slot{Channel: key.Channel, ReleaseSequence: key.Sequence}
			relays = append(relays, relay)
		}
	}
	return relays
}

func (b *batch) listConfirmed() *bitset.BitSet {
	confirmed := bitset.New(uint(len(b.peers)))
	for peer, progress := range b.peers {
		confirmed.SetTo(uint(peer), progress.isReleased)
	}
	return confirmed
}

// fitPairShape limits the shape of a batch on a pair to what its filled channel can repeat, and reports whether the batch may be planned.
// A relay that has only the body of the fill releases all of it with that batch, however few layers it has. The sink roles leave
// room for as many of an earlier batch, because the repetition cannot avoid the peers that have those.
func (e *Executor) fitPairShape(request *PlanRequest, chainLength int, hasShape bool) bool {
	roleCount := max(1, (e.rules.budget-1-request.choice.Channel.CountBlockers())/chainLength/2)
	if !hasShape && !request.PairUse.IsControl { // the guard holds the release until it fits
		request.Shape, request.SinkRoleLimits = measurement.Shape{LayerCount: request.Supply.LayerCount, SinkRoleLimit: roleCount}, nil
		hasShape = true
	}
	request.SinkRoleCap = min(roleCount, cmp.Or(request.SinkRoleCap, roleCount))
	return hasShape
}
