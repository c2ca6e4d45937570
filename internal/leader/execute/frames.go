package execute

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// maxFrameStartCount limits the sets of origins that get a frame while it reaches few peers.
const maxFrameStartCount = 4

// After atomicFrameTimeout, an atomic frame no longer waits for the peers that have had no credits for it.
const atomicFrameTimeout = 15 * time.Second

// frameSpread follows the latest released frame that has few origins.
type frameSpread struct {
	// region is that of the latest origins, which got the frame at startedAt.
	region     string
	startedAt  time.Time
	startCount int
}

func (b *batch) hasFewOrigins() bool { return b.Kind.IsFrame() && !b.Kind.IsAtomic() }

// prepareFrame reports whether the frame of b can start at startAt.
func (r *releaser) prepareFrame(b *batch, startAt, now time.Time) bool {
	if !b.source.PrepareRelease(&b.Entry, startAt, now) {
		return false
	}
	if b.Kind.IsAtomic() {
		return true
	}
	if b.Keys = b.Keys[:r.getFrameLength(b)]; len(r.chooseFrameOrigins(b, now)) == 0 {
		r.nextGuardAt = now.Add(backlogInterval)
		return false
	}
	return true
}

// followsOnlyBeacons reports whether each unsettled release is a beacon that all tested peers have
// confirmed. A beacon has many origins, so hardly any other peer gets it late.
func (r *releaser) followsOnlyBeacons() bool {
	return !slices.ContainsFunc(r.batches, func(b *batch) bool {
		if b.release == nil {
			return false
		}
		for peer := range r.rules.tested.EachSet() {
			if index := measurement.PeerIndex(peer); !b.hasPeer(index) || !b.peers[index].isStaged {
				return true
			}
		}
		return b.release.CopiedCount > 1
	})
}

// chooseFrameOrigins returns a few tested peers that lack the frame of b and have the credits for it. Unless
// its source selects them, they are in one region and, if possible, in another than the previous origins.
func (r *releaser) chooseFrameOrigins(b *batch, now time.Time) []measurement.PeerIndex {
	isAwaited := func(peer measurement.PeerIndex) bool {
		return r.placement.IsAvailable(peer) && b.hasPeer(peer) && b.peers[peer].isStaged
	}
	candidates := slices.DeleteFunc(channel.ListIndexes(r.placement.Available.Intersection(&r.rules.tested)), func(peer measurement.PeerIndex) bool {
		return !b.hasPeer(peer) || !b.peers[peer].isStaged || b.peers[peer].isReleased || r.issuer.Ledger.GetAllowance(peer, 0, now) < r.getFrameLength(b)
	})
	if origins, isSelected := b.source.SelectOrigins(&b.Entry, candidates, isAwaited); isSelected {
		return origins
	}
	regions := map[string][]measurement.PeerIndex{}
	for _, peer := range candidates {
		region := r.placement.Roster.Peers[peer].Region
		regions[region] = append(regions[region], peer)
	}
	if len(regions[r.frame.region]) < len(candidates) {
		delete(regions, r.frame.region)
	}
	var origins []measurement.PeerIndex
	for _, peers := range regions {
		if cmp.Or(len(peers)-len(origins), slices.Compare(peers, origins)) > 0 {
			origins = peers
		}
	}
	random := rand.New(rand.NewPCG(b.Slot.Channel+uint64(b.Slot.ReleaseSequence), uint64(r.frame.startCount)))
	random.Shuffle(len(origins), func(i, j int) { origins[i], origins[j] = origins[j], origins[i] })
	return origins[:min(len(origins), source.CountFrameOrigins(r.rules.tested.Count()))]
}

// chooseAtomicOrigins omits the peers whose probers would have to wait for credits, unless those are nearly all, or gossip would not reach them.
func (r *releaser) chooseAtomicOrigins(b *batch, now time.Time) []measurement.PeerIndex {
	origins := r.origins.Select(&b.Batch, true, b.waiting)
	ready := slices.DeleteFunc(slices.Clone(origins), func(peer measurement.PeerIndex) bool {
		return !r.unreached.Test(uint(peer)) && r.issuer.Ledger.GetAllowance(peer, 0, now) < len(b.Keys)
	})
	if 8*len(ready) < len(origins) {
		return origins
	}
	return ready
}

// getFrameLength is below the number of the keys of b if the budget has fallen since it was queued.
func (r *releaser) getFrameLength(b *batch) int { return min(len(b.Keys), r.rules.budget) }

// newReleaseGroup returns a group for injectRelease.
func (r *releaser) newReleaseGroup(b *batch, now time.Time) *grant.Group {
	if !b.Kind.IsFrame() {
		return r.issuer.NewGroup(b.Batch.ID, b.applyWriteResult, now)
	}
	b.source.RecordInjection(&b.Entry, now)
	return r.issuer.NewGroup(0, b.applyWriteResult, now)
}

