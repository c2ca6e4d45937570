// Package host runs a part of the emulated network's peers in wall-clock time.
//
// One goroutine owns all peers, sockets and the event queue. Each event has a
// scheduled time, and everything that it causes is scheduled from that time, so
// lag delays a delivery without changing the flood windows or later deliveries.
package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"gossipmap/internal/lab/emulator/control"
	"gossipmap/internal/lab/emulator/mesh"
	"gossipmap/internal/lab/emulator/reactor"
)

// Config holds the settings of a host. The directory supplies everything else.
type Config struct {
	// DirectoryAddress is the directory's control address.
	DirectoryAddress string
	// ListenAddress accepts probers, and MeshListenAddress other hosts. Ports may be 0.
	ListenAddress, MeshListenAddress string
	// AdvertiseHost is the name under which others reach both listeners. It is optional.
	AdvertiseHost string
	Logger        *slog.Logger
}

type listeners struct {
	prober, mesh net.Listener
}

// Run joins the directory and serves the assigned peers. It returns nil when ctx
// is cancelled or the directory ends the run.
func Run(ctx context.Context, config Config) error {
	if _, _, err := net.SplitHostPort(config.DirectoryAddress); err != nil {
		return fmt.Errorf("directory address %q must be HOST:PORT: %w", config.DirectoryAddress, err)
	}
	listenConfig := net.ListenConfig{KeepAlive: -1}
	listenConfig.SetMultipathTCP(false)
	proberListener, err := listenConfig.Listen(ctx, "tcp", config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for probers: %w", err)
	}
	defer proberListener.Close()
	meshListener, err := listenConfig.Listen(ctx, "tcp", config.MeshListenAddress)
	if err != nil {
		return fmt.Errorf("listen for hosts: %w", err)
	}
	defer meshListener.Close()

	err = servePeers(ctx, config, listeners{prober: proberListener, mesh: meshListener})
	if ctx.Err() == nil && !errors.Is(err, errShutdown) {
		return err
	}
	return nil
}

func servePeers(ctx context.Context, config Config, listeners listeners) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	loop, err := reactor.NewLoop(config.Logger)
	if err != nil {
		return err
	}
	defer loop.Close()
	session, assignment, err := joinDirectory(ctx, config, listeners)
	if err != nil {
		return err
	}
	logger := config.Logger.With("host", assignment.Mesh.Index)
	logger.Info("received assignment", "hosts", assignment.Mesh.Grid.HostCount, "peers", len(assignment.Peers), "links", len(assignment.Links))
	checkDescriptorLimit(len(assignment.Peers), logger)

	h := newHost(assignment, session.clock, session.reports, logger)
	h.mesh = mesh.Start(ctx, assignment.Mesh, loop, listeners.mesh, logger, h.receiveRemoteFrames)
	go loop.ServeListener(listeners.prober, h.newProberConnection)
	go func() {
		cancel(session.receiveUpdates(func(update *control.Update) { loop.Post(func() { h.scheduleUpdate(update) }) }))
	}()
	for ctx.Err() == nil {
		if err := h.runIteration(loop); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}
