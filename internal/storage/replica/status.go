package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"gossipmap/internal/storage/membership"
)

// statusLifetime is the age at which a status shows that the loop is blocked, as by a hung disk.
const statusLifetime = 5 * time.Second

// Status is one member's view of the cluster.
type Status = membership.Status

// Member is an element of Status.Members.
type Member = membership.Member

// Leadership is one term in which this member leads. No term is granted twice.
type Leadership struct {
	Term uint64
	// Context is cancelled when the leadership ends.
	Context context.Context
}

// sharedState is the part of the loop's state that other goroutines read.
type sharedState struct {
	mutex            sync.Mutex
	status           Status
	publishedAt      time.Time
	leadership       *Leadership // the latest, which may have ended
	cancelLeadership context.CancelCauseFunc
	// granted is closed and replaced when leadership is replaced.
	granted chan struct{}
}

func (s *sharedState) setStatus(status Status) (previous Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, s.status, s.publishedAt = s.status, status, time.Now()
	return previous
}

func (s *sharedState) getLeadership() (latest *Leadership, replaced <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.leadership, s.granted
}

func (s *sharedState) grantLeadership(parent context.Context, term uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx, cancel := context.WithCancelCause(parent)
	s.leadership, s.cancelLeadership = &Leadership{Term: term, Context: ctx}, cancel
	close(s.granted)
	s.granted = make(chan struct{})
}

func (s *sharedState) revokeLeadership(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.leadership != nil {
		s.cancelLeadership(cause)
	}
}

// GetStatus returns the member's local view. It does not block.
func (n *Node) GetStatus() Status {
	n.shared.mutex.Lock()
	defer n.shared.mutex.Unlock()
	status := n.shared.status
	status.Members, status.WaitingFor = slices.Clone(status.Members), slices.Clone(status.WaitingFor)
	status.DiskFull = n.fs.isFull()
	isStale := time.Since(n.shared.publishedAt) > statusLifetime
	if status.DiskFull || isStale || n.current.Load().ctx.Err() != nil { // the loop no longer updates the status
		status.Leader, status.CaughtUp = "", false
	}
	return status
}

// AwaitLeadership returns once this member leads and has applied all entries of earlier terms.
func (n *Node) AwaitLeadership(ctx context.Context) (*Leadership, error) {
	for {
		leadership, replaced := n.shared.getLeadership()
		if leadership != nil && leadership.Context.Err() == nil {
			return leadership, nil
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-n.ctx.Done():
			return nil, context.Cause(n.ctx)
		}
	}
}

// RequestLeadership asks the leader to transfer the leadership to this member. It does
// not wait for the transfer, which may fail, and has no effect unless the member has
// caught up. The election skips the pre-vote. The restart rule still holds, because a
// majority stored the preceding term when it elected the current leader.
func (n *Node) RequestLeadership(ctx context.Context) error {
	return n.current.Load().postEvent(ctx, func(l *loop) error {
		if l.isCaughtUp {
			l.raft.TransferLeader(l.names.getID(l.config.Name))
		}
		return nil
	})
}

func (l *loop) listAwaitedMembers() []string {
	return l.listRemoteNames(func(id uint64) bool { return !l.recovery.hasTarget && !l.recovery.hasReport(id) })
}

func (l *loop) listRemoteNames(isListed func(id uint64) bool) (names []string) {
	for id := range l.remotes {
		if isListed(id) {
			names = append(names, l.names.getName(id))
		}
	}
	slices.Sort(names)
	return names
}

func (l *loop) publishStatus(leaderID, term uint64) {
	status := Status{
		Name: l.config.Name, Leader: l.names.getName(leaderID), Term: term, CaughtUp: l.isCaughtUp, Diverged: l.checkDivergence() != nil,
		AppliedIndex: l.log.applied.Index, CompactedIndex: l.log.compactedIndex, WaitingFor: l.listAwaitedMembers(),
	}
	for _, name := range l.names {
		id := l.names.getID(name)
		member := Member{Name: name, Address: l.getMemberAddress(name), Connected: true}
		if remote := l.remotes[id]; remote != nil {
			member.Address, member.Connected = remote.address, remote.link.isOpen()
			member.DisconnectedSince, member.DataDiffers = remote.disconnectedAt, remote.comparison == contentsDifferent
		}
		status.Members = append(status.Members, member)
	}
	previous := l.shared.setStatus(status)
	if previous.Leader != status.Leader || previous.CaughtUp != status.CaughtUp {
		l.config.Logger.Info("replica status changed", "leader", status.Leader, "term", term, "caught_up", status.CaughtUp)
	}
}
