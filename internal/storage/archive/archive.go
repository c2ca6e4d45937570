// Package archive stores sweeps, observations and snapshots in the replicated store.
//
// Reads are linearizable on every member. Immutable data that is present
// locally (a snapshot, an observation, a finished sweep, the events of a
// published one) is returned without contacting a quorum.
package archive

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"gossipmap/internal/storage/membership"
	"gossipmap/internal/storage/replica"
)

// Errors that callers distinguish with errors.Is.
var (
	// ErrUnavailable means that there is no quorum, or that a writer's term has ended.
	ErrUnavailable = replica.ErrUnavailable
	ErrNotFound    = errors.New("not found")
	// ErrTooLarge means that a write exceeds a size limit. It changed nothing, and would fail again.
	ErrTooLarge = replica.ErrTooLarge
	// ErrSweepEnded means that a write needs a running sweep.
	ErrSweepEnded = errors.New("the sweep has ended")
)

// Archive reads one member's copy of the data. It is safe for concurrent use.
type Archive struct {
	node *replica.Node
	// publication keeps two publications from interleaving their chunks.
	publication sync.Mutex
	// assumptions maps the SHA-256 of a document to its snapshot.Manifest.Assumption.
	assumptions sync.Map
	// unverifiedSweeps has the ID of each published sweep whose evidence records have failed their verification in Prune.
	unverifiedSweeps sync.Map
	diskForecast     atomic.Pointer[membership.DiskForecast]
}

// New returns the archive that node stores.
func New(node *replica.Node) *Archive { return &Archive{node: node} }

// Writer changes the archive during one leadership. It is safe for concurrent
// use. A write returns nil after a majority's fsync and the local apply. One
// that fails with ErrUnavailable or a context's error may still take effect,
// but only before every later write.
type Writer struct {
	archive *Archive
	term    uint64
}

// NewWriter returns a writer that is fenced by leadership's term.
func (a *Archive) NewWriter(leadership *replica.Leadership) *Writer {
	return &Writer{archive: a, term: leadership.Term}
}

func (w *Writer) commitTransaction(ctx context.Context, transaction *replica.Transaction) error {
	return w.archive.node.Write(ctx, w.term, transaction)
}

// commitRecord commits transaction with one more change, which stores record at key.
func (w *Writer) commitRecord(ctx context.Context, transaction *replica.Transaction, key string, record any) error {
	value, err := encodeRecord(record)
	if err != nil {
		return err
	}
	return w.commitTransaction(ctx, transaction.Put(key, value))
}

// retryOnConflict repeats a read-modify-write until no other write intervenes.
func retryOnConflict(attempt func() error) error {
	for {
		if err := attempt(); !errors.Is(err, replica.ErrConflict) {
			return err
		}
	}
}
