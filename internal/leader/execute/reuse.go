package execute

import (
	"slices"
	"time"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/pacing"
	"gossipmap/internal/measurement"
)

// minBufferingWindow is the least max_window that has time for two baselines with full buffers of reused channels.
const minBufferingWindow = time.Hour

// RecordAlarm ends all batches without a result, and continues on reused channels.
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
	e.pool.RequireFills(now)
	for _, b := range e.batches {
		if b.release != nil && b.state < batchFinished && !b.Batch.ReleasedAt.After(e.sweep.AlarmAt) {
			b.enterState(batchFinished, now)
			b.IsVoid = true
			e.saveBatch(b)
		}
	}
}

// StartFills starts the preparation of reused channels, once for each baseline.
// It ends the batches of the baseline that await their horizon.
func (e *Executor) StartFills(baselineCount, linkCount, passLayerCount int, now time.Time) {
	bufferSize := 0
	if e.sweep.Settings.MaxWindow >= minBufferingWindow && baselineCount >= measurement.MinFillRoundCount { // an earlier round has no instant
		bufferSize = channel.ChooseBufferSize(linkCount, passLayerCount, e.rules.budget)
	}
	if e.pool.Supply.StartFills(baselineCount, bufferSize, now) {
		e.RecordAlarm(e.anchor.Convert(now), now)
	}
}

// SetControlNeeded selects the control channels for the next batches, or the others. It returns false if they are needed and none is left.
func (e *Executor) SetControlNeeded(isNeeded bool) bool {
	e.needsControl = isNeeded
	return !isNeeded || e.pool.HasControlChannel() || e.AwaitsResult()
}

// AwaitsResult reports whether a batch can still get a result.
func (e *Executor) AwaitsResult() bool {
	return slices.ContainsFunc(e.batches, func(b *batch) bool { return b.state <= batchSaving })
}

// GetPreparationTime returns the wait for the first reused channel, or for a new supply. It is 0 while the engine gets batches.
func (e *Executor) GetPreparationTime(now time.Time) time.Duration {
	if !e.sweep.ReusesChannels() || e.needsControl {
		return 0
	}
	return e.pool.Supply.GetPreparationTime(now)
}

// GetLaterWait returns the waits for reused channels that follow that of GetPreparationTime.
func (e *Executor) GetLaterWait() time.Duration {
	if !e.sweep.ReusesChannels() {
		return 0
	}
	return e.pool.Supply.GetLaterWait()
}

// GetMinRemainingWait returns a lower bound of the remaining waits of a sweep that reuses channels.
func (e *Executor) GetMinRemainingWait(now time.Time) time.Duration {
	return e.pool.Supply.GetMinRemainingWait(now)
}

// queueSupplyBatch queues a fill or a second seed if one is due. It reports whether the engine gets no batch now.
func (e *Executor) queueSupplyBatch(request *PlanRequest, queue []*batch, now time.Time) bool {
	if e.discardBatchesBeforeAlarm(now); !e.sweep.ReusesChannels() || e.needsControl {
		return false
	}
	supply := &e.pool.Supply
	// A seed between exclusive batches would move their proofs away from the instant.
	isDeferred := supply.IsBufferHalfFull() && slices.ContainsFunc(e.batches, func(b *batch) bool { return b.Batch.Members != nil && b.state <= batchSaving })
	if id, isDue := supply.NeedsSeed(now); isDue && !isDeferred && !slices.ContainsFunc(queue, (*batch).isSeed) {
		e.queueOwnBatch(request, id, measurement.Plan{}, now)
		return true
	}
	// A fill has no sinks, and so takes the whole budget. The batch on its channel has one layer fewer.
	layerCount := min(e.issuer.GetCommonCapacity(e.placement)-1, pacing.MaxLayerCount)
	if len(queue) == 0 && layerCount > 1 && supply.NeedsFill(e.getChannelInterval(), now) {
		if supply.LacksControlChannels() {
			e.queueOwnBatch(request, e.allocateChannel(), measurement.Plan{Layers: make([]measurement.Layer, 1), IsFill: true, IsControl: true}, now)
		} else if !slices.ContainsFunc(e.batches, func(b *batch) bool { return b.Batch.IsControl && b.state <= batchSaving }) { // one that has not spread is replaced
			e.queueOwnBatch(request, e.allocateChannel(), measurement.Plan{Layers: make([]measurement.Layer, layerCount), IsFill: true}, now)
		}
	}
	return supply.GetPreparationTime(now) > 0
}

func (e *Executor) queueOwnBatch(request *PlanRequest, channel uint64, plan measurement.Plan, now time.Time) {
	_ = request.SetPlan(plan) // empty layers exceed no limit of the encoding
	b := request.newBatch(e.sweep.ID, now)
	b.Slot.Channel = channel
	e.queueBatch(b, request.encodedPlan)
}

// finishFills ends each fill and control batch whose result is saved, because it needs no horizon query.
func (e *Executor) finishFills(now time.Time) {
	for _, b := range e.batches {
		if b.state == batchAwaitingHorizon && (b.Batch.IsFill || b.Batch.IsControl) {
			b.enterState(batchFinished, now)
		}
	}
}
