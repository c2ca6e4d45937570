package archive

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"gossipmap/gossip"
	"gossipmap/internal/evidence"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/storage/replica"
)

// eventRecord is a measurement.Event whose observations are stored separately.
type eventRecord struct {
	// Event.Result is always nil. Batch replaces it.
	measurement.Event
	Batch *measurement.Batch
	// AddressedRoster is Event.Roster with the addresses, which a new leader needs and evidence
	// archives omit. It is nil in the records of earlier releases, whose Event.Roster has them.
	AddressedRoster *measurement.RosterChange `cbor:",omitempty"`
	// Checksum covers the event with its observations. It is computed when the event
	// is saved, so that publication does not read the observations again.
	Checksum evidence.Checksum
}

// AppendEvent adds event to the log of a running sweep. Of a result it stores
// only the batch, whose observations must already be saved.
func (w *Writer) AppendEvent(ctx context.Context, id measurement.SweepID, event measurement.Event) error {
	record := eventRecord{Event: event}
	if event.Result != nil {
		record.Batch, record.Result = event.Result.Batch, nil
	}
	if event.Roster != nil {
		record.AddressedRoster, record.Roster = event.Roster, removeAddresses(*event.Roster)
	}
	if record == (eventRecord{}) {
		return fmt.Errorf("sweep %d: the event is empty", id)
	}
	value, err := w.prepareEvent(ctx, id, record)
	if err != nil {
		return fmt.Errorf("sweep %d: %w", id, err)
	}
	prefix := makeSweepPrefix(prefixEvent, id)
	return w.writeWhileRunning(id, func(transaction *replica.Transaction) error {
		eventCount, err := w.archive.getLastNumber(prefix)
		if err != nil {
			return err
		}
		key := makeKey(prefix, eventCount+1)
		return w.commitTransaction(ctx, transaction.Require(key, nil).Put(key, value))
	})
}

func removeAddresses(change measurement.RosterChange) *measurement.RosterChange {
	change.Joined, change.Readdressed = slices.Clone(change.Joined), nil
	for index, entry := range change.Joined {
		change.Joined[index] = gossip.DirectoryEntry{ID: entry.ID, Region: entry.Region, Attributes: entry.Attributes}
	}
	return &change
}

// prepareEvent returns the value that stores record with its checksum.
func (w *Writer) prepareEvent(ctx context.Context, id measurement.SweepID, record eventRecord) (_ []byte, err error) {
	if record.Checksum, err = w.archive.computeEventChecksum(ctx, record); err != nil {
		return nil, err
	}
	content, err := codec.Marshal(record)
	if err != nil {
		return nil, err
	}
	return w.prepareValue(ctx, id, content)
}

// ReadEvents yields, in order, the events that sweep id had when the iteration
// started, after the first skippedCount. Results include their observations. An error ends the sequence.
func (a *Archive) ReadEvents(ctx context.Context, id measurement.SweepID, skippedCount int) iter.Seq2[measurement.Event, error] {
	return iterateEvents(ctx, a, id, skippedCount, a.readEvent)
}

// iterateEvents yields the result of read for the key of each event of sweep id, after the first skippedCount.
// It reads the next events while the caller processes the current one.
func iterateEvents[T any](ctx context.Context, a *Archive, id measurement.SweepID, skippedCount int, read func(context.Context, string) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		prefix := makeSweepPrefix(prefixEvent, id)
		var eventCount uint64
		_, err := a.GetSweep(ctx, id) // waits for a quorum unless the sweep has ended
		if err == nil {
			eventCount, err = a.getLastNumber(prefix)
		}
		if err != nil {
			var zero T
			yield(zero, err)
			return
		}
		sequences := func(yieldSequence func(uint64) bool) {
			for sequence := uint64(skippedCount) + 1; sequence <= eventCount; sequence++ {
				if !yieldSequence(sequence) {
					return
				}
			}
		}
		parallel.Map(sequences, func(sequence uint64) (T, error) {
			event, err := read(ctx, makeKey(prefix, sequence))
			return event, annotateError(err, "event %d of sweep %d", sequence, id)
		})(yield)
	}
}

func (a *Archive) readEvent(ctx context.Context, key string) (measurement.Event, error) {
	record, err := getLocalRecord[eventRecord](a, key)
	if record.Roster = cmp.Or(record.AddressedRoster, record.Roster); err != nil || record.Batch == nil {
		return record.Event, err
	}
	ids := record.Batch.Observations
	result := &measurement.Result{Batch: record.Batch, Observations: make([]*measurement.Observation, len(ids))}
	err = runInParallel(ctx, len(ids), func(index int) (err error) {
		result.Observations[index], err = a.GetObservation(ctx, ids[index])
		return err
	})
	if err != nil {
		return measurement.Event{}, err
	}
	record.Result = result
	return record.Event, nil
}
