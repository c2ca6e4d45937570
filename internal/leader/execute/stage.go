package execute

import (
	"slices"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/failpoint"
	"gossipmap/internal/timing"
)

// stager writes the versions of the batches in the staging queue.
type stager struct {
	*batchQueue
	*releaseSchedule
	placement *fleet.Placement
	issuer    *grant.Issuer
	rules     *peerRules
}

// stageNextBatch returns the batch once its release need not wait for more peers, or nil.
func (s stager) stageNextBatch(now time.Time) *batch {
	queue := s.listUnreleased()
	if len(queue) == 0 {
		return nil
	}
	b := queue[0]
	if b.State == source.Queued {
		s.startStaging(b, now)
	}
	if age := now.Sub(b.EnteredAt); age > timing.MaxStagedTime || age > s.rules.expiry.Shortest*2/3 && !b.Kind.IsAtomic() { // a frame stages nothing
		s.abandonBatch(b, now)
		return nil
	}
	isStaged := s.stagePeers(b, nil, now)
	if len(queue) > 1 && queue[1].isProbe() {
		next := queue[1]
		if !isStaged && next.State == source.Queued && s.issuer.GetCommonCapacity(s.placement) < s.guard.Limit {
			s.startStaging(next, now)
		}
		next.progressAt = now // its timeout starts once it is the first
		s.stagePeers(next, b, now)
	}
	if !s.placement.IsStable(now) {
		b.progressAt = now
	} else if isStaged || now.Sub(b.progressAt) > timing.StagingTimeout {
		return b
	}
	return nil
}

func (s stager) startStaging(b *batch, now time.Time) {
	b.enterState(source.Staging, now)
	b.peers, b.stagingStartAt, b.progressAt = make([]peerProgress, len(s.rules.bumps)), now, now
	for peer := range measurement.PeerIndex(len(b.peers)) {
		if !b.isProbe() {
			b.peers[peer].isStaged = s.placement.Roster.Listed[peer] && s.placement.IsLive(peer)
		} else if s.rules.tested.Test(uint(peer)) && b.Batch.Members.Contains(peer) || b.gapSinks.Test(uint(peer)) {
			b.waiting = append(b.waiting, peer)
		}
	}
	for _, prober := range s.fleet.Probers {
		if prober.IsActive() {
			b.sendWatch(prober, listWatchedPeers(prober, s.placement))
		}
	}
	s.hasScopeChanged = true
}

// stagePeers grants the versions that peers lack, and reports whether no awaited peer does. If previous
// is still being staged, only its staged peers with stalled writes get any, so that none of their credits is idle.
func (s stager) stagePeers(b, previous *batch, now time.Time) bool {
	if len(b.waiting) == 0 {
		return true
	}
	// A prober in another region than its peer, or with a slow connection, has no time to wait for the end of the wave.
	near, far, isStaged := s.issuer.NewGroup(b.Batch.ID, b.applyWriteResult, now), s.issuer.NewGroup(b.Batch.ID, b.applyWriteResult, now), true
	near.SendWindow = s.findSendWindow(now)
	lacksFrame := func(measurement.PeerIndex) bool { return false } // such a peer may need all credits for its injection
	if index := slices.Index(s.batches, b); index > 0 && s.batches[index-1].Kind.IsFrame() && s.batches[index-1].State == source.Spreading {
		frame := s.batches[index-1]
		b.progressAt = now
		lacksFrame = func(peer measurement.PeerIndex) bool { return frame.hasPeer(peer) && !frame.peers[peer].isReleased }
	}
	awaitedCapacity := min(b.roles.layerCount, s.issuer.GetCommonCapacity(s.placement))
	b.waiting = slices.DeleteFunc(b.waiting, func(peer measurement.PeerIndex) bool {
		progress := &b.peers[peer]
		if progress.isStaged || progress.delivered == b.getAllLayers() {
			return true
		}
		if s.placement.IsAvailable(peer) {
			isStaged = isStaged && s.issuer.GetCapacity(peer) < awaitedCapacity
			isDue := previous == nil || previous.hasPeer(peer) && previous.peers[peer].isStaged && s.issuer.GetCapacity(peer) < s.guard.Limit
			if isDue && !lacksFrame(peer) && (progress.pending == nil || progress.pending.IsStalled) {
				s.stagePeer(b, near, far, peer, now)
			}
		}
		return false
	})
	return isStaged
}

func (s stager) stagePeer(b *batch, group, farGroup *grant.Group, peer measurement.PeerIndex, now time.Time) {
	progress, senders := &b.peers[peer], s.placement.ListSenders(peer)
	isFar := len(senders) > 0 && senders[0].Region != s.placement.Roster.Peers[peer].Region
	if isFar || len(senders) > 0 && senders[0].SlowPeers[peer] > 1 {
		group = farGroup
	}
	if progress.openWriteCount > 0 && !progress.isQueried { // the stalled write has usually arrived
		b.grantWrite(group, senders, control.Write{Peer: peer})
		return
	}
	missing, capacity := b.getAllLayers()&^progress.delivered, s.issuer.GetCapacity(peer)
	count := min(missing.Count(), capacity)
	// A stalled write keeps more credits until its lease ends, and a standing grant until it is replaced or fenced.
	if len(senders) > 0 && (progress.openWriteCount > 0 || s.issuer.Ledger.HasForeignStandingGrant(peer, senders[0].Incarnation)) {
		count = min(count, s.issuer.Ledger.GetAllowance(peer, senders[0].Incarnation, now))
	}
	if count > 0 {
		write := control.Write{Peer: peer, Layers: b.selectLayers(peer, missing, count), Allowance: max(count, s.issuer.GetOwnerAllowance(peer, s.placement))}
		if isFar && capacity < s.guard.Limit { // two round trips and a wait for credits can outlast the lease
			write.FrameSize = count
		} else if capacity < s.guard.Limit && group != farGroup { // a further stall then leaves more credits
			write.FrameSize = (count + 2) / 3
		}
		if failpoint.IsActive("no-credit-reserve") && len(senders) > 1 && b.grantWrite(group, senders[1:], write) {
			progress.pending = nil // only the ledger would keep the owner from repeating the write
		}
		if progress.pending == nil {
			senders = senders[:min(1, len(senders))]
		}
		b.grantWrite(group, senders, write)
	}
}

// selectLayers returns count of the missing layers of peer, its decoys last. A
// partly staged peer copies decoys from a neighbor, and must not hold its own too.
func (b *batch) selectLayers(peer measurement.PeerIndex, missing measurement.LayerMask, count int) measurement.LayerMask {
	if count == missing.Count() {
		return missing
	}
	var selected measurement.LayerMask
	for _, isDecoy := range []bool{false, true} {
		for layerIndex, rank := range b.roles.listRanks([]measurement.PeerIndex{peer}) {
			if selected.Count() < count && missing.Contains(layerIndex) && (rank < measurement.BlockerRank) == isDecoy {
				selected |= 1 << layerIndex
			}
		}
	}
	return selected
}
