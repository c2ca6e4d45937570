package prober

import (
	"context"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

func (p *Prober) applyCommand(ctx context.Context, command *control.Command) {
	if command.Scope != nil {
		p.applyScope(*command.Scope)
	}
	if command.Shard != nil {
		p.applyShard(ctx, command.Shard)
	}
	for _, watch := range command.Watches {
		if p.findBatch(watch.Batch) == nil {
			p.batches = append(p.batches, NewBatchRecorder(watch, p.scope.Rules, p.readClock()))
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
		if observation := p.spool.takeObservation(id); observation != nil {
			p.config.Logger.Info("observation acknowledged", "observation_id", id, "epoch_ns", int64(observation.Epoch))
			p.metrics.observations.Inc()
			p.background.Go(func() { p.spool.removeFile(id) })
		}
	}
}

func (p *Prober) applyScope(scope control.Scope) {
	if scope.Sweep != p.scope.Sweep {
		for _, peer := range p.peers {
			peer.remove()
		}
		p.usable = bitset.New(0)
	}
	p.scope = scope
	p.batches = slices.DeleteFunc(p.batches, func(batch *BatchRecorder) bool { return !slices.Contains(scope.Batches, batch.Batch) })
	p.updates.RetainBatches(scope.Batches)
}

func (p *Prober) applyShard(ctx context.Context, shard *control.Shard) {
	for index, peer := range p.peers {
		if _, assigned := shard.Peers[index]; !assigned && peer.assigned {
			peer.assigned, peer.lastBatch = false, nil
			if len(p.batches) > 0 {
				peer.lastBatch = p.batches[len(p.batches)-1]
			}
		}
	}
	for index, entry := range shard.Peers {
		if p.peers[index] == nil {
			p.peers[index] = &peerConnection{prober: p, index: index}
		}
		peer := p.peers[index]
		peer.entry, peer.assigned = entry, true
	}
	p.maintainPeers(ctx, p.readClock())
}

func (p *Prober) applyGrant(grant *control.Grant) {
	batch := p.findBatch(grant.Batch)
	if batch == nil || slices.Contains(batch.usedGrants, grant.ID) {
		return
	}
	batch.usedGrants = append(batch.usedGrants, grant.ID)
	for _, write := range grant.Writes {
		messages, query := batch.BuildRequest(write)
		peer := p.peers[write.Peer]
		if peer != nil && p.readClock() < grant.Deadline && peer.sendRequest(batch, grant.ID, messages, query) {
			p.metrics.messages.Add(float64(len(messages)))
		} else {
			p.updates.Add(control.UpdateFailed, grant.Batch, grant.ID, p.readClock(), write.Peer)
		}
	}
}

func (p *Prober) applyCheck(check control.Check) {
	batch := p.findBatch(check.Batch)
	if batch == nil || batch.CheckedAt != 0 {
		return
	}
	batch.Check, batch.CheckedAt = check, p.readClock()
	for index, peer := range p.peers {
		if peer.sendRequest(batch, 0, nil, batch.ListVersions(index)) {
			batch.UnansweredCount++
		}
	}
}

func (p *Prober) findBatch(id measurement.BatchID) *BatchRecorder {
	for _, batch := range p.batches {
		if batch.Batch == id {
			return batch
		}
	}
	return nil
}
