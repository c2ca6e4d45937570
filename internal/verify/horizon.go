package verify

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// pendingBatch holds the layers of a batch whose absences await their horizon.
type pendingBatch struct {
	id         measurement.BatchID
	releasedAt time.Time
	layers     []*layer
}

// applyHorizons accepts the absences of the sinks that show their decoys again in result.
func (c *checker) applyHorizons(result *measurement.Result) error {
	horizon := c.published.Settings.AbsenceHorizon
	for _, id := range result.Batch.HorizonBatches {
		if horizon <= 0 {
			return errors.New("it has horizon queries, but absence_horizon_ns is 0")
		}
		index := slices.IndexFunc(c.pending, func(pending pendingBatch) bool { return pending.id == id })
		if index < 0 || result.Batch.CheckedAt.Sub(c.pending[index].releasedAt) < horizon {
			continue
		}
		settled := c.pending[index]
		c.pending = slices.Delete(c.pending, 0, index+1)
		settled.retainSinks(mergeHorizonRecords(result, id, len(c.peers)))
		if err := c.acceptAbsences(settled); err != nil {
			return err
		}
	}
	return nil
}

func mergeHorizonRecords(result *measurement.Result, id measurement.BatchID, peerCount int) []measurement.LayerMask {
	held := make([]measurement.LayerMask, peerCount)
	for _, observation := range result.Observations {
		for _, record := range observation.Horizons {
			for index := 0; record.Batch == id && index < len(record.Peers); index++ {
				held[record.Peers[index]] |= record.Held[index]
			}
		}
	}
	return held
}

func (b pendingBatch) retainSinks(held []measurement.LayerMask) {
	for _, l := range b.layers {
		for sink := range l.unreplacedSinks.All() {
			if !held[sink].Contains(l.index) {
				l.unreplacedSinks.Remove(sink)
			}
		}
	}
}

// acceptAbsences records the final absences of one batch.
func (c *checker) acceptAbsences(settled pendingBatch) error {
	c.possibleNeighbors.addLayers(settled.layers)
	c.advanceRechecks(settled)
	for _, l := range settled.layers {
		if err := c.checkLinksAreNotAbsent(settled.id, l); err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) checkHorizon() error {
	horizon := c.published.Settings.AbsenceHorizon
	if statedMs := c.published.Coverage.AbsenceHorizonMs; statedMs != float64(horizon)/float64(time.Millisecond) {
		return fmt.Errorf("absence_horizon_ms is %g, but the sweep's horizon is %s", statedMs, horizon)
	}
	return nil
}
