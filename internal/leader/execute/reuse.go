package execute

import (
	"slices"
	"time"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/measurement"
)

// RecordAlarm ends all batches without a result, and continues on reused channels.
func (e *Executor) RecordAlarm(alarmAt, now time.Time) {
	e.sweep.AlarmAt = alarmAt
	e.pool.Canaries.Restart()
	for _, b := range e.listUnreleased() {
		e.abandonBatch(b, now)
	}
	e.discardBatchesBeforeAlarm(now)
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

// IsPreparingChannels reports whether the sweep waits for its first reused channel, or for a new supply.
func (e *Executor) IsPreparingChannels() bool { return e.sweep.ReusesChannels() && e.pool.IsEmpty() }

// GetPreparationTime returns the rest of that wait.
func (e *Executor) GetPreparationTime(now time.Time) time.Duration { return e.pool.Supply.GetWait(now) }

// queueSupplyBatch queues a fill or a second seed if one is due. It reports whether the engine gets no batch now.
func (e *Executor) queueSupplyBatch(request *PlanRequest, queue []*batch, startAt, now time.Time) bool {
	switch supply := &e.pool.Supply; {
	case !e.sweep.ReusesChannels():
		return false
	case supply.NeedsFill(now):
		if e.chooseShape(request, queue, startAt) {
			// The seed of a fill can reach a joiner late, in the flood window of the next batch.
			slot, layerCount := supply.TakeFillSlot(min(request.Shape.LayerCount, e.rules.budget-2), e.allocateChannel, now)
			e.queueBlockers(request, slot, layerCount, now)
		}
	case supply.GetWait(now) == 0 && !slices.ContainsFunc(queue, (*batch).isSeed):
		e.queueBlockers(request, measurement.Slot{Channel: supply.GetNextChannel()}, 0, now)
	default:
		return e.pool.IsEmpty()
	}
	return true
}

func (e *Executor) queueBlockers(request *PlanRequest, slot measurement.Slot, layerCount int, now time.Time) {
	_ = request.SetPlan(measurement.Plan{Layers: make([]measurement.Layer, layerCount), IsFill: true}) // empty layers exceed no limit of the encoding
	b := request.newBatch(e.sweep.ID, now)
	b.Slot = slot
	e.queueBatch(b, request.encodedPlan)
}

// stepSupply ends each fill that has spread, because it needs no check.
func (e *Executor) stepSupply(relays []channel.Relay, now time.Time) {
	var unreleased []uint64
	for _, b := range e.batches {
		if b.state <= batchStaging {
			unreleased = append(unreleased, b.Slot.Channel)
		} else if b.state == batchAwaitingHits && b.Batch.IsFill {
			b.enterState(batchFinished, now)
		}
	}
	e.pool.Supply.Step(relays, unreleased, now)
}
