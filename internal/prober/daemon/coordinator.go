package daemon

import (
	"context"
	"net"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/timing"
)

// ContextDialer is implemented by net.Dialer and tls.Dialer.
type ContextDialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// followCoordinator keeps a connection to one coordinator until Run ends.
func (d *Daemon) followCoordinator(address string) {
	var loggedAt time.Time
	for {
		err := d.serveCoordinator(address)
		select {
		case <-d.ctx.Done():
			return
		case <-time.After(timing.MinRedialInterval):
		}
		if time.Since(loggedAt) > timing.LeaderTimeout {
			loggedAt = time.Now()
			d.config.Logger.Warn("coordinator connection failed", "address", address, "error", err)
		}
	}
}

func (d *Daemon) serveCoordinator(address string) error {
	dialContext, cancel := context.WithTimeout(d.ctx, timing.DialTimeout)
	defer cancel()
	socket, err := d.config.CoordinatorDialer.DialContext(dialContext, "tcp", address)
	if err != nil {
		return err
	}
	connection := control.NewConnection(d.ctx, socket)
	defer d.runLocked(func() { d.core.CloseSession(connection) })
	defer connection.Close()
	connection.Send(d.core.Hello)
	for err == nil {
		var command control.Command
		if err := connection.Receive(&command); err != nil {
			return err
		}
		receivedAt := d.readClock()
		d.runLocked(func() {
			if err = connection.Err(); err == nil { // otherwise the command was buffered, and a newer session has started
				err = d.core.HandleCommand(connection, &command, receivedAt)
			}
		})
	}
	return err
}
