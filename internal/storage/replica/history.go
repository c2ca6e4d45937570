package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"gossipmap/internal/platform/codec"
)

// A backup does not show which terms and entries followed it, or how often it was restored.
// So a restored cluster derives its first term from the clock: the Unix time in seconds,
// multiplied by termsPerSecond. No two histories then share a term.
const (
	termsPerSecond = 100_000
	// minRestoredTerm is above all terms of format version 1, in which a restore added 100,000.
	minRestoredTerm = 1e9 * termsPerSecond
)

// restoreDelayTicks lets a running majority reach a restored member that has none of its
// addresses. With the default tick, it exceeds keepaliveTimeout plus handshakeTimeout.
const restoreDelayTicks = 100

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

// checkPosition fails if the restore has discarded the entry at last.
func (r restoreRecord) checkPosition(last position) error {
	if !r.Last.isBefore(last) || last.Term >= r.Term {
		return nil
	}
	return fmt.Errorf("%w at %s, and has writes that the backup lacks: move it away, and start with an empty one; "+
		"to keep these writes instead, find the members whose `gossipmap member list` shows a term of at least %d, stop all members, "+
		"move only the data directories of those away, and start all members",
		ErrDiscardedHistory, r.getTime().Format(time.RFC3339), CountRestores(r.Term)*termsPerSecond)
}

// history identifies the sequence of entries that a member has stored.
type history struct {
	// Last is the end of the log. The applied position, which earlier releases send,
	// is not synced, so after a crash it can precede an acknowledged write.
	Last position `cbor:"Applied"`
	// Restores is in log order.
	Restores []restoreRecord
}

// checkPosition fails if a restore in h has discarded the entry at last.
func (h history) checkPosition(last position) error {
	for _, restore := range h.Restores {
		if err := restore.checkPosition(last); err != nil {
			return err
		}
	}
	return nil
}

func readHistory(reader pebble.Reader) (h history, err error) {
	if h.Last, err = readLastPosition(reader); err == nil {
		h.Restores, err = getRecord[[]restoreRecord](reader, []byte(keyRestores))
	}
	return h, err
}

// readLastPosition returns the end of the log. It may run while the loop changes the log.
func readLastPosition(reader pebble.Reader) (last position, err error) {
	iterator, err := newPrefixIterator(reader, prefixLogSummary)
	if err != nil {
		return last, err
	}
	if iterator.Last() {
		var summary entrySummary
		err = codec.Unmarshal(iterator.Value(), &summary)
		last = position{summary.Term, parseKeyNumber(iterator.Key())}
	}
	return last, errors.Join(err, iterator.Close())
}

// readLastRestore returns the last applied restore, or the zero value.
func readLastRestore(reader pebble.Reader) (restoreRecord, error) {
	restores, err := getRecord[[]restoreRecord](reader, []byte(keyRestores))
	if len(restores) == 0 {
		return restoreRecord{}, err
	}
	return restores[len(restores)-1], err
}

// isRestoredStore reports whether the store has had no term since Restore created it.
func (l *loop) isRestoredStore() bool { return l.raft.BasicStatus().GetTerm() < l.log.last.Term }

// applyRestoreDecision adds the restore of this member's store to the view, once the reports show that it takes effect.
func (l *loop) applyRestoreDecision() error {
	restore, isRestore := l.recovery.decideRestore(l.log.last, l.tickCount)
	if !isRestore {
		return nil
	}
	if err := restore.checkPosition(l.log.last); err != nil { // another member has an older backup
		return err
	}
	return errors.Join(l.claimName(mergeViews(restore.Term, l.view, clusterView{Restore: restore})), l.adoptRestoredTerm())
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
		restore, err := readLastRestore(current.db)
		if restore.Term > 0 {
			restoredAt = restore.getTime()
		}
		return err
	})
	return restoredAt, err
}
