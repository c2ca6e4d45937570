package archive

import (
	"context"
	"crypto/rand"
	"slices"

	"gossipmap/internal/serve/status"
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
}

// AdmitWrite saves that attempt is the next administrative write, which voids all other attempts
// in flight. It fails with a *status.StaleRevisionError or status.ErrWriteSuperseded.
func (w *Writer) AdmitWrite(ctx context.Context, attempt status.WriteAttempt) error {
	return retryOnConflict(func() error {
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
		case index < len(record.RequestIDs)-1:
			return status.ErrWriteSuperseded
		}
		record.Revision = rand.Text()
		return w.commitRecord(ctx, new(replica.Transaction).Require(keyAdmission, value), keyAdmission, record)
	})
}
