package evidence

import (
	"errors"
	"fmt"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
	"gossipmap/internal/verify"
)

// encodedEvent is the CBOR form of an event. A result with a summary has its long lists in Tables instead.
type encodedEvent struct {
	measurement.Event
	Tables *resultTables `cbor:",omitempty"`
}

// resultTables holds the long lists of a result. docs/verification.md defines the columns.
type resultTables struct {
	// Roles is parallel to Batch.Layers, and Horizons to Summary.Horizons.
	Roles, Horizons []packedTable
	Hits, Responses packedTable
}

// ReduceEvent returns the part of event that is kept with a map. It keeps a malformed result whole, so that verification rejects it.
func ReduceEvent(event measurement.Event) measurement.Event {
	if event.Result != nil {
		reduced, err := verify.Reduce(event.Result)
		if err == nil {
			event.Result = reduced
		}
	}
	return event
}

// EncodeEvent returns the bytes of event in an archive. A result with a summary must be one that
// verify.Reduce accepts. The order of its roles and hits is not kept.
func EncodeEvent(event measurement.Event) ([]byte, error) {
	result := event.Result
	if result == nil || result.Summary == nil {
		return codec.Marshal(event)
	}
	tables := &resultTables{Hits: packHits(result.Observations), Responses: packResponses(result)}
	batch, summary := *result.Batch, *result.Summary
	batch.Layers, summary.Responses, summary.Horizons = slices.Clone(batch.Layers), nil, slices.Clone(summary.Horizons)
	for index := range batch.Layers {
		layer := &batch.Layers[index]
		tables.Roles = append(tables.Roles, packRoles(layer))
		layer.Sources, layer.Sinks, layer.SourceLevels, layer.SinkLevels = nil, nil, nil, nil
	}
	for index := range summary.Horizons {
		record := &summary.Horizons[index]
		tables.Horizons = append(tables.Horizons, packHorizon(record))
		record.Peers, record.Held = nil, nil
	}
	event.Result = &measurement.Result{Batch: &batch, Summary: &summary}
	for _, observation := range result.Observations {
		rest := *observation
		rest.Hits = nil
		event.Result.Observations = append(event.Result.Observations, &rest)
	}
	return codec.Marshal(encodedEvent{event, tables})
}

// DecodeEvent reads an event of any version of the archive.
func DecodeEvent(data []byte) (measurement.Event, error) {
	var decoded encodedEvent
	err := codec.Unmarshal(data, &decoded)
	if err == nil && decoded.Tables != nil {
		err = decoded.Tables.unpack(decoded.Result)
	}
	return decoded.Event, err
}

func (t *resultTables) unpack(result *measurement.Result) (err error) {
	switch {
	case result == nil || result.Batch == nil || result.Summary == nil || slices.Contains(result.Observations, nil):
		return errors.New("the event has tables, but lacks a batch, a summary or an observation")
	case len(t.Roles) != len(result.Batch.Layers) || len(t.Horizons) != len(result.Summary.Horizons) || len(t.Roles) > measurement.MaxLayerCount:
		return fmt.Errorf("the event has tables for %d layers and %d horizons, but states %d and %d",
			len(t.Roles), len(t.Horizons), len(result.Batch.Layers), len(result.Summary.Horizons))
	case result.Batch.PeerCount < 0 || result.Batch.PeerCount > maxRowCount:
		return fmt.Errorf("the batch has %d peers, but the limit is %d", result.Batch.PeerCount, maxRowCount)
	}
	for index := 0; index < len(t.Roles) && err == nil; index++ {
		err = unpackRoles(&t.Roles[index], &result.Batch.Layers[index])
	}
	for index := 0; index < len(t.Horizons) && err == nil; index++ {
		err = unpackHorizon(&t.Horizons[index], &result.Summary.Horizons[index])
	}
	if err == nil {
		err = unpackHits(&t.Hits, result.Observations)
	}
	if err == nil {
		err = unpackResponses(&t.Responses, result)
	}
	return err
}
