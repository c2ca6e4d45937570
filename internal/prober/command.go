package prober

import (
	"maps"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

func (p *Prober) applyCommand(command *control.Command) {
	if command.Scope != nil {
		p.applyScope(*command.Scope)
	}
	if command.Shard != nil {
		p.applyShard(command.Shard)
	}
	for _, watch := range command.Watches {
		if p.findBatch(watch.Batch) == nil {
			p.batches = append(p.batches, newBatchRecorder(watch, p.scope.Rules, p.Runtime.ReadClock()))
			p.indexVersions(p.findBatch(watch.Batch))
		}
	}
	for _, grant := range command.Grants {
		p.applyGrant(grant)
	}
	for _, check := range command.Checks {
		p.applyCheck(check)
	}
	for _, id := range command.Acknowledged {
		p.applyAcknowledgement(id)
	}
}

func (p *Prober) applyScope(scope control.Scope) {
	if scope.Sweep != p.scope.Sweep {
		for _, peer := range p.peers {
			peer.disconnect()
		}
		clear(p.peersByIndex)
		p.peers, p.usable = nil, bitset.New(0)
	}
	p.scope = scope
	p.batches = slices.DeleteFunc(p.batches, func(batch *batchRecorder) bool { return !slices.Contains(scope.Batches, batch.Batch) })
	p.updates.retainBatches(scope.Batches)
}

func (p *Prober) applyShard(shard *control.Shard) {
	for _, peer := range p.peers {
		if _, assigned := shard.Peers[peer.index]; !assigned && peer.assigned {
			peer.assigned, peer.lastBatch = false, nil
			if len(p.batches) > 0 {
				peer.lastBatch = p.batches[len(p.batches)-1]
			}
		}
	}
	for _, index := range slices.Sorted(maps.Keys(shard.Peers)) {
		if p.peersByIndex[index] == nil {
			p.peersByIndex[index] = &peerConnection{prober: p, index: index}
			p.peers = append(p.peers, p.peersByIndex[index])
		}
		peer := p.peersByIndex[index]
		peer.entry, peer.assigned = shard.Peers[index], true
	}
	p.maintainPeers(p.Runtime.ReadClock())
}

func (p *Prober) applyGrant(grant *control.Grant) {
	batch := p.findBatch(grant.Batch)
	if batch == nil || slices.Contains(batch.usedGrants, grant.ID) {
		return
	}
	batch.usedGrants = append(batch.usedGrants, grant.ID)
	for _, write := range grant.Writes {
		messages, query := batch.buildRequest(write)
		peer := p.peersByIndex[write.Peer]
		if peer != nil && p.Runtime.ReadClock() < grant.Deadline && peer.sendRequest(batch, grant.ID, messages, query) {
			p.Statistics.MessageCount += len(messages)
		} else {
			p.updates.addEvent(control.UpdateFailed, grant.Batch, grant.ID, p.Runtime.ReadClock(), write.Peer)
		}
	}
}

func (p *Prober) applyCheck(check control.Check) {
	batch := p.findBatch(check.Batch)
	if batch == nil || batch.checkedAt != 0 {
		return
	}
	batch.Check, batch.checkedAt = check, p.Runtime.ReadClock()
	for _, peer := range p.peers {
		if peer.sendRequest(batch, 0, nil, batch.listVersions(peer.index)) {
			batch.unansweredCount++
		}
	}
}

func (p *Prober) findBatch(id measurement.BatchID) *batchRecorder {
	for _, batch := range p.batches {
		if batch.Batch == id {
			return batch
		}
	}
	return nil
}
