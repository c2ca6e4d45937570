package execute

import (
	"errors"
	"slices"
	"time"

	"gossipmap/internal/leader/canary"
	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/floodtest"
	"gossipmap/internal/leader/pair"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
)

// startSources creates the sources, and lets them take over the saved state. They discard their channels unless areChannelsUsable.
func (e *Executor) startSources(config Config, areChannelsUsable bool) error {
	base := &source.Base{Pipeline: pipeline{e}, Sweep: &e.sweep, Pool: e.pool, Guard: &e.guard, Logger: e.logger}
	e.sourceBase, e.floodTest, e.pairs = base, &floodtest.Test{Base: base}, &pair.Set{Base: base}
	e.canaries = &canary.Test{Base: base, FindSpareChannels: e.floodTest.FindSpareChannels, IsEnabled: e.sweep.Settings.Canaries}
	e.sources, e.releaser.pairs = []source.Source{e.floodTest, e.canaries, e.pairs}, e.pairs
	e.pool.Anchor, e.pool.ClockUsers, e.pool.GetRequiredIdleTime = &e.anchor, []channel.ClockUser{e.canaries, e.pairs}, e.canaries.GetRequiredIdleTime
	defer e.pool.RetainSavedClocks()
	return errors.Join(e.pool.Start(config.State, areChannelsUsable, config.PredecessorStoppedAt), e.floodTest.Start(config.State),
		e.canaries.Start(config.State, areChannelsUsable, config.PredecessorStoppedAt), e.pairs.Start(config.State, areChannelsUsable))
}

// findSource returns nil unless kind is that of a frame.
func (e *Executor) findSource(kind source.Kind) source.Source {
	if index := slices.IndexFunc(e.sources, func(s source.Source) bool { return s.OwnsKind(kind) }); index >= 0 {
		return e.sources[index]
	}
	return nil
}

// GetCanaryTest returns nil if the sweep needs no canaries.
func (e *Executor) GetCanaryTest() *canary.Test {
	if !e.canaries.IsActive() {
		return nil
	}
	return e.canaries
}

// pipeline implements source.Pipeline.
type pipeline struct{ e *Executor }

func listEntries(batches []*batch) []*source.Entry {
	entries := make([]*source.Entry, len(batches))
	for index, b := range batches {
		entries[index] = &b.Entry
	}
	return entries
}

func (p pipeline) ListEntries() []*source.Entry { return listEntries(p.e.batches) }

func (p pipeline) ListQueued() []*source.Entry { return listEntries(p.e.listUnreleased()) }

func (p pipeline) QueueFrame(kind source.Kind, keys []measurement.Key, now time.Time) *source.Entry {
	e, b := p.e, &batch{source: p.e.findSource(kind)}
	e.counters.LastBatch++
	b.Batch, b.Kind, b.Keys, b.Slot, b.EnteredAt = measurement.Batch{ID: e.counters.LastBatch, Sweep: e.sweep.ID}, kind, keys, newSlot(keys[0]), now
	if kind.IsAtomic() {
		b.Slot = newSlot(keys[len(keys)-1])
	}
	e.batches = append(e.batches, b)
	e.saveBatch(b)
	return &b.Entry
}

func (p pipeline) QueueSeed(now time.Time) { p.e.queueSeed(now) }

func (p pipeline) SaveEntry(entry *source.Entry) { p.e.saveBatch(p.e.findBatch(entry.Batch.ID)) }

func (p pipeline) AbandonEntry(entry *source.Entry, now time.Time) {
	p.e.abandonBatch(p.e.findBatch(entry.Batch.ID), now)
}

func (p pipeline) AllocateChannel() uint64 { return p.e.allocateChannel() }

func (p pipeline) DescribeRelay(entry *source.Entry) channel.Relay {
	return p.e.findBatch(entry.Batch.ID).describeRelay()
}

func (p pipeline) IsCalibrated() bool { return p.e.rules.isReady }

func (p pipeline) GetLimit() int { return p.e.rules.budget }

func (p pipeline) LowerLimit(limit int) {
	if limit < p.e.rules.budget {
		p.e.logger.Warn("a hidden peer has a lower flood limit; lowering the budget", "sweep", p.e.sweep.ID, "budget", limit)
		p.e.calibrator.RecordTruncation(limit)
		p.ApplyLimit()
	}
}

func (p pipeline) ApplyLimit() {
	p.e.rules.budget = p.e.calibrator.GetBudget()
	p.e.guard.Limit = p.e.rules.budget // a release can follow in this step
}

func (p pipeline) PredictRelease(now time.Time) time.Time { return p.e.predictRelease(now) }

func (p pipeline) CountFreeMessages(startAt time.Time) int {
	return p.e.rules.budget - slices.Max(p.e.predictBacklog(p.e.listUnreleased(), len(p.e.rules.bumps), startAt))
}

func (p pipeline) GetReleaseLead() time.Duration { return p.e.getReleaseLead() }

func (p pipeline) StartChain(frame *source.Entry, startAt time.Time) {
	p.e.chains.startChain(p.e.findBatch(frame.Batch.ID), startAt)
}

func (p pipeline) EndChain(frame *source.Entry) {
	p.e.chains.tails = slices.DeleteFunc(p.e.chains.tails, func(tail *batch) bool { return &tail.Entry == frame })
}

func (p pipeline) GetLatestChannelStart() time.Time { return p.e.chains.startedAt }

func (p pipeline) RecordChannelStart(startAt time.Time) {
	p.e.chains.startedAt, p.e.chains.usedAt = startAt, startAt
}

func (p pipeline) AreClocksTested() bool {
	_, isTested := p.e.releaser.clockTest.getMargin(p.e.fleet.PathEpoch)
	return isTested
}

func (p pipeline) PingWitnesses(now time.Time) { p.e.releaser.pingWitnesses(now) }
