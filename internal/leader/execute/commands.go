package execute

import (
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// synchronizeProbers queues what a new session lacks, and the ranks of the peers that have moved.
func (p *pipeline) synchronizeProbers() {
	for _, prober := range p.fleet.Probers {
		peers, needsState := prober.AddedPeers, prober.NeedsState()
		if prober.AddedPeers = nil; needsState {
			peers, p.hasScopeChanged = p.listWatchedPeers(prober), true
			p.issuer.RepeatGrants(prober)
			prober.MarkActive()
		}
		for _, b := range p.batches {
			if b.state != batchQueued && (needsState || len(peers) > 0) {
				b.sendWatch(prober, peers)
				b.sendCheck(prober)
			}
		}
	}
}

func (p *pipeline) listWatchedPeers(prober *fleet.Prober) []measurement.PeerIndex {
	if !prober.NeedsAllRanks {
		return prober.ListPeers()
	}
	peers := make([]measurement.PeerIndex, len(p.rules.bumps))
	for index := range peers {
		peers[index] = measurement.PeerIndex(index)
	}
	return peers
}

func (p *pipeline) sendScope() {
	if !p.hasScopeChanged {
		return
	}
	scope := control.Scope{Sweep: p.sweep.ID, ClusterID: p.counters.ClusterID, Parameters: p.preparation.Parameters}
	scope.StagedVersions = p.calibrator.ListCommonVersions()
	for _, b := range p.batches {
		scope.Batches = append(scope.Batches, b.Batch.ID)
	}
	for _, prober := range p.fleet.Probers {
		if scope.ClockOrigin = p.anchor.Convert(prober.EstimateTime(0)); prober.IsActive() {
			prober.GetCommand().Scope = new(scope)
		}
	}
	p.hasScopeChanged = false
}

func (b *batch) sendWatch(prober *fleet.Prober, peers []measurement.PeerIndex) {
	command := prober.GetCommand()
	command.Watches = append(command.Watches, &control.Watch{
		Slot: b.Slot, Batch: b.Batch.ID, LayerCount: b.roles.layerCount, Peers: peers, Ranks: b.roles.listRanks(peers), Receipts: b.Batch.Receipts,
	})
}

func (b *batch) sendCheck(prober *fleet.Prober) {
	if check, found := b.Checks[prober.Name]; found && check.Incarnation == prober.Incarnation && b.state == batchChecking {
		var spread time.Duration
		if b.Batch.IsQuiet {
			spread = timing.QuietCheckTime
		}
		command := prober.GetCommand()
		command.Checks = append(command.Checks, control.Check{
			Batch: b.Batch.ID, Cutoff: check.Cutoff, PeerCount: b.Batch.PeerCount, HorizonBatches: b.Batch.HorizonBatches, Spread: spread,
		})
	}
}
