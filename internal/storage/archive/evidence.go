package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"gossipmap/internal/evidence"
	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica"
)

// An event is stored twice, in one transaction. Its eventRecord and its observations let a leader resume the sweep, and end
// with the retention period. Its evidence record holds what verification reads, in the bytes of an archive, and lasts as long as the map.

// getEvidenceKey returns the key of the evidence record of the event at eventKey.
func getEvidenceKey(eventKey string) string {
	return prefixEvidence + strings.TrimPrefix(eventKey, prefixEvent)
}

func makeBatchKey(sweep measurement.SweepID, batch measurement.BatchID) string {
	return makeKey(makeSweepPrefix(prefixEvidenceBatch, sweep), batch)
}

// prepareEvidence returns the value of event's evidence record, and the checksum of its content.
func (w *Writer) prepareEvidence(ctx context.Context, id measurement.SweepID, event measurement.Event) ([]byte, evidence.Checksum, error) {
	content, err := evidence.EncodeEvent(evidence.ReduceEvent(event))
	if err != nil {
		return nil, evidence.Checksum{}, err
	}
	value, err := w.prepareValue(ctx, makeSweepPrefix(prefixEvidencePart, id), content)
	return value, sha256.Sum256(content), err
}

// addEvidence adds the records that keep the event at eventKey to transaction. batch can be nil.
func addEvidence(transaction *replica.Transaction, id measurement.SweepID, eventKey string, batch *measurement.Batch, value []byte) error {
	transaction.Put(getEvidenceKey(eventKey), value)
	if batch == nil {
		return nil
	}
	reference, err := encodeRecord(getEvidenceKey(eventKey))
	transaction.Put(makeBatchKey(id, batch.ID), reference)
	return err
}

// ReadEncodedEvents yields the events of sweep id in the encoding that the evidence digest covers.
func (a *Archive) ReadEncodedEvents(ctx context.Context, id measurement.SweepID) evidence.Events {
	return iterateEvents(ctx, a, id, 0, a.readEncodedEvent, prefixEvent, prefixEvidence)
}

func (a *Archive) readEncodedEvent(ctx context.Context, key string) ([]byte, error) {
	content, err := a.getLocalContent(getEvidenceKey(key))
	if errors.Is(err, ErrNotFound) {
		return a.assembleWholeEvent(ctx, key)
	}
	return content, err
}

// findReducedObservation returns what the local evidence has of observation id, or ErrNotFound.
func (a *Archive) findReducedObservation(id measurement.ObservationID) (*measurement.Observation, error) {
	var sweep measurement.SweepID
	var batch measurement.BatchID
	if _, err := fmt.Sscanf(string(id), "%d-%d-", &sweep, &batch); err != nil {
		return nil, ErrNotFound
	}
	key, err := getLocalRecord[string](a, makeBatchKey(sweep, batch))
	if err != nil {
		return nil, err
	}
	content, err := a.getLocalContent(key)
	if err != nil {
		return nil, err
	}
	event, err := evidence.DecodeEvent(content)
	if err != nil {
		return nil, err
	}
	for _, observation := range event.Result.Observations {
		if observation.ID() == id {
			observation.IsReduced = true
			// A response of the API has these lists, even if they are empty.
			observation.Peers, observation.Hits = append([]measurement.PeerRecord{}, observation.Peers...), append([]measurement.Hit{}, observation.Hits...)
			return observation, nil
		}
	}
	return nil, ErrNotFound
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
	for checksum, err := range iterateEvents(ctx, a, id, 0, a.readEventChecksum, prefixEvent) {
		if err != nil {
			return "", err
		}
		checksums.Events = append(checksums.Events, checksum)
	}
	return checksums.ComputeDigest(), nil
}
