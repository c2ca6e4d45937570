package coordinator

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/security"
	"gossipmap/internal/storage/archive"
)

const (
	helloTimeout = 10 * time.Second
	// rejectionLinger gives a rejection time to reach the prober before the close.
	rejectionLinger = time.Second
	// maxConcurrentSaves limits the observations of one prober that are being saved.
	maxConcurrentSaves = 8
)

var errSessionClosed = errors.New("the connection has no open session")

type proberConnection struct {
	*control.Connection
	hello control.Hello
}

func (p *proberConnection) reject(err error) {
	p.Send(control.Command{Rejection: err.Error()})
	time.AfterFunc(rejectionLinger, p.Close)
}

func (c *Coordinator) acceptProbers(ctx context.Context, listener net.Listener) {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		socket, err := listener.Accept()
		if err != nil {
			if sleep(ctx, restartDelay) != nil {
				return
			}
			c.logger.Warn("accepting a prober failed", "error", err)
			continue
		}
		connections.Go(func() {
			connection := &proberConnection{Connection: control.NewConnection(ctx, socket)}
			err := c.serveProber(connection, socket)
			connection.reject(err)
			c.logger.Info("prober connection closed", "prober", connection.hello.Name, "address", socket.RemoteAddr().String(), "cause", err)
		})
	}
}

func (c *Coordinator) serveProber(connection *proberConnection, socket net.Conn) error {
	timeout := time.AfterFunc(helloTimeout, connection.Close)
	if err := connection.Receive(&connection.hello); err != nil {
		return err
	}
	timeout.Stop()
	if err := connection.hello.Validate(); err != nil {
		return err
	}
	if secured, ok := socket.(*tls.Conn); ok {
		if name := security.GetPeerName(secured.ConnectionState()); name != connection.hello.Name {
			return fmt.Errorf("prober name is %q, but its certificate is for %q", connection.hello.Name, name)
		}
	}
	c.runLocked(func(now time.Time) {
		c.connections[connection] = true
		if c.leader != nil {
			c.leader.openSession(connection, now)
		}
	})
	defer c.runLocked(func(time.Time) {
		delete(c.connections, connection)
		if l := c.findSessionLeader(connection); l != nil {
			delete(l.sessions, connection.hello.Name)
			l.fleet.CloseSession(connection.hello.Name)
		}
	})
	return c.receiveReports(connection)
}

func (c *Coordinator) receiveReports(connection *proberConnection) error {
	var saves errgroup.Group
	saves.SetLimit(maxConcurrentSaves)
	for {
		var report control.Report
		if err := connection.Receive(&report); err != nil {
			return err
		}
		receivedAt := time.Now()
		var l *leader
		c.runLocked(func(time.Time) {
			if l = c.findSessionLeader(connection); l != nil && report.Heartbeat != nil {
				l.fleet.HandleHeartbeat(connection.hello.Name, report.Heartbeat, receivedAt)
			}
		})
		switch observation := report.Observation; {
		case l == nil:
			return errSessionClosed
		case observation == nil:
		case observation.Prober != connection.hello.Name:
			return fmt.Errorf("prober %q submitted an observation of prober %q", connection.hello.Name, observation.Prober)
		default:
			saves.Go(func() error { return l.saveObservation(observation) })
		}
	}
}

// findSessionLeader returns the leader if connection carries an open session.
func (c *Coordinator) findSessionLeader(connection *proberConnection) *leader {
	if c.leader != nil && c.leader.sessions[connection.hello.Name] == connection {
		return c.leader
	}
	return nil
}

func (l *leader) openSession(connection *proberConnection, now time.Time) {
	if err := l.fleet.OpenSession(connection.hello, now); err != nil {
		connection.reject(err)
		return
	}
	if replaced := l.sessions[connection.hello.Name]; replaced != nil {
		replaced.Close()
	}
	l.sessions[connection.hello.Name] = connection
}

// saveObservation acknowledges observation once a majority has synced it.
func (l *leader) saveObservation(observation *measurement.Observation) error {
	err := l.writer.SaveObservation(l.ctx, observation)
	if errors.Is(err, archive.ErrObservationConflict) {
		var savedID measurement.ObservationID
		if savedID, err = l.writer.SaveConflictingObservation(l.ctx, observation); err == nil {
			l.logger.Warn("observation ID is in use for different content", "observation_id", observation.ID(), "saved_as", savedID)
		}
		// Inference must not use content that differs from what its ID cites. The executor
		// ignores this copy, because it lacks the incarnation that the check was sent to.
		observation = &measurement.Observation{Sweep: observation.Sweep, Batch: observation.Batch, Prober: observation.Prober}
	}
	if err != nil {
		return l.abortLeadership(fmt.Errorf("save observation %s: %w", observation.ID(), err))
	}
	l.metrics.observations.Inc()
	l.runLocked(func(time.Time) { l.fleet.Acknowledge(observation) })
	return nil
}
