package execute

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/leader/pacing"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
)

// openChains lets consecutive open batches share channels.
//
// A peer that joins while a release spreads gets it from its last neighbors only, and possibly
// late, but the next release on time. It would relay both bursts in one flood window. It cannot
// relay a batch that continues an older channel, so new channels start a link delay apart.
// Batches that may share a window are safer apart: a late one would release its successors.
type openChains struct {
	// tails holds the latest batch of each of at most two channels, the older channel first.
	tails []*batch
	// startedAt and usedAt are the predicted releases of the newer channel's first batch, and of the latest batch.
	startedAt, usedAt time.Time
}

func (c *openChains) startChain(b *batch, startAt time.Time) {
	c.tails, c.startedAt, c.usedAt = append(c.tails[max(0, len(c.tails)-1):], b), startAt, startAt
}

// startsChannel reports whether a peer that has just joined can relay the last message of b.
func (b *batch) startsChannel() bool {
	return b.Slot.ReleaseSequence == 0 || slices.Contains(b.Keys, measurement.Key{Channel: b.Slot.Channel})
}

// getJoinerWait returns how much longer than the spacing b must wait, because a joiner can relay both it and the
// batch before it. The chains prevent that, except after idle time or a release that came later than predicted.
func (r *releaser) getJoinerWait(b *batch) time.Duration {
	if previous := r.findLatestReleased(); previous != nil && previous.startsChannel() &&
		b.Batch.Members == nil && b.Slot.Channel >= previous.Slot.Channel && !pacing.ShouldShareWindows(&r.guard) &&
		(!b.Kind.IsAtomic() || previous.isProbe() || b.CountMessages()+previous.CountMessages() > r.guard.Limit) {
		return r.guard.Lateness
	}
	return 0
}

func (e *Executor) predictRelease(now time.Time) time.Time {
	return clock.GetLater(e.estimateNextStart(e.listUnreleased(), now), now.Add(timing.StagingTime))
}

// assignOpenSlot sets the slot of an open batch that is not queued yet, and reports whether
// b is the last open batch on its channel.
func (e *Executor) assignOpenSlot(b *batch, now time.Time) (isLast bool) {
	c, startAt := &e.chains, e.predictRelease(now)
	interval := e.getChannelInterval()
	c.tails = slices.DeleteFunc(c.tails, func(tail *batch) bool { return tail.IsVoid || tail.State == source.Finished && tail.release == nil })
	isAlone := startAt.Sub(c.usedAt) > e.rules.expiry.Shortest/6 || len(e.batches) > 0 && e.batches[len(e.batches)-1].Batch.Members != nil
	switch age := startAt.Sub(c.startedAt); {
	case !b.isProbe() || pacing.ShouldShareWindows(&e.guard) || isAlone:
		b.Slot.Channel, c.tails, isLast = e.allocateChannel(), nil, true
	case len(c.tails) == 0 || len(c.tails) == 1 && age >= interval:
		b.Slot.Channel = e.allocateChannel()
		c.startChain(b, startAt)
	default:
		b.Slot = c.tails[0].Slot
		b.Slot.ReleaseSequence += 1 + uint32(len(c.tails[0].Batch.Layers))
		// A joiner keeps all versions of the channel staged.
		isFull := int(b.Slot.ReleaseSequence)+len(b.Batch.Layers)+1+pacing.MaxLayerCount >= gossip.MaxStagedPerChannel
		if c.tails[0], isLast = b, isFull || len(c.tails) == 2 && age+e.guard.Spacing >= interval; isLast {
			c.tails = c.tails[1:]
		}
	}
	c.usedAt = startAt
	return isLast
}
