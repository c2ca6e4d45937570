package execute

import (
	"slices"
	"time"

	"gossipmap/internal/leader/source"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
)

// RecordAlarm ends all batches without a result, and continues with channel pairs.
func (e *Executor) RecordAlarm(alarmAt, now time.Time) {
	e.sweep.AlarmAt = alarmAt
	for _, b := range e.listUnreleased() {
		e.abandonBatch(b, now)
	}
	e.discardBatchesBeforeAlarm(now)
	e.outcomes = nil
}

// discardBatchesBeforeAlarm runs in each step, because an earlier leader can have saved the alarm and not its state.
func (e *Executor) discardBatchesBeforeAlarm(now time.Time) {
	if !e.sweep.ReusesChannels() {
		return
	}
	e.canaries.End()
	for _, b := range e.batches {
		if b.release != nil && b.State < source.Finished && !b.Batch.ReleasedAt.After(e.sweep.AlarmAt) {
			b.enterState(source.Finished, now)
			b.IsVoid = true
			e.saveBatch(b)
		}
	}
}

// canHiddenPeerRelay reports whether a hidden peer may copy an exclusive batch. No channel of a sweep with pairs excludes all of them.
func (e *Executor) canHiddenPeerRelay() bool {
	return e.sweep.ReusesChannels() || e.sweep.Settings.Canaries && !e.canaries.HasPassed()
}

// delayOpenBatch keeps an open batch further from an exclusive one before it. A non-expiring relay gets
// the exclusive one only from members, and can get the open one sooner from other hidden peers.
func (e *Executor) delayOpenBatch() {
	index := slices.IndexFunc(e.batches, func(b *batch) bool { return b.State <= source.Staging })
	if index < 1 || e.batches[index].Batch.Members != nil || !e.canHiddenPeerRelay() {
		return
	}
	if previous := e.batches[index-1]; previous.release != nil && previous.Batch.Members != nil {
		previous.release.QuietUntil = clock.GetLater(previous.release.QuietUntil, previous.release.LastEchoAt.Add(e.guard.Spacing+timing.WaveTime))
	}
}
