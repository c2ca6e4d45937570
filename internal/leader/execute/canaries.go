package execute

import (
	"slices"
	"time"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
)

// GetCanaryTest returns nil if the sweep needs no canaries.
func (e *Executor) GetCanaryTest() *channel.CanaryTest {
	if !e.sweep.Settings.Canaries || e.sweep.ReusesChannels() {
		return nil
	}
	return &e.pool.Canaries
}

// stepCanaries must precede the release of a batch, whose turn a burst takes.
func (e *Executor) stepCanaries(now time.Time) {
	e.pool.Canaries.Step(now)
	test := e.GetCanaryTest()
	if test == nil || e.backoff.IsActive(now) {
		return
	}
	for _, b := range e.batches {
		if b.SeedCount > 0 && b.HasSpread && !b.IsVoid {
			firstOffset := 0
			if b.IsContinued {
				firstOffset = 1
			}
			seed := b.describeRelay()
			if seed.Slot.Channel += uint64(firstOffset); b.isRestored {
				test.SkipSeed(seed)
			}
			channelCount := min(b.SeedCount, e.rules.budget)
			if gaps := &e.record.GapTest; gaps.Previous.Channel == b.Slot.Channel {
				channelCount = min(channelCount, int(gaps.GapChannel-b.Slot.Channel))
			}
			test.AddSeed(seed, channelCount-firstOffset, b.Batch.ReleasedAt, now)
		}
	}
	if len(e.listUnreleased()) > 0 || e.calibrator.NeedsMinLimitTest() {
		return
	}
	if count := test.StartBurst(now.Add(e.getReleaseLead()), now); count > 0 {
		e.logger.Info("canaries injected", "canary_count", count)
	}
}

// queueCanarySeed queues the channels that the truncation test has not provided. Like every new channel,
// they start a link delay after the previous one. It reports whether a seed or a burst takes the next release.
func (e *Executor) queueCanarySeed(queue []*batch, now time.Time) bool {
	test, startAt := e.GetCanaryTest(), e.predictRelease(now)
	if test != nil && test.IsBurstDue(startAt) {
		return true
	}
	if test == nil || test.CountMissingChannels(now) == 0 ||
		startAt.Sub(e.chains.startedAt) < min(e.sweep.Settings.MaxLinkDelay, e.rules.expiry.Shortest/3) ||
		slices.ContainsFunc(e.batches, func(b *batch) bool { return b.SeedCount > 0 && b.state < batchFinished }) {
		return false
	}
	if count := len(e.batches); count > 0 && e.batches[count-1].SeedCount > 0 { // the engine gets at least every other release
		return false
	}
	count := min(test.CountMissingChannels(now), e.rules.budget-slices.Max(e.predictBacklog(queue, len(e.rules.bumps), startAt)))
	if count > 0 {
		e.queueSeed(count, now)
		e.chains.startedAt, e.chains.usedAt = startAt, startAt
	}
	return count > 0
}

// canKeeperRelay reports whether a hidden peer may copy an exclusive batch. No channel of a sweep with pairs excludes all of them.
func (e *Executor) canKeeperRelay() bool {
	return e.sweep.ReusesChannels() || e.sweep.Settings.Canaries && !e.pool.Canaries.HasPassed()
}

// delayOpenBatch keeps an open batch further from an exclusive one before it. A keeper gets
// the exclusive one only from members, and can get the open one sooner from other hidden peers.
func (e *Executor) delayOpenBatch() {
	index := slices.IndexFunc(e.batches, func(b *batch) bool { return b.state <= batchStaging })
	if index < 1 || e.batches[index].Batch.Members != nil || !e.canKeeperRelay() {
		return
	}
	if previous := e.batches[index-1]; previous.release != nil && previous.Batch.Members != nil {
		previous.release.QuietUntil = clock.GetLater(previous.release.QuietUntil, previous.release.LastEchoAt.Add(e.guard.Spacing+timing.WaveTime))
	}
}
