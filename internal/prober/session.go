package prober

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	redialInterval    = 250 * time.Millisecond
	dialTimeout       = 10 * time.Second
	readinessTimeout  = 5 * time.Second
	// leaderTimeout ends a silent session. After it a lower term is accepted too,
	// because a cluster restored from a backup can have one. That is safe: a
	// deposed leader cannot save, and so cannot send, a new grant.
	leaderTimeout = 15 * time.Second
)

// ContextDialer is implemented by net.Dialer and tls.Dialer.
type ContextDialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// session is the state of the connection to the current leader.
type session struct {
	// connection is nil while there is no leader.
	connection                       *control.Connection
	commandSentAt, commandReceivedAt time.Duration
	nextHeartbeatAt                  time.Duration
	reportedUsable                   *bitset.BitSet
}

// followCoordinator keeps a connection to one coordinator until ctx ends.
func (p *Prober) followCoordinator(ctx context.Context, address string) {
	var loggedAt time.Time
	for {
		err := p.serveCoordinator(ctx, address)
		select {
		case <-ctx.Done():
			return
		case <-time.After(redialInterval):
		}
		if time.Since(loggedAt) > leaderTimeout {
			loggedAt = time.Now()
			p.config.Logger.Warn("coordinator connection failed", "address", address, "error", err)
		}
	}
}

func (p *Prober) serveCoordinator(ctx context.Context, address string) error {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := p.config.CoordinatorDialer.DialContext(dialContext, "tcp", address)
	if err != nil {
		return err
	}
	connection := control.NewConnection(ctx, socket)
	defer p.closeSession(connection)
	connection.Send(p.hello)
	for {
		var command control.Command
		if err := connection.Receive(&command); err != nil {
			return err
		}
		if err := p.handleCommand(ctx, connection, &command, p.readClock()); err != nil {
			return err
		}
	}
}

func (p *Prober) closeSession(connection *control.Connection) {
	connection.Close()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.session.connection == connection {
		p.session = session{}
	}
}

func (p *Prober) handleCommand(ctx context.Context, connection *control.Connection, command *control.Command, now time.Duration) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case connection.Err() != nil: // the command was buffered, and a newer session has started
		return connection.Err()
	case command.Rejection != "":
		return errors.New("rejected: " + command.Rejection)
	case command.Term < p.term && now-p.termSeenAt < leaderTimeout:
		return fmt.Errorf("command has term %d, but term %d has started", command.Term, p.term)
	}
	p.term, p.termSeenAt = command.Term, now
	if p.session.connection != connection {
		p.openSession(connection)
	}
	p.session.commandSentAt, p.session.commandReceivedAt = command.SentAt, now
	p.applyCommand(ctx, command)
	return nil
}

func (p *Prober) openSession(connection *control.Connection) {
	if p.session.connection != nil {
		p.session.connection.Close()
	}
	p.config.Logger.Info("session opened", "term", p.term)
	p.session = session{connection: connection}
	p.updates.requeueHistory()
	for _, observation := range p.spool.listObservations() {
		connection.Send(control.Report{Observation: observation})
	}
}

func (p *Prober) sendHeartbeat(now time.Duration) {
	s := &p.session
	if s.connection == nil || (now < s.nextHeartbeatAt && !p.updates.HasUnsent()) {
		return
	}
	if now-s.commandReceivedAt > leaderTimeout {
		s.connection.Close()
		return
	}
	heartbeat := &control.Heartbeat{
		Time: now, CommandSentAt: s.commandSentAt, CommandReceivedAt: s.commandReceivedAt,
		ClockOrigin: p.scope.ClockOrigin, WallOrigins: [2]time.Time{p.start.Cluster, clock.ConvertToWall(time.Now()).Add(-now)},
		Lag: p.lag, Sweep: p.scope.Sweep, Updates: p.updates.TakeUnsent(),
	}
	if !p.usable.Equal(s.reportedUsable) {
		heartbeat.Usable, s.reportedUsable = p.usable, p.usable
	}
	s.nextHeartbeatAt = now + heartbeatInterval
	s.connection.Send(control.Report{Heartbeat: heartbeat})
}

// submitObservation spools observation and sends it to the leader, if there is one.
func (p *Prober) submitObservation(observation *measurement.Observation) {
	p.spool.addObservation(observation)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.session.connection != nil {
		p.session.connection.Send(control.Report{Observation: observation})
	}
}
