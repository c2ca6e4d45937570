package replica

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"

	"gossipmap/internal/platform/codec"
)

// Errors that callers distinguish with errors.Is.
var (
	// ErrMissingBase means that an incremental backup does not follow the backup from which it was made.
	ErrMissingBase = errors.New("the backup is incremental, and its base must precede it")
	// ErrUnavailable means that this member cannot serve the request now. A write
	// that fails with it may still take effect.
	ErrUnavailable = errors.New("store unavailable")
	// ErrNotLeader means that the term of a write has ended, or that the leadership
	// is being transferred. It wraps ErrUnavailable.
	ErrNotLeader = fmt.Errorf("%w: not the leader", ErrUnavailable)
	// ErrClosed wraps ErrUnavailable.
	ErrClosed = fmt.Errorf("%w: the member is closed", ErrUnavailable)
	// ErrConflict means that a transaction had no effect because a condition failed.
	ErrConflict = errors.New("transaction condition failed")
	// ErrTooLarge means that a transaction exceeds MaxTransactionBytes.
	ErrTooLarge = codec.ErrTooLarge
	// ErrUnsupportedFormat means that a later version of the program wrote the data.
	ErrUnsupportedFormat = errors.New("unsupported format version")
	// ErrDiscardedHistory stops a member whose data conflicts with that of the restored cluster.
	ErrDiscardedHistory = errors.New("the data directory is from before the restore of the cluster")
	ErrUnknownMember    = errors.New("unknown member")
	ErrInvalidMember    = errors.New("invalid member")
)

var (
	errCorrupt  = errors.New("corrupt store")
	errDiskFull = fmt.Errorf("%w: the disk is full", ErrUnavailable)
)

// errStorageFailed means that Pebble has stopped and cannot be closed.
var errStorageFailed = errors.New("fatal storage error")

// recoverError converts a panic, with which Raft and Pebble report unreadable
// or inconsistent storage, to an error. It must be deferred.
func recoverError(target *error) {
	switch value := recover().(type) {
	case nil:
	case runtime.Error:
		*target = fmt.Errorf("panic: %w\n%s", value, debug.Stack())
	case error:
		*target = value
	default:
		*target = fmt.Errorf("panic: %v", value)
	}
}
