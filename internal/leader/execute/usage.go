package execute

import (
	"maps"

	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
)

// recordUsage saves the keys of b with its plan, and so before any of its messages is granted.
func (e *Executor) recordUsage(b *batch) {
	if e.preparation.KeyCost == 0 {
		return
	}
	if e.record.KeyCounts == nil {
		e.record.KeyCounts = map[uint64]int{}
	}
	e.record.KeyCounts[b.Slot.Channel] += 1 + len(b.Batch.Layers)
	e.changes[state.SweepKey] = &e.record
}

// GetKeyCounts returns the argument of protocol.UsageRecorder.RecordUsage.
func (e *Executor) GetKeyCounts() map[uint64]int { return maps.Clone(e.record.KeyCounts) }

// LoadCost returns the last result of GetCost in sweep, or 0 unless that sweep had the latest executor.
func LoadCost(saved map[string][]byte, sweep measurement.SweepID) (uint64, error) {
	record, err := loadSweepRecord(saved, sweep)
	return record.Cost, err
}

// LoadKeyCounts returns the last result of GetKeyCounts in sweep, or nil unless that sweep had the latest executor.
func LoadKeyCounts(saved map[string][]byte, sweep measurement.SweepID) (map[uint64]int, error) {
	record, err := loadSweepRecord(saved, sweep)
	return record.KeyCounts, err
}

func loadSweepRecord(saved map[string][]byte, sweep measurement.SweepID) (record sweepRecord, err error) {
	if err := state.DecodeValue(saved, state.SweepKey, &record); err != nil || record.Sweep != sweep {
		return sweepRecord{}, err
	}
	return record, nil
}
