package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/leader"
	"gossipmap/internal/prober/daemon"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/protocol"
)

// newConfig returns a configuration whose directory lists two peers.
func newConfig(t *testing.T) Config {
	capabilities := protocol.Capabilities{ExpiresChannels: true}
	config := Config{Config: *leader.NewConfig(new(pflag.FlagSet), capabilities), OpenDirectory: func() DirectoryReader {
		return func(context.Context, []string) (*gossip.Directory, error) {
			return &gossip.Directory{Peers: []gossip.DirectoryEntry{{ID: "a", Address: "a.invalid:1"}, {ID: "b", Address: "b.invalid:1"}}}, nil
		}
	}}
	config.SweepInterval, config.ReadOptOutFile = 0, func() ([]string, error) { return nil, nil }
	config.Settings.ReusedChannels = false
	require.NoError(t, config.Resolve())
	return config
}

// runInBackground calls run until the test ends.
func runInBackground(t *testing.T, run func(context.Context)) {
	var group sync.WaitGroup
	group.Go(func() { run(t.Context()) })
	t.Cleanup(group.Wait)
}

type testCoordinator struct {
	*Coordinator
	proberAddress string
}

func startCoordinator(t *testing.T, config Config, member *replicatest.Member) *testCoordinator {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config.APIURL = "http://" + member.Config.Name + ".invalid"
	c := New(config, member.GetNode(), archive.New(member.GetNode()), member.Config.Logger, prometheus.NewRegistry())
	runInBackground(t, func(ctx context.Context) { _ = c.Run(ctx, listener) })
	return &testCoordinator{c, listener.Addr().String()}
}

// awaitWorkingProbers waits until c leads with exactly expectedCount working probers.
func (c *testCoordinator) awaitWorkingProbers(t *testing.T, expectedCount int) {
	t.Helper()
	replicatest.WaitUntil(t, "the coordinator leads with the expected probers", func() bool {
		cluster, err := c.GetCluster(t.Context())
		return err == nil && expectedCount == len(slices.DeleteFunc(cluster.Probers, func(p status.Prober) bool {
			return p.State == status.ProberUnresponsive || p.State == status.ProberDrained
		}))
	})
}

// failingPeerDialer reaches no peer, so a sweep keeps running for capacityTimeout.
type failingPeerDialer struct{}

func (failingPeerDialer) Dial(context.Context, gossip.DirectoryEntry, protocol.Handler) (protocol.Connection, error) {
	return nil, errors.New("the test has no peers")
}

func newProberConfig(t *testing.T, name string, coordinators ...*testCoordinator) daemon.Config {
	config := daemon.Config{
		Name: name, Region: "europe", CoordinatorDialer: new(net.Dialer), PeerDialer: failingPeerDialer{},
		SpoolDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	}
	for _, c := range coordinators {
		config.Coordinators = append(config.Coordinators, c.proberAddress)
	}
	return config
}

func startProber(t *testing.T, config daemon.Config) {
	prober, err := daemon.New(config)
	require.NoError(t, err)
	runInBackground(t, prober.Run)
}
