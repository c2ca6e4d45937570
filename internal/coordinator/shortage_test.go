package coordinator

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/internal/timing"
)

// startCluster returns three coordinators, the leader first.
func startCluster(t *testing.T, config Config) []*testCoordinator {
	cluster := replicatest.NewCluster(t, 3).Start()
	cluster.AwaitCaughtUp()
	leader, _ := cluster.AwaitLeader()
	coordinators := []*testCoordinator{startCoordinator(t, config, leader)}
	for _, follower := range cluster.ListOthers(leader) {
		coordinators = append(coordinators, startCoordinator(t, config, follower))
	}
	coordinators[0].awaitWorkingProbers(t, 0)
	return coordinators
}

// partitioningDialer discards all writes to address once isPartitioned is set. The
// connections stay open, as they do when a network drops packets.
type partitioningDialer struct {
	address       string
	isPartitioned atomic.Bool
}

type partitionedConnection struct {
	net.Conn
	isPartitioned *atomic.Bool
}

func (d *partitioningDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if err == nil && address == d.address {
		socket = partitionedConnection{socket, &d.isPartitioned}
	}
	return socket, err
}

func (c partitionedConnection) Write(data []byte) (int, error) {
	if c.isPartitioned.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestLeaderWithoutProbersTransfersItsSweep(t *testing.T) {
	t.Parallel()
	coordinators := startCluster(t, newConfig(t))
	leader, successor := coordinators[0], coordinators[2] // no prober reaches coordinators[1]
	dialer := &partitioningDialer{address: leader.proberAddress}
	for _, name := range []string{"p0", "p1"} {
		config := newProberConfig(t, name, leader, successor)
		config.CoordinatorDialer = dialer
		startProber(t, config)
	}
	leader.awaitWorkingProbers(t, 2)
	started, err := leader.StartSweep(t.Context(), status.SweepRequest{})
	require.NoError(t, err)

	dialer.isPartitioned.Store(true)
	successor.awaitWorkingProbers(t, 2)
	cluster, err := successor.GetCluster(t.Context())
	require.NoError(t, err)
	require.NotNil(t, cluster.Sweep, "the sweep has ended")
	require.Equal(t, started.ID, cluster.Sweep.ID)
}

func TestLeaderWithTooFewProbersForThePeersTransfers(t *testing.T) {
	t.Parallel()
	config := newConfig(t)
	config.MaxProberConnections = 1 // two peers need four probers
	coordinators := startCluster(t, config)
	leader, successor := coordinators[0], coordinators[1]
	startProber(t, newProberConfig(t, "p0", coordinators...))
	startProber(t, newProberConfig(t, "p1", coordinators...))
	startProber(t, newProberConfig(t, "p2", coordinators[1:]...))
	startProber(t, newProberConfig(t, "p3", successor))
	leader.awaitWorkingProbers(t, 2)
	_, err := leader.StartSweep(t.Context(), status.SweepRequest{})
	require.NoError(t, err)
	successor.awaitWorkingProbers(t, 4)
}

func TestLeadershipStaysUnlessAFollowerHasEnoughProbers(t *testing.T) {
	t.Parallel()
	coordinators := startCluster(t, newConfig(t))
	leader := coordinators[0]
	expectedTerm := leader.node.GetStatus().Term
	startProber(t, newProberConfig(t, "working", coordinators...))
	startProber(t, newProberConfig(t, "drained", coordinators...))
	leader.awaitWorkingProbers(t, 2)
	for _, c := range coordinators {
		socket, err := net.Dial("tcp", c.proberAddress)
		require.NoError(t, err)
		control.NewConnection(t.Context(), socket).Send(control.Hello{Version: control.ProtocolVersion, Name: "paused", Region: "europe"})
	}
	require.NoError(t, leader.SetProberDrained(t.Context(), "drained", true))

	hasNewTerm := func() bool { return leader.node.GetStatus().Term != expectedTerm }
	replicatest.WaitUntil(t, "the shortage is announced", func() bool { return leader.archive.GetShortage() != nil })
	require.Never(t, hasNewTerm, 2*requestPollCount*shortagePollInterval, timing.LeaderTick)

	startProber(t, newProberConfig(t, "added", coordinators...))
	replicatest.WaitUntil(t, "the shortage is withdrawn", func() bool { return leader.archive.GetShortage() == nil })
	require.Never(t, hasNewTerm, 2*requestPollCount*shortagePollInterval, timing.LeaderTick)
}
