package status

import "errors"

// The headers that order administrative writes. docs/api.md describes the protocol.
const (
	RequestIDHeader = "Gossipmap-Request-Id"
	RevisionHeader  = "Gossipmap-Revision"
)

// ErrWriteSuperseded means that a write was not repeated, because that could undo a later one.
var ErrWriteSuperseded = errors.New("an earlier attempt of this request may have taken effect, and another write has followed it: check the state before you repeat the command")

// WriteAttempt identifies one attempt of an administrative write.
type WriteAttempt struct {
	// RequestID is the same in all attempts of a write.
	RequestID string
	// Revision is that of the last StaleRevisionError, or empty in the first attempt.
	Revision string
}

// StaleRevisionError means that an attempt had no effect, because it lacks the current revision.
// Every attempt that is admitted replaces the revision, so only a sender that still waits can overtake it.
type StaleRevisionError struct{ CurrentRevision string }

func (e *StaleRevisionError) Error() string {
	return "the write had no effect: repeat it with the header " + RevisionHeader + ": " + e.CurrentRevision
}
