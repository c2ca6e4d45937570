package archive

import (
	"context"

	"gossipmap/internal/storage/replica"
)

// Shortage is a leader's announcement that it has too few working probers.
type Shortage struct {
	// Term is that of the announcing leader.
	Term uint64
	// RequiredCount is the number of probers that a sweep needs.
	RequiredCount int
	// Drained is true for the names of the probers that do not count.
	Drained map[string]bool
}

// SetShortage announces shortage to all members, or withdraws the announcement if it is nil.
func (w *Writer) SetShortage(ctx context.Context, shortage *Shortage) error {
	if shortage == nil {
		return w.commitTransaction(ctx, new(replica.Transaction).Delete(keyShortage))
	}
	return w.commitRecord(ctx, new(replica.Transaction), keyShortage, shortage)
}

// GetShortage reads the local copy. It returns nil unless a shortage is announced in
// this member's current term.
func (a *Archive) GetShortage() *Shortage {
	shortage, err := getLocalRecord[Shortage](a, keyShortage)
	if err != nil || shortage.Term != a.node.GetStatus().Term {
		return nil
	}
	return &shortage
}
