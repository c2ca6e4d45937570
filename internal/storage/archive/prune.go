package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"gossipmap/internal/evidence"
	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica"
)

// The prefixes that Prune deletes, in order. Each precedes those to which it refers, and
// findNextSweepWithData finds a sweep until the last is gone, so an interrupted Prune continues.
var (
	expiringPrefixes    = []string{prefixEvent, prefixObservation, prefixPart}
	unpublishedPrefixes = slices.Concat([]string{prefixChunk, prefixEvidenceBatch, prefixEvidence, prefixEvidencePart}, expiringPrefixes)
)

// Prune ends the retention period of the sweeps up to lastExpired that ended before the given time. Of a sweep
// without a snapshot, only the record remains. Of a published one, the snapshot and the evidence records remain too.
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
		if err == nil && hasEnded(&sweep) && sweep.EndedAt.Before(before) {
			err = w.pruneSweep(ctx, &sweep)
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
	for _, prefix := range expiringPrefixes {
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

func (w *Writer) pruneSweep(ctx context.Context, sweep *measurement.Sweep) error {
	if sweep.Outcome != measurement.OutcomePublished {
		return w.deleteRecords(ctx, sweep.ID, unpublishedPrefixes)
	}
	// The digest of a map of an earlier release covers its whole observations, and it has no evidence records.
	eventCount, err := w.archive.getLastNumber(makeSweepPrefix(prefixEvidence, sweep.ID))
	if _, hasFailed := w.archive.unverifiedSweeps.Load(sweep.ID); err != nil || eventCount == 0 || hasFailed {
		return err
	}
	err = w.archive.verifyEvidenceRecords(ctx, sweep)
	switch {
	case err == nil:
		return w.deleteRecords(ctx, sweep.ID, expiringPrefixes)
	case ctx.Err() != nil || errors.Is(err, ErrUnavailable):
		return err
	}
	w.archive.unverifiedSweeps.Store(sweep.ID, true)
	w.archive.node.GetLogger().Error("a map does not verify against its evidence records, so its observations are kept", "snapshot", sweep.Snapshot, "error", err)
	return nil
}

// verifyEvidenceRecords runs the whole verification of a published sweep on only the records that Prune keeps.
func (a *Archive) verifyEvidenceRecords(ctx context.Context, sweep *measurement.Sweep) error {
	record, err := a.getPublishedManifest(ctx, sweep.Snapshot)
	if err != nil {
		return err
	}
	document, err := a.ReadSnapshot(ctx, sweep.Snapshot)
	if err != nil {
		return err
	}
	readEvidence := func(ctx context.Context, eventKey string) ([]byte, error) {
		content, err := a.getLocalContent(getEvidenceKey(eventKey))
		return content, cmp.Or(ctx.Err(), err)
	}
	report, err := evidence.VerifyEvents(record.Manifest, document, iterateEvents(ctx, a, sweep.ID, 0, readEvidence, prefixEvidence))
	if err == nil && !report.Verified {
		err = errors.New(report.Reason)
	}
	return err
}

// deleteRecords deletes the records of sweep id under each of kinds. The Raft loop reads all
// that a transaction deletes, so each has the observations of only one batch.
func (w *Writer) deleteRecords(ctx context.Context, id measurement.SweepID, kinds []string) error {
	for len(kinds) > 0 {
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
