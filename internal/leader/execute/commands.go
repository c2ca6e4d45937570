package execute

import (
	"slices"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
)

// synchronizeProbers queues what a new session lacks, and the ranks of the peers that have moved.
func (e *Executor) synchronizeProbers() {
	for _, prober := range e.fleet.Probers {
		peers, needsState := prober.AddedPeers, prober.NeedsState()
		if prober.AddedPeers = nil; needsState {
			peers, e.hasScopeChanged = listWatchedPeers(prober, e.placement), true
			e.issuer.RepeatGrants(prober)
			prober.MarkActive()
		}
		for _, b := range e.batches {
			if b.State != source.Queued && (needsState || len(peers) > 0) {
				b.sendWatch(prober, peers)
				b.sendCheck(prober, 0, 0)
			}
		}
	}
}

func listWatchedPeers(prober *fleet.Prober, placement *fleet.Placement) []measurement.PeerIndex {
	if !prober.NeedsAllRanks {
		return placement.ListPeers(prober)
	}
	peers := make([]measurement.PeerIndex, len(placement.Roster.Peers))
	for index := range peers {
		peers[index] = measurement.PeerIndex(index)
	}
	return peers
}

func (e *Executor) sendScope() {
	if !e.hasScopeChanged && !slices.ContainsFunc(e.fleet.Probers, e.hasStaleClockOrigin) {
		return
	}
	e.sentClockOrigins = map[string]time.Time{}
	scope := control.Scope{Sweep: e.sweep.ID, SweepStartedAt: e.sweep.StartedAt, ClusterID: e.counters.ClusterID, Parameters: e.preparation.Parameters}
	scope.StagedVersions = e.calibrator.ListCommonVersions()
	for _, b := range e.batches {
		scope.Batches = append(scope.Batches, b.Batch.ID)
	}
	for _, prober := range e.fleet.Probers {
		if scope.ClockOrigin = e.anchor.Convert(prober.EstimateTime(0)); prober.IsActive() {
			prober.GetCommand().Scope, e.sentClockOrigins[prober.Name] = new(scope), scope.ClockOrigin
		}
	}
	e.hasScopeChanged = false
}

func (b *batch) sendWatch(prober *fleet.Prober, peers []measurement.PeerIndex) {
	command := prober.GetCommand()
	watch := &control.Watch{
		Slot: b.Slot, Batch: b.Batch.ID, LayerCount: b.roles.layerCount, PaddingCount: b.PaddingCount,
		Peers: peers, Ranks: b.roles.listRanks(peers),
	}
	if b.Kind.IsAtomic() {
		watch.FirstKey = &b.Keys[0]
	}
	command.Watches = append(command.Watches, watch)
}

func (b *batch) sendCheck(prober *fleet.Prober, notBefore, answerBy time.Duration) {
	if check, found := b.Checks[prober.Name]; found && check.Incarnation == prober.Incarnation && b.State == source.Checking {
		command := prober.GetCommand()
		command.Checks = append(command.Checks, control.Check{
			Batch: b.Batch.ID, Cutoff: check.Cutoff, PeerCount: b.Batch.PeerCount, HorizonBatches: b.Batch.HorizonBatches,
			NotBefore: notBefore, AnswerBy: answerBy, StagedMarkers: b.listStagedMarkers(),
		})
	}
}
