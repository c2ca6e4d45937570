package archive

import (
	"context"
	"fmt"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica"
)

// CreateSweep stores sweep under the next ID and returns it with that ID. A sweep
// without ScheduledFor ends the pause that IsSchedulePaused reports.
func (w *Writer) CreateSweep(ctx context.Context, sweep measurement.Sweep) (measurement.Sweep, error) {
	err := retryOnConflict(func() error {
		lastID, err := w.archive.getLastNumber(prefixSweep)
		if err != nil {
			return err
		}
		sweep.ID = measurement.SweepID(lastID + 1)
		key := makeKey(prefixSweep, sweep.ID)
		transaction := new(replica.Transaction).Require(key, nil)
		if sweep.ScheduledFor.IsZero() {
			if err := w.archive.resumeSchedule(transaction); err != nil {
				return err
			}
		}
		return w.commitRecord(ctx, transaction, key, sweep)
	})
	return sweep, annotateError(err, "create sweep")
}

// UpdateSweep replaces the record of a running sweep. It fails with
// ErrSweepEnded if the stored record has another outcome.
func (w *Writer) UpdateSweep(ctx context.Context, sweep measurement.Sweep) error {
	return w.writeWhileRunning(sweep.ID, func(transaction *replica.Transaction) error {
		return w.commitRecord(ctx, transaction, makeKey(prefixSweep, sweep.ID), sweep)
	})
}

func hasEnded(sweep *measurement.Sweep) bool {
	return sweep.Outcome != measurement.OutcomeRunning && sweep.Outcome != ""
}

// writeWhileRunning passes commit a transaction that takes effect only while sweep id is running.
func (w *Writer) writeWhileRunning(id measurement.SweepID, commit func(*replica.Transaction) error) error {
	key := makeKey(prefixSweep, id)
	err := retryOnConflict(func() error {
		value, err := w.archive.node.GetValue(key)
		if err != nil {
			return err
		}
		stored, err := decodeRecord[measurement.Sweep](value)
		if err != nil {
			return err
		}
		if hasEnded(&stored) {
			return fmt.Errorf("%w with outcome %q", ErrSweepEnded, stored.Outcome)
		}
		return commit(new(replica.Transaction).Require(key, value))
	})
	return annotateError(err, "sweep %d", id)
}

// GetSweep returns the record of sweep id.
func (a *Archive) GetSweep(ctx context.Context, id measurement.SweepID) (measurement.Sweep, error) {
	key := makeKey(prefixSweep, id)
	sweep, err := getLocalRecord[measurement.Sweep](a, key)
	if err != nil || !hasEnded(&sweep) {
		sweep, err = getCurrentRecord[measurement.Sweep](ctx, a, key)
	}
	return sweep, annotateError(err, "sweep %d", id)
}

// GetLatestSweep returns the record with the highest ID.
func (a *Archive) GetLatestSweep(ctx context.Context) (measurement.Sweep, error) {
	sweep, err := getLastRecord[measurement.Sweep](ctx, a, prefixSweep)
	return sweep, annotateError(err, "latest sweep")
}

// ListSweeps returns the records of page, and Page.After of the next page, or 0 if that is empty.
func (a *Archive) ListSweeps(ctx context.Context, page Page) (sweeps []measurement.Sweep, nextAfter uint64, err error) {
	return sweepList.readPage(ctx, a, page)
}
