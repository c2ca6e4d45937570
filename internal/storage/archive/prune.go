package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica"
)

// Prune deletes the events, observations and orphaned chunks of the sweeps up to
// lastExpired that ended without a snapshot before the given time. Their records remain.
func (w *Writer) Prune(ctx context.Context, lastExpired measurement.SweepID, before time.Time) error {
	if err := w.archive.node.AwaitReadIndex(ctx); err != nil {
		return err
	}
	for id := measurement.SweepID(0); ; {
		var err error
		if id, err = w.archive.findNextSweepWithData(id); err != nil || id > lastExpired {
			return err
		}
		sweep, err := getLocalRecord[measurement.Sweep](w.archive, makeKey(prefixSweep, id))
		if err == nil && hasEnded(&sweep) && sweep.EndedAt.Before(before) && sweep.Outcome != measurement.OutcomePublished {
			err = w.pruneSweep(ctx, id)
		}
		if err != nil && !errors.Is(err, ErrNotFound) { // an observation can name an unknown sweep
			return fmt.Errorf("prune sweep %d: %w", id, err)
		}
	}
}

// findNextSweepWithData returns the lowest ID above previous that has an event, an observation or a part, or maxNumber.
// Its time does not depend on the number of pruned sweeps.
func (a *Archive) findNextSweepWithData(previous measurement.SweepID) (measurement.SweepID, error) {
	next := uint64(maxNumber)
	for _, prefix := range []string{prefixEvent, prefixObservation, prefixPart} {
		err := a.node.ScanRange(makeKey(prefix, previous+1), makeKey(prefix, next), false, func(key string, _ []byte) (err error) {
			next, err = parseKeyNumber(key[:len(makeKey(prefix, next))], prefix)
			return cmp.Or(err, errScanEnded)
		})
		if err != nil && !errors.Is(err, errScanEnded) {
			return 0, err
		}
	}
	return measurement.SweepID(next), nil
}

// pruneSweep deletes the events before what they refer to. The Raft loop reads all that
// a transaction deletes, so each has the observations of only one batch.
func (w *Writer) pruneSweep(ctx context.Context, id measurement.SweepID) error {
	for kinds := []string{prefixChunk, prefixEvent, prefixObservation, prefixPart}; len(kinds) > 0; {
		prefix := makeSweepPrefix(kinds[0], id)
		key, _, err := w.archive.node.GetLast(prefix)
		switch {
		case err != nil:
			return err
		case key == "":
			kinds = kinds[1:]
			continue
		case kinds[0] == prefixObservation:
			prefix = strings.Join(strings.SplitAfterN(key, "-", 3)[:2], "") // up to SWEEP-BATCH-
		}
		if err := w.commitTransaction(ctx, new(replica.Transaction).DeletePrefix(prefix)); err != nil {
			return err
		}
	}
	return nil
}
