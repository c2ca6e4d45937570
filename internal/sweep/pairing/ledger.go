// Package pairing follows the channel pairs of a sweep for its engine. A pair has one batch on its
// control channel, and then the same plan on its filled channel. The package performs no I/O, and
// decides only which batches run: package infer decides what they prove.
package pairing

import (
	"maps"
	"slices"

	"gossipmap/internal/measurement"
)

// usedPair is a pair that has a batch, and no result on its filled channel.
type usedPair struct {
	plan measurement.Plan
	// controlBatch and filledBatch are the planned batches without a result, or 0.
	controlBatch, filledBatch measurement.BatchID
	isCensus                  bool
}

// Ledger holds the pairs in use. The zero value has none. Concurrent reads are safe.
type Ledger struct {
	// supply is nil until the executor has described it.
	supply *measurement.PairSupply
	used   map[measurement.PairID]*usedPair
	// attemptCounts holds the number of control batches that have had each link as a target.
	attemptCounts map[[2]measurement.PeerIndex]uint8
}

// SetSupply takes the executor's latest description, and reports whether a pair in use has been lost.
func (l *Ledger) SetSupply(supply measurement.PairSupply) (hasLostPair bool) {
	l.supply = &supply
	for id, pair := range l.used {
		if pair.filledBatch == 0 && !slices.ContainsFunc(supply.Pairs, func(status measurement.PairStatus) bool { return status.ID == id }) {
			delete(l.used, id)
			hasLostPair = true
		}
	}
	return hasLostPair
}

// GetSupply returns the argument of the latest SetSupply, or nil.
func (l *Ledger) GetSupply() *measurement.PairSupply { return l.supply }

// AddPlan records the plan of a batch on a pair.
func (l *Ledger) AddPlan(batch measurement.BatchID, use measurement.PairUse, plan measurement.Plan) {
	if l.used == nil {
		l.used = map[measurement.PairID]*usedPair{}
	}
	switch pair := l.used[use.Pair]; {
	case use.IsControl:
		l.used[use.Pair] = &usedPair{plan: measurement.Plan{Layers: plan.Layers, OriginRule: plan.OriginRule}, controlBatch: batch}
	case pair == nil:
		l.used[use.Pair] = &usedPair{filledBatch: batch, isCensus: true}
	default:
		pair.filledBatch = batch
	}
}

// AddResult records a saved batch, which an earlier leader may have planned.
func (l *Ledger) AddResult(batch *measurement.Batch) {
	use, isPaired := batch.GetPairUse()
	switch {
	case !isPaired:
	case !use.IsControl:
		delete(l.used, use.Pair)
	default:
		if l.used[use.Pair] == nil {
			l.AddPlan(batch.ID, use, batch.Plan)
		}
		l.used[use.Pair].controlBatch = 0
		l.countAttempts(batch.Layers)
	}
	l.removePairs(func(id measurement.BatchID) bool { return id < batch.ID }) // results are in order
}

func (l *Ledger) countAttempts(layers []measurement.Layer) {
	if l.attemptCounts == nil {
		l.attemptCounts = map[[2]measurement.PeerIndex]uint8{}
	}
	for _, layer := range layers {
		for _, target := range layer.Targets {
			l.attemptCounts[target.Normalize()]++
		}
	}
}

// AbandonBatch records that a planned batch will have no result, and reports whether that ends a pair.
func (l *Ledger) AbandonBatch(batch measurement.BatchID) bool {
	return l.removePairs(func(id measurement.BatchID) bool { return id == batch })
}

func (l *Ledger) removePairs(isLost func(measurement.BatchID) bool) (hasRemoved bool) {
	for id, pair := range l.used {
		if pair.controlBatch != 0 && isLost(pair.controlBatch) || pair.filledBatch != 0 && isLost(pair.filledBatch) {
			delete(l.used, id)
			hasRemoved = true
		}
	}
	return hasRemoved
}

// CountAttempts returns the number of control batches with a result that have had link as a target.
func (l *Ledger) CountAttempts(link measurement.Probe) int {
	return int(l.attemptCounts[link.Normalize()])
}

// ResetAttempts starts the counts of CountAttempts again.
func (l *Ledger) ResetAttempts() { l.attemptCounts = nil }

// AwaitsReplay reports whether a pair has a control batch, and can still have one on its filled channel.
func (l *Ledger) AwaitsReplay(id measurement.PairID) bool {
	return l.used[id] != nil && l.used[id].filledBatch == 0
}

// HasBatchInFlight reports whether a planned batch on a pair lacks its result.
func (l *Ledger) HasBatchInFlight() bool {
	for _, pair := range l.used {
		if pair.controlBatch != 0 || pair.filledBatch != 0 {
			return true
		}
	}
	return false
}

// HasCensusInFlight reports whether a planned census lacks its result.
func (l *Ledger) HasCensusInFlight() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(l.used)), func(pair *usedPair) bool { return pair.isCensus })
}

// ListUnusedPairs returns the pairs without a batch, oldest first.
func (l *Ledger) ListUnusedPairs() []measurement.PairStatus {
	return l.listPairs(func(status measurement.PairStatus) bool { return !status.HasControlBatch && l.used[status.ID] == nil })
}

// ListReplays returns the pairs that await their replay, oldest first.
func (l *Ledger) ListReplays() []measurement.PairStatus {
	return l.listPairs(func(status measurement.PairStatus) bool { return l.AwaitsReplay(status.ID) })
}

// ListDueReplays returns the pairs that await their replay, oldest first. It omits
// those whose control batch has a result, unless a link needs them: isNeeded says so.
func (l *Ledger) ListDueReplays(isNeeded map[measurement.PairID]bool) []measurement.PairStatus {
	return l.listPairs(func(status measurement.PairStatus) bool {
		return l.AwaitsReplay(status.ID) && (l.used[status.ID].controlBatch != 0 || isNeeded[status.ID])
	})
}

func (l *Ledger) listPairs(predicate func(measurement.PairStatus) bool) (selected []measurement.PairStatus) {
	if l.supply == nil {
		return nil
	}
	for _, status := range l.supply.Pairs {
		if predicate(status) {
			selected = append(selected, status)
		}
	}
	return selected
}
