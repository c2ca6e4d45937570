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
	// Checksum covers the event as ReadEncodedEvents yields it.
	Checksum evidence.Checksum
}

// AppendEvent adds event to the log of a running sweep. The observations of a result must already be saved.
func (w *Writer) AppendEvent(ctx context.Context, id measurement.SweepID, event measurement.Event) error {
	record := eventRecord{Event: event}
	if event.Result != nil {
		record.Batch, record.Result = event.Result.Batch, nil
	}
	if event.Roster != nil {
		record.AddressedRoster, record.Roster = event.Roster, removeAddresses(*event.Roster)
		event.Roster = record.Roster
	}
	if record == (eventRecord{}) {
		return fmt.Errorf("sweep %d: the event is empty", id)
	}
	var value, evidenceValue []byte
	err := w.archive.checkObservationsSaved(event.Result)
	if err == nil {
		evidenceValue, record.Checksum, err = w.prepareEvidence(ctx, id, event)
	}
	if err == nil {
		value, err = w.prepareEvent(ctx, id, record)
	}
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
		if err := addEvidence(transaction, id, key, record.Batch, evidenceValue); err != nil {
			return err
		}
		return w.commitTransaction(ctx, transaction.Require(key, nil).Put(key, value))
	})
}

// checkObservationsSaved requires that result, unless nil, has the observations that its batch lists, and that each is saved.
func (a *Archive) checkObservationsSaved(result *measurement.Result) error {
	if result == nil || result.Batch == nil {
		return nil
	}
	isListed := func(o *measurement.Observation, id measurement.ObservationID) bool { return o != nil && o.ID() == id }
	if !slices.EqualFunc(result.Observations, result.Batch.Observations, isListed) {
		return fmt.Errorf("the result of batch %d has other observations than the batch lists", result.Batch.ID)
	}
	for _, id := range result.Batch.Observations {
		key, err := makeObservationKey(id)
		if err != nil {
			return err
		}
		value, err := a.node.GetValue(key)
		if value == nil {
			return annotateError(cmp.Or(err, ErrNotFound), "observation %q", id)
		}
	}
	return nil
}

func removeAddresses(change measurement.RosterChange) *measurement.RosterChange {
	change.Joined, change.Readdressed = slices.Clone(change.Joined), nil
	for index, entry := range change.Joined {
		change.Joined[index] = gossip.DirectoryEntry{ID: entry.ID, Region: entry.Region, Attributes: entry.Attributes}
	}
	return &change
}

// prepareEvent returns the value that stores record.
func (w *Writer) prepareEvent(ctx context.Context, id measurement.SweepID, record eventRecord) ([]byte, error) {
	content, err := codec.Marshal(record)
	if err != nil {
		return nil, err
	}
	return w.prepareValue(ctx, makeSweepPrefix(prefixPart, id), content)
}

// ReadEvents yields, in order, the events that sweep id had when the iteration
// started, after the first skippedCount. Results include their whole observations. An error ends the sequence. A pruned sweep has none.
func (a *Archive) ReadEvents(ctx context.Context, id measurement.SweepID, skippedCount int) iter.Seq2[measurement.Event, error] {
	return iterateEvents(ctx, a, id, skippedCount, a.readEvent, prefixEvent)
}

// iterateEvents yields the result of read for the key of each event of sweep id, after the first skippedCount.
// It reads the next events while the caller processes the current one. The last
// sequence number is the highest under any of prefixes.
func iterateEvents[T any](
	ctx context.Context, a *Archive, id measurement.SweepID, skippedCount int, read func(context.Context, string) (T, error), prefixes ...string,
) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		prefix := makeSweepPrefix(prefixEvent, id)
		var eventCount uint64
		_, err := a.GetSweep(ctx, id) // waits for a quorum unless the sweep has ended
		for index := 0; index < len(prefixes) && err == nil; index++ {
			var last uint64
			last, err = a.getLastNumber(makeSweepPrefix(prefixes[index], id))
			eventCount = max(eventCount, last)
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
