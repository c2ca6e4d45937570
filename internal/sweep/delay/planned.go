package delay

import (
	"slices"

	"gossipmap/internal/measurement"
)

// plannedHit is a deferred probe that is a sample even if it is no proof. One peer that joins or leaves can
// void many proofs, but it is no more likely to have carried a marker than a hidden relay is.
type plannedHit struct {
	batch measurement.BatchID
	key   hitKey
}

// recordPlannedHits keeps the targets of the markers that no peer outside their star has echoed.
func (e *Estimator) recordPlannedHits(batch *measurement.Batch, readings *batchReadings) {
	var planned []hitKey
	for layerIndex := readings.ordinaryLayerCount; layerIndex < len(batch.Layers); layerIndex++ {
		for _, target := range batch.Layers[layerIndex].Targets {
			planned = append(planned, newHitKey(target.Sink, target.Source, layerIndex))
		}
	}
	slices.Sort(planned)
	var hits []hitKey
	hasOtherHolder := map[hitKey]bool{}
	for _, key := range readings.hitKeys {
		if _, isPlanned := slices.BinarySearch(planned, key); isPlanned {
			hits = append(hits, key)
		} else if key.getSource() != key.getSink() {
			hasOtherHolder[key.getMarker()] = true
		}
	}
	e.plannedHits = extendSlice(e.plannedHits, batch.PeerCount)
	for _, key := range hits {
		if lowerEnd := min(key.getSource(), key.getSink()); !hasOtherHolder[key.getMarker()] {
			e.plannedHits[lowerEnd] = append(e.plannedHits[lowerEnd], plannedHit{batch.ID, key})
		}
	}
}

// addPlannedHits returns the proofs of a link, and then its planned hits that are none.
func (e *Estimator) addPlannedHits(proofs []Transit) []Transit {
	if len(proofs) == 0 || !isInRange(min(proofs[0].Source, proofs[0].Sink), len(e.plannedHits)) {
		return proofs
	}
	transits := slices.Clip(proofs)
	for _, hit := range e.plannedHits[min(proofs[0].Source, proofs[0].Sink)] {
		transit := Transit{hit.batch, hit.key.getLayer(), measurement.PeerIndex(hit.key.getSource()), measurement.PeerIndex(hit.key.getSink())}
		if max(transit.Source, transit.Sink) == max(proofs[0].Source, proofs[0].Sink) && !slices.Contains(proofs, transit) {
			transits = append(transits, transit)
		}
	}
	return transits
}