// startFrame injects the frame of b at new origins.
func (r *releaser) startFrame(b *batch, now time.Time) {
	group := r.newReleaseGroup(b, now)
	group.NotBefore = b.release.StartAt
	for _, origin := range r.chooseFrameOrigins(b, now) {
		if r.injectRelease(b, group, origin) {
			r.frame.region = r.placement.Roster.Peers[origin].Region
		}
	}
	// A few isolated peers would otherwise lengthen each of the many gap frames by timing.MinSpreadTime.
	if b.Kind == source.KindGap && r.sweep.ReusesChannels() && len(b.Batch.Origins) > 0 && int(r.unreached.Count()) <= r.placement.GetToleratedCount() {
		for _, peer := range b.waiting {
			if r.unreached.Test(uint(peer)) {
				r.injectRelease(b, group, peer)
			}
		}
	}
	r.frame.startedAt, r.frame.startCount = now, r.frame.startCount+1
}

// restartFrame reports whether the frame of b must still spread by gossip, because most peers
// lack it. Its origins may be silent or isolated, or a fault may have lost their writes.
func (r *releaser) restartFrame(b *batch, now time.Time) bool {
	lackingCount := len(slices.DeleteFunc(slices.Clone(b.waiting), func(peer measurement.PeerIndex) bool { return !r.placement.IsAvailable(peer) }))
	switch {
	case !b.hasFewOrigins() || !b.spreadEndAt.IsZero() || 2*lackingCount <= int(r.placement.Available.Count()):
		return false
	case now.Sub(r.frame.startedAt) < 2*timing.MinSpreadTime:
		return true
	case r.frame.startCount >= maxFrameStartCount:
		return false
	}
	r.startFrame(b, now)
	return true
}

// injectFrame grants the frame of b as an exchange. The owner sends it, and the witness receives its echo.
func (r *releaser) injectFrame(b *batch, group *grant.Group, peer measurement.PeerIndex) bool {
	senders, pending, length := r.placement.ListSenders(peer), b.peers[peer].pending, r.getFrameLength(b)
	if len(senders) == 0 || pending != nil && !pending.IsStalled {
		return false
	}
	if b.payload == nil || len(b.payload.Messages) != length {
		b.payload = &control.Payload{}
		for _, key := range b.Keys[:length] {
			b.payload.Messages = append(b.payload.Messages, newSlot(key).NewRelease())
		}
	}
	write := control.Write{Peer: peer, Release: true, FrameSize: length, Allowance: r.guard.Limit}
	if b.Kind.IsAtomic() {
		write.Allowance = max(length, r.issuer.GetOwnerAllowance(peer, r.placement))
	}
	granted := group.AddExchange(senders[0], write, b.payload)
	if granted == nil {
		return false
	}
	if b.Kind.IsAtomic() {
		granted.FrameBatch = b.Batch.ID
	}
	b.recordWrite(granted, write)
	b.Batch.Origins = append(b.Batch.Origins, peer)
	return true
}

func newSlot(key measurement.Key) measurement.Slot {
	return measurement.Slot{Channel: key.Channel, ReleaseSequence: key.Sequence}
}

// canInjectFrame is false once no peer may get the atomic frame of b from a prober. A non-expiring relay that
// has started since the frame spread would learn it from that peer.
func (r *releaser) canInjectFrame(b *batch, now time.Time) bool {
	return b.spreadEndAt.IsZero() && !b.IsRestored && len(b.Keys) <= r.rules.budget && now.Sub(b.release.StartAt) < atomicFrameTimeout
}

// omitUnreachedPeers stops waiting for the peers that lack the frame of b, once no stalled injection can bring it to them.
// Until then they could relay it together with a later release.
func (r *releaser) omitUnreachedPeers(b *batch, now time.Time) {
	isLate := b.lastWriteEndAt.Sub(b.spreadEndAt) > timing.CreditReturn && now.Sub(b.lastWriteEndAt) < r.sweep.Settings.AbsenceHorizon
	if len(b.waiting) > 0 && !r.canInjectFrame(b, now) && !isLate && !b.describeRelay().HasOpenWrites {
		b.waiting = slices.DeleteFunc(b.waiting, func(peer measurement.PeerIndex) bool { return !b.spreadEndAt.IsZero() || b.peers[peer].isQueried })
	}
}

func (b *batch) recordSeedEchoes(update fleet.Update, now time.Time) {
	peers := slices.DeleteFunc(slices.Clone(update.Peers), func(peer measurement.PeerIndex) bool { return !b.hasPeer(peer) })
	for _, peer := range peers {
		b.echoed.Set(uint(peer))
	}
	if b.Kind.IsFrame() {
		b.source.RecordEchoes(&b.Entry, peers, update.EchoLength, now)
	}
}
