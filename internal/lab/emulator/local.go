package emulator

import (
	"context"
	"log/slog"
	"runtime"
	"sync"

	"gossipmap/internal/lab/emulator/host"
	"gossipmap/internal/lab/scenario"
)

const (
	// maxPeersPerHost keeps four prober connections for each peer below 16,384 open files.
	maxPeersPerHost = 4000
	// minPeersPerHost is the size below which the wake-ups of another process cost more than its lower lag gains.
	minPeersPerHost = 1000
	loopbackAddress = "127.0.0.1:0"
)

// ChooseHostCount returns the number of host processes for peerCount peers on
// this machine, which the mapper shares. It is at least 2, so that links cross sockets.
func ChooseHostCount(peerCount int) int {
	return max(2, (peerCount+maxPeersPerHost-1)/maxPeersPerHost, min(peerCount/minPeersPerHost, runtime.GOMAXPROCS(0)))
}

// Local is a directory and its hosts in the calling process, connected by loopback sockets.
type Local struct {
	DirectoryURL string
	Admin        *AdminClient

	cancel context.CancelCauseFunc
	group  sync.WaitGroup
}

// StartLocal returns once the network is running. It runs until Close or the end of ctx.
func StartLocal(ctx context.Context, config *scenario.Scenario, hostCount int) (*Local, error) {
	return startLocal(ctx, newLocalConfig(config, hostCount), func(ctx context.Context, directoryAddress string) error {
		return host.Run(ctx, newLocalHostConfig(directoryAddress))
	})
}

func newLocalConfig(config *scenario.Scenario, hostCount int) DirectoryConfig {
	return DirectoryConfig{
		Scenario: config, HostCount: hostCount, HostTimeout: DefaultHostTimeout, Logger: slog.New(slog.DiscardHandler),
		ListenAddress: loopbackAddress, ControlListenAddress: loopbackAddress, AdminListenAddress: loopbackAddress,
	}
}

func newLocalHostConfig(directoryAddress string) host.Config {
	return host.Config{
		DirectoryAddress: directoryAddress, ListenAddress: loopbackAddress, MeshListenAddress: loopbackAddress,
		Logger: slog.New(slog.DiscardHandler),
	}
}

func startLocal(ctx context.Context, config DirectoryConfig, runHost func(ctx context.Context, directoryAddress string) error) (*Local, error) {
	directory, err := NewDirectory(ctx, config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	local := &Local{DirectoryURL: directory.GetURL(), Admin: NewAdminClient(directory.adminListener.Addr().String()), cancel: cancel}
	local.group.Go(func() { directory.Run(ctx) })
	for range config.HostCount {
		local.group.Go(func() {
			if err := runHost(ctx, directory.controlListener.Addr().String()); err != nil {
				cancel(err)
			}
		})
	}
	if err := local.Admin.WaitUntilRunning(ctx); err != nil {
		local.Close()
		return nil, err
	}
	return local, nil
}

// Close stops the network and waits until its sockets are closed.
func (l *Local) Close() {
	l.cancel(nil)
	l.group.Wait()
}
