package sweeptest

import (
	"time"

	"gossipmap/internal/measurement"
)

type horizonAnswer struct {
	dueAt  time.Time
	record measurement.HorizonRecord
}

// queryHorizons adds the due answers to result, and queues those of its own batch.
func (r *Run) queryHorizons(result *measurement.Result, pools []pool) {
	batch, horizon := result.Batch, r.record.Settings.AbsenceHorizon
	if horizon == 0 {
		return
	}
	for ; len(r.horizons) > 0 && !batch.CheckedAt.Before(r.horizons[0].dueAt); r.horizons = r.horizons[1:] {
		batch.HorizonBatches = append(batch.HorizonBatches, r.horizons[0].record.Batch)
		result.Observations[0].Horizons = append(result.Observations[0].Horizons, r.horizons[0].record)
	}
	record := measurement.HorizonRecord{Batch: batch.ID}
	for layerIndex, layer := range batch.Layers {
		for _, sink := range layer.Sinks {
			position := r.positions[sink]
			versions, isAvailable := pools[position].versions, !r.network.Peers[position].isUnavailable(r.Elapsed+horizon)
			if isAvailable && versions != nil && versions[layerIndex].isOwnAt(position, injectionDelay+horizon) {
				record.Peers, record.Held = append(record.Peers, sink), append(record.Held, 1<<layerIndex)
			}
		}
	}
	r.horizons = append(r.horizons, horizonAnswer{dueAt: batch.ReleasedAt.Add(injectionDelay + horizon), record: record})
}
