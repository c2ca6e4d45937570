// Package emulator runs the gossip network of a scenario in wall-clock time, on
// any number of host processes (package host).
//
// The Directory draws the network and its churn, assigns peers to hosts, serves
// the public peer list, and keeps the truth and the counters for AdminClient. Peer
// traffic goes from host to host (package mesh) and never through the Directory.
package emulator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"gossipmap/internal/lab/emulator/control"
	"gossipmap/internal/lab/emulator/mesh"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/scenario"
)

const (
	// DefaultHostTimeout tolerates the delays of 1,000 machines that start at once.
	DefaultHostTimeout = 15 * time.Second
	minHostTimeout     = 2 * control.HeartbeatInterval
	// updateInterval is the period at which churn and host failures are sent to the hosts.
	updateInterval = 200 * time.Millisecond
)

// DirectoryConfig holds the settings of a Directory.
type DirectoryConfig struct {
	// Scenario must be valid.
	Scenario *scenario.Scenario
	// HostCount is the number of joined hosts at which the network starts.
	HostCount int
	// ListenAddress serves the mapper, ControlListenAddress the hosts, and
	// AdminListenAddress the truth, the counters and the faults. Ports may be 0.
	ListenAddress, ControlListenAddress, AdminListenAddress string
	// HostTimeout is the silence after which a host counts as failed.
	HostTimeout time.Duration
	Logger      *slog.Logger
}

// Directory is the emulator's one central process.
type Directory struct {
	config                                         DirectoryConfig
	publicListener, controlListener, adminListener net.Listener
	// origin is the zero of the clock that hosts follow.
	origin time.Time

	mutex   sync.Mutex
	network *network.Network
	phase   Phase
	// hosts is in the order of host indexes, and fixed once phase is not PhaseJoining.
	hosts     []*hostSession
	startedAt time.Time
	// revision is that of the last control.Faults sent, which listed announcedFailureCount hosts.
	revision, announcedFailureCount int
	stalledProbers                  map[string]struct{}
	sweepNumber                     int
	listing                         listing
}

// NewDirectory generates the network and opens the listeners, which Run closes.
func NewDirectory(ctx context.Context, config DirectoryConfig) (*Directory, error) {
	if config.HostCount < 1 || config.HostCount > mesh.MaxHostCount {
		return nil, fmt.Errorf("host count is %d, expected 1 to %d", config.HostCount, mesh.MaxHostCount)
	}
	if config.HostTimeout < minHostTimeout {
		return nil, fmt.Errorf("host timeout is %v, expected at least %v", config.HostTimeout, minHostTimeout)
	}
	generated, err := network.New(config.Scenario)
	if err != nil {
		return nil, err
	}
	listeners, err := openListeners(ctx, config.ListenAddress, config.ControlListenAddress, config.AdminListenAddress)
	if err != nil {
		return nil, err
	}
	return &Directory{
		config: config, publicListener: listeners[0], controlListener: listeners[1], adminListener: listeners[2],
		origin: time.Now(), network: generated, phase: PhaseJoining, stalledProbers: map[string]struct{}{},
	}, nil
}

func openListeners(ctx context.Context, addresses ...string) ([]net.Listener, error) {
	listeners := make([]net.Listener, 0, len(addresses))
	for _, address := range addresses {
		listener, err := (&net.ListenConfig{}).Listen(ctx, "tcp", address)
		if err != nil {
			for _, opened := range listeners {
				_ = opened.Close()
			}
			return nil, err
		}
		listeners = append(listeners, listener)
	}
	return listeners, nil
}

// GetURL returns the URL of the peer list, the only address that a mapper may know.
func (d *Directory) GetURL() string { return "http://" + d.publicListener.Addr().String() + "/" }

// Run serves until ctx is cancelled, and then tells the hosts to exit.
func (d *Directory) Run(ctx context.Context) {
	d.config.Logger.Info("waiting for hosts", "hosts", d.config.HostCount, "url", d.GetURL(),
		"control", d.controlListener.Addr().String(), "admin", d.adminListener.Addr().String())
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { d.serveRequests(ctx, d.publicListener, d.newPublicHandler()) })
	group.Go(func() { d.serveRequests(ctx, d.adminListener, d.newAdminHandler()) })
	group.Go(func() { d.acceptHosts(ctx, &group) })
	defer d.controlListener.Close()
	for ticks := time.Tick(updateInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			d.updateHosts()
		}
	}
}

func (d *Directory) serveRequests(ctx context.Context, listener net.Listener, handler http.Handler) {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		d.config.Logger.Error("HTTP server failed", "address", listener.Addr().String(), "error", err)
	}
}

func (d *Directory) acceptHosts(ctx context.Context, group *sync.WaitGroup) {
	for {
		connection, err := d.controlListener.Accept()
		switch {
		case err == nil:
			group.Go(func() { d.serveHost(ctx, connection) })
		case errors.Is(err, net.ErrClosed):
			return
		default:
			d.config.Logger.Error("cannot accept a host", "error", err)
			time.Sleep(updateInterval)
		}
	}
}
