package verify

import (
	"slices"

	"gossipmap/internal/measurement"
)

// Reduce returns all that the rules read of result, or an error if result is malformed. It changes nothing
// in result, and shares memory with it.
//
// The rules see only reduced results, so this one function decides both what they can read and what is
// kept with a map. It keeps every field that it does not name. A rule that needs a removed field must stop its removal here.
func Reduce(result *measurement.Result) (*measurement.Result, error) {
	err := validateLists(result, maxPeerCount)
	if err != nil {
		return nil, err
	}
	return reduceResult(result), nil
}

// reduceResult requires that validateLists accepts result. It is idempotent.
func reduceResult(result *measurement.Result) *measurement.Result {
	batch := *result.Batch
	batch.Origins, batch.Layers = nil, slices.Clone(batch.Layers)
	for index := range batch.Layers {
		batch.Layers[index].Targets = nil
	}
	reduced := &measurement.Result{Batch: &batch, Summary: &measurement.Summary{}}
	if !batch.MapsHiddenPeers {
		reduced.Summary.Responses = mergePeerRecords(result)
	}
	for _, id := range batch.HorizonBatches {
		reduced.Summary.Horizons = append(reduced.Summary.Horizons, mergeHorizonRecords(result, id))
	}
	for _, observation := range result.Observations {
		reduced.Observations = append(reduced.Observations, reduceObservation(*observation, &batch))
	}
	return reduced
}

func reduceObservation(o measurement.Observation, batch *measurement.Batch) *measurement.Observation {
	if batch.Receipts == nil { // otherwise the echo times show which peer has led
		o.Peers = nil
	}
	o.Horizons, o.InexactEchoes, o.InexactRoundTrips, o.InexactHits = nil, nil, nil, nil
	o.Hits = slices.DeleteFunc(slices.Clone(o.Hits), func(hit measurement.Hit) bool { return hit.Peer == hit.Source })
	return &o
}

func mergePeerRecords(result *measurement.Result) []measurement.Response {
	responses := indexResponses(result, result.Batch.PeerCount)
	for _, observation := range result.Observations {
		for _, record := range observation.Peers {
			responses[record.Peer].add(response{record.Echoed, record.Held, record.EchoAt != 0 || record.Echoed != 0})
		}
		for _, hit := range observation.Hits {
			responses[hit.Peer].hasRelayed = true
		}
	}
	var merged []measurement.Response
	for peer, r := range responses {
		if r != (response{}) {
			merged = append(merged, measurement.Response{Peer: peerIndex(peer), Echoed: r.echoed, Held: r.held, HasRelayed: r.hasRelayed})
		}
	}
	return merged
}

// listHorizonRecords returns those of result's summary and of its observations.
func listHorizonRecords(result *measurement.Result) (records []measurement.HorizonRecord) {
	if result.Summary != nil {
		records = slices.Clone(result.Summary.Horizons)
	}
	for _, observation := range result.Observations {
		records = append(records, observation.Horizons...)
	}
	return records
}

func mergeHorizonRecords(result *measurement.Result, id measurement.BatchID) measurement.HorizonRecord {
	var held []measurement.LayerMask
	for _, record := range listHorizonRecords(result) {
		for index := 0; record.Batch == id && index < len(record.Peers); index++ {
			peer := int(record.Peers[index])
			held = append(held, make([]measurement.LayerMask, max(0, peer+1-len(held)))...)
			held[peer] |= record.Held[index]
		}
	}
	merged := measurement.HorizonRecord{Batch: id}
	for peer, layers := range held {
		if layers != 0 {
			merged.Peers, merged.Held = append(merged.Peers, peerIndex(peer)), append(merged.Held, layers)
		}
	}
	return merged
}
