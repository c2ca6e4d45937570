package prober

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/timing"
)

// write is a granted write that has not ended. It implements request.
type write struct {
	control.Write
	prober *Prober
	grant  *control.Grant
	// batch is nil for an exchange.
	batch       *batchRecorder
	ranks       []uint32
	slot        slotIndex
	hasStarted  bool
	unsentCount int
	// dueAt is when the first frame may be sent.
	dueAt time.Duration
}

// grantKey identifies a grant among those of all stores.
type grantKey struct {
	sweepStartNanoseconds int64
	id                    control.GrantID
}

func (p *Prober) applyGrant(grant *control.Grant) {
	batch, key := p.findBatch(grant.Batch), grantKey{p.scope.SweepStartedAt.UnixNano(), grant.ID}
	if _, isUsed := p.usedGrants[key]; isUsed || batch == nil && grant.Batch != 0 {
		return
	}
	p.usedGrants[key] = grant.Deadline
	schedule := sendWindow{max(p.Runtime.ReadClock(), grant.NotBefore), grant.AnswerBy}
	writes := make([]write, len(grant.Writes))
	for index, granted := range grant.Writes {
		w := &writes[index]
		*w = write{Write: granted, prober: p, grant: grant, batch: batch, slot: p.getSlotIndex(granted.Peer)}
		switch w.dueAt = schedule.getDueTime(p.slots[w.slot].peer); {
		case batch != nil && batch.hasPeer(w.slot):
			w.ranks, w.dueAt = batch.getPeer(w.slot).ranks, w.dueAt-w.getReleaseLead()
		case batch != nil || w.PayloadIndex >= len(grant.Payloads): // a new leader repeats an exchange without its payload
			w.reportFailure()
			continue
		}
		w.unsentCount = len(w.listMessages())
		w.sendOrQueue()
	}
}

func (w *write) sendOrQueue() {
	if !w.trySend() {
		w.prober.writes = append(w.prober.writes, w)
	}
}

func (p *Prober) advanceWrites(now time.Duration) {
	p.writes = slices.DeleteFunc(p.writes, func(w *write) bool { return now >= w.dueAt && w.trySend() })
}

// trySend sends the next frame or ends the write. It returns false if the write must wait.
func (w *write) trySend() bool {
	p, slot := w.prober, &w.prober.slots[w.slot]
	now, peer, count := p.Runtime.ReadClock(), slot.peer, min(w.unsentCount, w.FrameSize)
	if now >= w.grant.Deadline || peer == nil || !peer.isUsable() {
		w.reportFailure()
		return true
	}
	freeCount := w.Allowance - slot.countCreditsInUse(now)
	if slot.hasStandingFrame() { // the leader reserves only the higher of the two allowances
		freeCount = 0
	}
	if w.batch != nil && freeCount > 0 { // shorter writes could otherwise take each credit that returns
		count = min(count, freeCount)
	}
	switch {
	case now < w.dueAt || !isMarkerDue(w.grant, peer.stream, now) || count > max(0, freeCount) || !peer.stream.canQuery(now):
		return false
	case !w.hasStarted && !w.Release && w.grant.Markers == nil && !p.takeQuota():
		return false
	}
	messages, query := w.listMessages(), []gossip.Message(nil)
	messages, w.hasStarted = messages[len(messages)-w.unsentCount:][:count], true
	if w.unsentCount -= count; w.unsentCount == 0 {
		query = w.buildQuery()
	}
	slot.frames = append(slot.frames, sentFrame{request: w, messageCount: count, freeAt: w.grant.Deadline + timing.StalledWriteLifetime + timing.CreditReturn})
	p.Statistics.MessageCount += count
	if w.batch != nil {
		w.batch.recordWrite(w, peer.stream)
	}
	p.sendFrame(w, peer, messages, query, now)
	return true
}

func (w *write) buildQuery() []gossip.Message {
	if w.batch == nil {
		return w.grant.Payloads[w.PayloadIndex].Query
	}
	w.prober.queryBuffer = w.batch.appendVersions(w.prober.queryBuffer[:0], w.Peer, w.slot)
	return w.prober.queryBuffer
}

func (w *write) reportFailure() {
	w.prober.updates.addEvent(control.UpdateFailed, w.grant.Batch, w.grant.ID, w.prober.Runtime.ReadClock(), w.Peer)
}

func (w *write) handleAnswer(stream *Stream, held []bool, roundTrip time.Duration, received Timestamp) {
	if w.prober.slots[w.slot].returnCredits(w, received.At+timing.CreditReturn); w.unsentCount > 0 {
		w.sendOrQueue()
		return
	}
	updates := &w.prober.updates
	update := updates.addEvent(control.UpdateAnswered, w.grant.Batch, w.grant.ID, received.At, w.Peer)
	if w.batch == nil {
		update.Answers = append(update.Answers, control.Answer{Held: packBits(held), RoundTrip: roundTrip, IsUpperBound: received.IsUpperBound})
		return
	}
	w.batch.recordInjection(w.grant, w.Write, stream, held, roundTrip, received)
	if !w.Release && !slices.Contains(held[1:], false) {
		updates.addEvent(control.UpdateStaged, w.batch.id, 0, received.At, w.Peer)
	}
	if held[0] {
		updates.addEvent(control.UpdateReleased, w.batch.id, 0, received.At-stream.getLeg(), w.Peer)
	} else if stored := packBits(held[1:]) & uint64(w.Layers); stored != 0 && stored != uint64(w.Layers) && !w.mayFollowGap() {
		w.prober.anomalies.IncompleteWriteCount++
	}
}

// mayFollowGap reports whether the peer can have reached its limit of staged messages, because
// it has relayed none of the recent batches on the channel.
func (w *write) mayFollowGap() bool {
	return w.batch.ReleaseSequence > 0 && !slices.ContainsFunc(w.prober.batches, func(earlier *batchRecorder) bool {
		return earlier.Channel == w.batch.Channel && earlier.ReleaseSequence+gossip.MaxStagedPerChannel/2 > w.batch.ReleaseSequence && earlier.getPeer(w.slot).trace.EchoAt != 0
	})
}

// handleLoss ends the write only if the peer closed the connection. Otherwise its frame can still arrive.
func (w *write) handleLoss(isClosedByPeer bool) {
	if isClosedByPeer {
		w.prober.slots[w.slot].returnCredits(w, w.prober.Runtime.ReadClock()+timing.CreditReturn)
		w.reportFailure()
	}
}

func packBits(values []bool) (packed uint64) {
	for index, isSet := range values {
		if isSet {
			packed |= 1 << index
		}
	}
	return packed
}
