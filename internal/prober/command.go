package prober

import (
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

func (p *Prober) applyCommand(command *control.Command) {
	if command.Scope != nil {
		p.applyScope(*command.Scope)
	}
	if now := p.Runtime.ReadClock(); p.Indexer != nil && (command.Scope != nil || now >= p.nextIndexAt) && len(p.scope.StagedVersions) > 0 {
		p.nextIndexAt = now + gossip.FloodWindow/2 // the Indexer forgets, and a witness needs them without any grant
		p.logProtocolError(p.Indexer.IndexVersions(p.scope.StagedVersions[0].Channel, p.scope.StagedVersions))
	}
	if command.CutRound != nil {
		p.applyCutRound(command.CutRound)
	}
	for _, assignment := range command.Assignments {
		p.applyAssignment(assignment)
	}
	for _, index := range command.Live {
		if peer := p.peersByIndex[index]; peer != nil {
			peer.markLive()
		}
	}
	if command.Shard != nil {
		p.applyShard(command.Shard)
	}
	for _, watch := range command.Watches {
		p.applyWatch(watch)
	}
	for _, grant := range command.Grants {
		p.applyGrant(grant)
	}
	if command.Standing != nil {
		p.applyStandingGrant(command.Standing)
	}
	for _, check := range command.Checks {
		p.applyCheck(check, command.IsFleetSteady)
	}
	if p.round != nil {
		p.round.addTasks(command.CutTasks)
	}
	for _, id := range command.Acknowledged {
		p.applyAcknowledgement(id)
	}
}

func (p *Prober) applyScope(scope control.Scope) {
	now := p.Runtime.ReadClock()
	if scope.Sweep != p.scope.Sweep || !scope.SweepStartedAt.Equal(p.scope.SweepStartedAt) {
		p.removeAllPeers()
		clear(p.slotIndexes)
		p.round = nil
		p.slots, p.batches, p.checks = nil, nil, nil // the leader waits for the credits of an earlier sweep
		p.writes, p.updates, p.sweepJoinedAt = nil, updateLog{}, now
		p.standing.grant, p.standing.presencePeriod = nil, 0
		if p.Configurer != nil && scope.Sweep != 0 {
			p.logProtocolError(p.Configurer.ConfigureSweep(scope.Parameters))
		}
	}
	p.scope = scope
	p.batches = slices.DeleteFunc(p.batches, func(batch *batchRecorder) bool { return !slices.Contains(scope.Batches, batch.id) })
	p.updates.discardInactive(scope.Batches, now)
	maps.DeleteFunc(p.usedGrants, func(_ grantKey, deadline time.Duration) bool { return now-deadline > timing.GrantLifetime })
}

// removeAllPeers closes every peer connection, and stops all dials until the next assignment.
func (p *Prober) removeAllPeers() {
	for _, peer := range p.peers {
		peer.removeFromProber()
	}
	for _, peer := range p.peersByIndex { // the rest have no connection, so their order has no effect
		peer.removeFromProber()
	}
	p.dials, p.peers, p.usable, p.session.reportedUsable = newDialScheduler(), nil, bitset.New(0), nil
}

func (p *Prober) applyAssignment(assignment control.Assignment) {
	peer, class := p.peersByIndex[assignment.Peer], dialFirst
	if assignment.IsDeferred {
		class = dialDeferred
	}
	if peer != nil && (peer.entry.ID != assignment.Entry.ID || !peer.entry.HasSameAddresses(assignment.Entry)) {
		peer.replaceEntry(assignment.Entry)
	}
	if peer == nil {
		peer = &peerConnection{prober: p, index: assignment.Peer, entry: assignment.Entry}
		p.peersByIndex[peer.index] = peer
	} else if peer.dialClass != dialDeferred {
		class = peer.dialClass
	}
	if peer.isAssigned = true; class == dialRetry || class == dialLive && !peer.isUsable() { // a new leader has not seen the failure
		p.dials.reportFailure(peer)
	}
	p.dials.scheduleDial(peer, class)
}

func (p *Prober) applyShard(shard *bitset.BitSet) {
	for index, peer := range p.peersByIndex {
		if shard.Test(uint(index)) || !peer.isAssigned {
			continue
		}
		if peer.isAssigned, peer.lastBatch = false, nil; peer.dialClass != dialLive {
			peer.removeFromProber()
		} else if len(p.batches) > 0 {
			peer.lastBatch = p.batches[len(p.batches)-1]
		}
	}
	now := p.Runtime.ReadClock()
	p.maintainPeers(now)
	p.dials.startDials(now)
}

func (p *Prober) applyWatch(watch *control.Watch) {
	batch := p.findBatch(watch.Batch)
	if batch == nil {
		batch = newBatchRecorder(watch, len(p.slots), p.Runtime.ReadClock())
		p.batches = append(p.batches, batch)
	}
	for index, peer := range watch.Peers {
		batch.getPeer(p.getSlotIndex(peer)).ranks = watch.Ranks[index*watch.LayerCount:][:watch.LayerCount]
	}
	if p.Indexer != nil {
		versions := []gossip.Message{batch.NewRelease()}
		for _, peer := range watch.Peers {
			versions = append(versions, batch.appendVersions(nil, peer, p.getSlotIndex(peer))[1:]...)
		}
		p.logProtocolError(p.Indexer.IndexVersions(batch.Channel, versions))
	}
}

func (p *Prober) logProtocolError(err error) {
	if err != nil {
		p.Logger.Error("the peer protocol cannot represent the sweep's messages", "error", err)
	}
}

func (p *Prober) findBatch(id measurement.BatchID) *batchRecorder {
	if index := slices.IndexFunc(p.batches, func(batch *batchRecorder) bool { return batch.id == id }); index >= 0 {
		return p.batches[index]
	}
	return nil
}
