package replica

import (
	"fmt"
	"math"

	"gossipmap/internal/storage/membership"
)

// comparison is the result of comparing another member's checkpoint with this one's.
//
// Raft assumes that applied entries are equal. After a majority has lost data, or after
// damage that no checksum shows, they are not, and Raft would mix the two histories or
// overwrite one. So members exchange Raft messages only while their contents are compatible.
type comparison uint8

const (
	contentsUncompared comparison = iota // no report has arrived since the link opened
	contentsCompatible
	contentsDifferent
)

func (l *loop) compareContents(id uint64, received report) error {
	remote := l.remotes[id]
	if received.Checkpoint == nil { // it is compared after its upgrade
		remote.comparison, remote.matchedIndex = contentsCompatible, math.MaxUint64
		return nil
	}
	own, err := l.log.getCheckpoint(received.CheckpointIndex)
	switch {
	case err != nil:
		return err
	case own.conflictsWith(*received.Checkpoint):
		if remote.comparison != contentsDifferent {
			l.config.Logger.Error("a member has different data at the same log index", "member", l.names.getName(id), "index", received.CheckpointIndex)
		}
		remote.comparison, remote.matchedIndex = contentsDifferent, 0
	case own.Contents == nil || received.Checkpoint.Contents == nil:
		remote.comparison, remote.matchedIndex = contentsCompatible, 0
	default:
		remote.comparison, remote.matchedIndex = contentsCompatible, received.CheckpointIndex
	}
	return nil
}

// hasMajority reports whether this member and the remotes for which isCounted is true are a majority.
func (l *loop) hasMajority(isCounted func(*remote) bool) bool {
	count := 1
	for _, remote := range l.remotes {
		if isCounted(remote) {
			count++
		}
	}
	return count > len(l.names)/2
}

// updateCaughtUp decides whether the member serves reads. isCurrent is true if it has
// applied an entry of the current leader.
func (l *loop) updateCaughtUp(isCurrent bool) {
	differing := l.listRemoteNames(func(id uint64) bool { return l.remotes[id].comparison == contentsDifferent })
	if len(differing) > 0 && !l.hasMajority(func(other *remote) bool { return other.comparison == contentsCompatible }) {
		err := fmt.Errorf("%w: the data of member %q differs from that of members %q, and no majority agrees with it: %s",
			ErrUnavailable, l.config.Name, differing, membership.DivergenceRemedy)
		if l.divergence.Swap(&err) == nil {
			l.config.Logger.Error("stopped serving", "error", err)
		}
		l.isCaughtUp, l.catchUpIndex = false, 0
		return
	}
	l.divergence.Store(nil)
	if l.catchUpIndex == 0 && isCurrent && l.recovery.isReachedBy(l.log.applied) {
		l.catchUpIndex = l.log.applied.Index
	}
	l.isCaughtUp = l.isCaughtUp || l.catchUpIndex > 0 && l.hasMajority(func(other *remote) bool { return other.matchedIndex >= l.catchUpIndex })
	if l.isCaughtUp {
		l.isRebuilding.Store(false)
	}
}

// checkDivergence fails while the member's contents differ from another's, and no majority agrees with them.
func (i *incarnation) checkDivergence() error {
	if err := i.divergence.Load(); err != nil {
		return *err
	}
	return nil
}

// useContents is useIncarnation for a read that a caller relies on. A request consists of several reads,
// so none may see an earlier state than its predecessor, as it would in the successor of a quarantined store.
func (n *Node) useContents(use func(*incarnation) error) error {
	if err := n.current.Load().checkDivergence(); err != nil {
		return err
	}
	return n.useIncarnation(func(current *incarnation) error {
		if current.isRebuilding.Load() {
			return fmt.Errorf("%w: member %q is catching up after the quarantine of its store", ErrUnavailable, n.config.Name)
		}
		return use(current)
	})
}
