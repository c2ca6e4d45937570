package replica

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A backup does not show which terms and entries followed it, or how often it was restored.
// So a restored cluster derives its first term from the clock: the Unix time in seconds,
// multiplied by termsPerSecond. No two histories then share a term.
const (
	termsPerSecond = 100_000
	// minRestoredTerm is above all terms of format version 1, in which a restore added 100,000.
	minRestoredTerm = 1e9 * termsPerSecond
)

// CountRestores returns a number that every restore before term has increased.
func CountRestores(term uint64) uint64 { return term / termsPerSecond }

// restoreRecord marks where the history of a restored cluster left that of its backup.
type restoreRecord struct {
	// Last is the position of the last entry before the restore.
	Last position
	// Term is that of the next entry.
	Term uint64
}

func (r restoreRecord) getTime() time.Time { return time.Unix(int64(r.Term/termsPerSecond), 0).UTC() }

// history identifies the sequence of entries that a member has applied.
type history struct {
	Applied position
	// Restores is in log order.
	Restores []restoreRecord
}

// checkPosition fails if a restore in h has discarded the entry at applied.
func (h history) checkPosition(applied position) error {
	for _, restore := range h.Restores {
		if restore.Last.isBefore(applied) && applied.Term < restore.Term {
			return fmt.Errorf("%w at %s, and has writes that the backup lacks: move it away, and start with an empty one",
				ErrDiscardedHistory, restore.getTime().Format(time.RFC3339))
		}
	}
	return nil
}

func readHistory(reader pebble.Reader) (h history, err error) {
	if h.Applied, err = getRecord[position](reader, []byte(keyApplied)); err == nil {
		h.Restores, err = getRecord[[]restoreRecord](reader, []byte(keyRestores))
	}
	return h, err
}

// reserveRestoredTerm waits for the next second, so that every later call returns a higher term.
func reserveRestoredTerm(backupTerm uint64) uint64 {
	second := time.Now().Unix() + 1
	time.Sleep(time.Until(time.Unix(second, 0)))
	return max(uint64(second)*termsPerSecond, backupTerm+termsPerSecond, minRestoredTerm)
}

// recordRestore adds a restoreRecord to an indexed batch if the entry that follows
// previous, in term, is the first of a restored cluster.
func recordRestore(batch *pebble.Batch, previous position, term uint64) error {
	if term < minRestoredTerm || term-previous.Term < termsPerSecond/2 {
		return nil
	}
	restores, err := getRecord[[]restoreRecord](batch, []byte(keyRestores))
	if err != nil {
		return err
	}
	return setRecord(batch, []byte(keyRestores), append(restores, restoreRecord{previous, term}))
}

// GetRestoreTime returns the second at which the cluster last started from a backup, or
// the zero time. It reads the local copy. Each restore gives a later time than the one before.
func (n *Node) GetRestoreTime() (restoredAt time.Time, err error) {
	err = n.useContents(func(current *incarnation) error {
		restores, err := getRecord[[]restoreRecord](current.db, []byte(keyRestores))
		if len(restores) > 0 {
			restoredAt = restores[len(restores)-1].getTime()
		}
		return err
	})
	return restoredAt, err
}
