package archive

import (
	"context"
	"crypto/sha256"

	"github.com/fxamacker/cbor/v2"

	"gossipmap/internal/evidence"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
)

// rawResult encodes as a measurement.Result.
type rawResult struct {
	Batch        cbor.RawMessage
	Observations []cbor.RawMessage
}

// ReadEncodedEvents is ReadEvents with each event in the encoding that the evidence digest covers.
func (a *Archive) ReadEncodedEvents(ctx context.Context, id measurement.SweepID) evidence.Events {
	return iterateEvents(ctx, a, id, 0, a.readEncodedEvent)
}

func (a *Archive) readEncodedEvent(ctx context.Context, key string) ([]byte, error) {
	encodedRecord, err := a.getLocalContent(key)
	if err != nil {
		return nil, err
	}
	return a.assembleEvent(ctx, encodedRecord)
}

// assembleEvent joins the encoding of an eventRecord with its batch's stored observations.
// It copies stored bytes, so its result does not change when a later version adds a field.
func (a *Archive) assembleEvent(ctx context.Context, encodedRecord []byte) ([]byte, error) {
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
	err := runInParallel(ctx, len(batch.Observations), func(index int) error {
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

// computeEventChecksum returns the checksum of the event that record will store.
func (a *Archive) computeEventChecksum(ctx context.Context, record eventRecord) (evidence.Checksum, error) {
	encodedRecord, err := codec.Marshal(record)
	if err != nil {
		return evidence.Checksum{}, err
	}
	event, err := a.assembleEvent(ctx, encodedRecord)
	return sha256.Sum256(event), err
}

// readEventChecksum computes the checksum only of an event that was saved without one.
func (a *Archive) readEventChecksum(ctx context.Context, key string) (evidence.Checksum, error) {
	record, err := getLocalRecord[struct{ Checksum evidence.Checksum }](a, key)
	if err != nil || record.Checksum != (evidence.Checksum{}) {
		return record.Checksum, err
	}
	event, err := a.readEncodedEvent(ctx, key)
	return sha256.Sum256(event), err
}

func (a *Archive) computeEvidenceDigest(ctx context.Context, id measurement.SweepID, documentChecksum evidence.Checksum) (string, error) {
	checksums := evidence.Checksums{Document: documentChecksum}
	for checksum, err := range iterateEvents(ctx, a, id, 0, a.readEventChecksum) {
		if err != nil {
			return "", err
		}
		checksums.Events = append(checksums.Events, checksum)
	}
	return checksums.ComputeDigest(), nil
}
