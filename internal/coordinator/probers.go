package coordinator

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/platform/security"
)

const (
	helloTimeout = 10 * time.Second
	// rejectionLinger gives a rejection time to reach the prober before the close.
	rejectionLinger = time.Second
)

var errNotLeading = errors.New("the coordinator is not the leader")

type proberConnection struct {
	*control.Connection
	hello control.Hello
	// certificateExpiry is zero without TLS.
	certificateExpiry time.Time
}

// getEarliestProberExpiry returns a Unix time, or +Inf if no connected prober has a certificate.
func (c *Coordinator) getEarliestProberExpiry() float64 {
	earliest := math.Inf(1)
	c.runInLoop(func(time.Time) {
		for connection := range c.connections {
			if !connection.certificateExpiry.IsZero() {
				earliest = min(earliest, float64(connection.certificateExpiry.Unix()))
			}
		}
	})
	return earliest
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
		connection.certificateExpiry = secured.ConnectionState().PeerCertificates[0].NotAfter
	}
	c.runInLoop(func(now time.Time) {
		c.connections[connection] = true
		c.openSession(connection, now)
	})
	defer c.runInLoop(func(time.Time) {
		if delete(c.connections, connection); c.leadership != nil {
			c.leadership.CloseSession(connection, connection.hello.Name)
		}
	})
	return c.receiveReports(connection)
}

func (c *Coordinator) receiveReports(connection *proberConnection) (err error) {
	for err == nil {
		var report control.Report
		if err := connection.Receive(&report); err != nil {
			return err
		}
		receivedAt := time.Now()
		err = errNotLeading
		c.runInLoop(func(time.Time) {
			if c.leadership != nil {
				err = c.leadership.HandleReport(connection, connection.hello.Name, &report, receivedAt)
			}
		})
	}
	return err
}

func (c *Coordinator) openSession(connection *proberConnection, now time.Time) {
	if c.leadership == nil {
		return
	}
	if err := c.leadership.OpenSession(connection, connection.hello, now); err != nil {
		connection.reject(err)
	}
}
