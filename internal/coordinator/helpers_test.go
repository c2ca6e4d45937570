package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	probe "gossipmap/internal/prober"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/protocol"
)

// newConfig returns a configuration whose directory lists two peers.
func newConfig(t *testing.T) Config {
	directory := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write([]byte(`{"peers": [{"id": "a", "address": "a.invalid:1"}, {"id": "b", "address": "b.invalid:1"}]}`))
	}))
	t.Cleanup(directory.Close)
	return Config{
		DirectoryURL: directory.URL, Retention: time.Hour, MinProbers: 2, MaxProberConnections: 100,
		Settings: measurement.Settings{
			Rules: gossip.Rules{FloodLimit: 10, ReplaceBumpPercent: 10}, Budget: 10, MaxLinkDelay: time.Second, MaxWindow: time.Hour,
		},
	}
}

// runInBackground calls run until the test ends, or until the returned function is called.
func runInBackground(t *testing.T, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { run(ctx) })
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	return stop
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
	replicatest.WaitUntil(t, "the coordinator leads with the expected probers", func() (isExpected bool) {
		c.runLocked(func(now time.Time) { isExpected = c.leader != nil && c.leader.fleet.CountWorking(now) == expectedCount })
		return isExpected
	})
}

// failingPeerDialer reaches no peer, so a sweep keeps running for capacityTimeout.
type failingPeerDialer struct{}

func (failingPeerDialer) Dial(context.Context, gossip.DirectoryEntry, protocol.Handler) (protocol.Connection, error) {
	return nil, errors.New("the test has no peers")
}

func newProberConfig(t *testing.T, name string, coordinators ...*testCoordinator) probe.Config {
	config := probe.Config{
		Name: name, Region: "europe", CoordinatorDialer: new(net.Dialer), PeerDialer: failingPeerDialer{},
		SpoolDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	}
	for _, c := range coordinators {
		config.Coordinators = append(config.Coordinators, c.proberAddress)
	}
	return config
}

func startProber(t *testing.T, config probe.Config) (stop func()) {
	prober, err := probe.New(config)
	require.NoError(t, err)
	return runInBackground(t, prober.Run)
}
