package archive

import (
	"context"

	"github.com/fxamacker/cbor/v2"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
)

// rawResult encodes as a measurement.Result.
type rawResult struct {
	Batch        cbor.RawMessage
	Observations []cbor.RawMessage
}

// assembleWholeEvent returns the evidence of an event that a release up to 07b5534 has saved: the eventRecord at key, joined
// with its batch's observations. It copies stored bytes, so its result does not change when a later version adds a field.
func (a *Archive) assembleWholeEvent(ctx context.Context, key string) ([]byte, error) {
	encodedRecord, err := a.getLocalContent(key)
	if err != nil {
		return nil, err
	}
	var fields map[string]cbor.RawMessage
	if err := codec.Unmarshal(encodedRecord, &fields); err != nil {
		return nil, err
	}
	encodedBatch := fields["Batch"]
	delete(fields, "Batch")
	delete(fields, "Checksum")
	delete(fields, "AddressedRoster")
	fields["Result"] = nil
	var batch *struct{ Observations []measurement.ObservationID }
	if err := codec.Unmarshal(encodedBatch, &batch); err != nil {
		return nil, err
	}
	if batch == nil {
		return codec.Marshal(fields)
	}
	result := &rawResult{Batch: encodedBatch, Observations: make([]cbor.RawMessage, len(batch.Observations))}
	err = runInParallel(ctx, len(batch.Observations), func(index int) error {
		key, err := makeObservationKey(batch.Observations[index])
		if err == nil {
			result.Observations[index], err = a.getLocalContent(key)
		}
		return annotateError(err, "observation %q", batch.Observations[index])
	})
	if err != nil {
		return nil, err
	}
	event := make(map[string]any, len(fields))
	for name, value := range fields {
		event[name] = value
	}
	event["Result"] = result
	return codec.Marshal(event)
}
