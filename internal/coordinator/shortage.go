package coordinator

import (
	"context"
	"reflect"
	"time"

	"gossipmap/internal/storage/archive"
)

// A leader that lacks probers announces a shortage, and a follower that enough probers
// reach requests the leadership; see journal/leadership-transfer.md. The delays are
// counted in polls, so that a pause of the process does not exhaust them.
const (
	shortagePollInterval = 250 * time.Millisecond
	// announcementPollCount is the number of consecutive polls in which a leader lacks
	// probers before it announces that.
	announcementPollCount = 12
	// requestPollCount is the number of consecutive polls in which a follower has enough
	// probers before it requests the leadership. If they reach the leader too, the leader
	// withdraws its announcement meanwhile.
	requestPollCount = 8
	// A member that has taken the leadership waits for backoffPollCount polls before it requests
	// it again, unless no shortage is announced in recoveryPollCount consecutive polls. Probers that
	// connect but do not work would otherwise move the leadership forever. The back-off is several
	// times timing.CapacityTimeout, so a leader has the time to refuse the sweep.
	backoffPollCount  = int(5 * time.Minute / shortagePollInterval)
	recoveryPollCount = 2 * announcementPollCount
)

// announceShortages keeps the announcement current until the leadership ends.
func (c *Coordinator) announceShortages(l *leadership, writer *archive.Writer, term uint64) error {
	var announced *archive.Shortage
	for pollCount := 1; ; pollCount++ {
		if err := sleep(l.ctx, shortagePollInterval); err != nil {
			return err
		}
		var shortage *archive.Shortage
		c.runInLoop(func(now time.Time) {
			if requiredCount, drained := l.FindShortage(now); requiredCount > 0 {
				shortage = &archive.Shortage{Term: term, RequiredCount: requiredCount, Drained: drained}
			}
		})
		if shortage == nil {
			pollCount = 0
		} else if pollCount < announcementPollCount {
			continue
		}
		if !reflect.DeepEqual(shortage, announced) {
			if err := writer.SetShortage(l.ctx, shortage); err != nil {
				return err
			}
			announced = shortage
		}
	}
}

// watchShortages requests the leadership whenever this member has the probers that the
// leader lacks, until ctx ends.
func (c *Coordinator) watchShortages(ctx context.Context) {
	var previous *archive.Shortage
	var remainingBackoffPollCount, healthyPollCount int
	var hasRequested bool
	for pollCount := 1; sleep(ctx, shortagePollInterval) == nil; pollCount++ {
		shortage, member := c.archive.GetShortage(), c.node.GetStatus()
		if remainingBackoffPollCount--; hasRequested && member.Leader == member.Name {
			hasRequested, remainingBackoffPollCount = false, backoffPollCount
		}
		if healthyPollCount++; shortage != nil || member.Leader == "" {
			healthyPollCount = 0
		} else if healthyPollCount >= recoveryPollCount {
			remainingBackoffPollCount = 0
		}
		switch {
		case remainingBackoffPollCount > 0:
			shortage = nil // the probers must connect again after the back-off
		case shortage == nil, member.Leader == "", member.Leader == member.Name:
		case !reflect.DeepEqual(shortage, previous):
			c.runInLoop(func(time.Time) { c.closeIdleConnections() })
		case c.countConnectedProbers(shortage.Drained) < shortage.RequiredCount:
		case pollCount < requestPollCount:
			continue
		default:
			err := c.node.RequestLeadership(ctx)
			hasRequested = true
			c.logger.Warn("requested the leadership: the leader has too few probers",
				"leader", member.Leader, "required_count", shortage.RequiredCount, "error", err)
		}
		previous, pollCount = shortage, 0
	}
}

// closeIdleConnections closes the connections without a session. They carry no traffic,
// so they also stay open to a paused or partitioned prober. A working one connects again.
func (c *Coordinator) closeIdleConnections() {
	for connection := range c.connections {
		if c.leadership == nil || !c.leadership.HasSession(connection, connection.hello.Name) {
			connection.Close()
		}
	}
}

func (c *Coordinator) countConnectedProbers(drained map[string]bool) int {
	names := map[string]bool{}
	c.runInLoop(func(time.Time) {
		for connection := range c.connections {
			if !drained[connection.hello.Name] {
				names[connection.hello.Name] = true
			}
		}
	})
	return len(names)
}
