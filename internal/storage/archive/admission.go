package archive

import (
	"context"
	"crypto/rand"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/replica"
)

const (
	initialRevision = "0"
	// maxAdmittedRequestCount bounds the writes that can follow one whose client still repeats it.
	maxAdmittedRequestCount = 1024
)

// admissionRecord orders the administrative writes of all terms.
type admissionRecord struct {
	// Revision is random, so that a restored cluster repeats none that followed its backup.
	Revision string
	// RequestIDs has the latest admitted request last.
	RequestIDs []string
	// PriorSweep belongs to the last of RequestIDs. It is nil in records of earlier releases.
	PriorSweep *PriorSweep `cbor:",omitempty"`
}

// PriorSweep is the latest sweep at the first admission of a write. Its ID is 0 if there was none.
// Until another write is admitted, only that write can request or cancel a sweep.
type PriorSweep struct {
	ID        measurement.SweepID
	IsRunning bool
}

func (a *Archive) readPriorSweep() (*PriorSweep, error) {
	key, value, err := a.node.GetLast(prefixSweep)
	if err != nil || key == "" {
		return &PriorSweep{}, err
	}
	sweep, err := decodeRecord[measurement.Sweep](value)
	return &PriorSweep{ID: sweep.ID, IsRunning: !hasEnded(&sweep)}, err
}

// AdmitWrite saves that attempt is the next administrative write, which voids all other attempts
// in flight. It fails with a *status.StaleRevisionError or status.ErrWriteSuperseded.
// prior is nil unless an earlier attempt with the same RequestID was admitted.
func (w *Writer) AdmitWrite(ctx context.Context, attempt status.WriteAttempt) (prior *PriorSweep, _ error) {
	err := retryOnConflict(func() error {
		prior = nil
		record := admissionRecord{Revision: initialRevision}
		value, err := w.archive.node.GetValue(keyAdmission)
		if value != nil {
			record, err = decodeRecord[admissionRecord](value)
		}
		switch index := slices.Index(record.RequestIDs, attempt.RequestID); {
		case err != nil:
			return annotateError(err, "admit write")
		case attempt.Revision != record.Revision:
			return &status.StaleRevisionError{CurrentRevision: record.Revision}
		case index < 0:
			record.RequestIDs = append(record.RequestIDs[max(0, len(record.RequestIDs)+1-maxAdmittedRequestCount):], attempt.RequestID)
			if record.PriorSweep, err = w.archive.readPriorSweep(); err != nil {
				return annotateError(err, "admit write")
			}
		case index < len(record.RequestIDs)-1:
			return status.ErrWriteSuperseded
		default:
			prior = record.PriorSweep
		}
		record.Revision = rand.Text()
		return w.commitRecord(ctx, new(replica.Transaction).Require(keyAdmission, value), keyAdmission, record)
	})
	return prior, err
}
