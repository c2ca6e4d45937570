// Package replicatest runs the members of a replicated store in one process,
// on in-memory connections and disks that lose unsynced writes in a crash.
package replicatest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
)

const (
	confirmationTimeout = 500 * time.Millisecond
	waitTimeout         = time.Minute
	pollInterval        = 5 * time.Millisecond
)

// Cluster is a set of members that stop when the test ends.
type Cluster struct {
	Members []*Member
	t       testing.TB
}

// Member is one member across its restarts. Only GetNode is safe for concurrent use.
type Member struct {
	// Config, Disk and WrapDisk take effect at the next Start. A nil Disk selects the real file system.
	Config   replica.Config
	Disk     *vfs.MemFS
	WrapDisk func(vfs.FS) vfs.FS
	// WrapConnection applies, from the next Start, to each connection that the member dials.
	WrapConnection func(net.Conn) net.Conn

	t       testing.TB
	network *network
	node    atomic.Pointer[replica.Node]
	// getCrashedDisk returns the synced contents of Disk at the time when the node stopped.
	getCrashedDisk func() *vfs.MemFS
}

// RunInVirtualTime runs test in parallel with others, on a clock that advances only while all of its goroutines
// are blocked. A lack of CPU then causes no election or timeout. test must use no socket and start no subtest.
//
// Two kinds of test need real time. A disk fault blocks Pebble while it holds a mutex, which stops this clock, or
// abandons its goroutines. A crash after a sleep would never interrupt a write.
func RunInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

// NewCluster returns memberCount members named c0, c1, ... that are not started.
func NewCluster(t testing.TB, memberCount int) *Cluster {
	cluster := &Cluster{t: t}
	routes := &network{listeners: map[string]net.Listener{}, isolated: map[string]bool{}, connections: map[string][]net.Conn{}}
	addresses := make(map[string]string)
	for index := range memberCount {
		addresses[fmt.Sprintf("c%d", index)] = fmt.Sprintf("c%d.invalid:1", index)
	}
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	for index := range memberCount {
		name := fmt.Sprintf("c%d", index)
		cluster.Members = append(cluster.Members, newMember(t, routes, replica.Config{
			Name: name, Members: addresses, DataDirectory: "/data", ListenAddress: "127.0.0.1:0",
			Logger: logger.With("name", name),
		}))
	}
	return cluster
}

// NewDiskCluster is NewCluster with loopback sockets, and temporary directories on the real file system.
func NewDiskCluster(t testing.TB, memberCount int) *Cluster {
	directory := t.TempDir() // removed after the members stop
	cluster := NewCluster(t, memberCount)
	for _, member := range cluster.Members {
		member.Disk, member.network.usesSockets = nil, true
		member.Config.DataDirectory = filepath.Join(directory, member.Config.Name)
	}
	return cluster
}

func newMember(t testing.TB, routes *network, config replica.Config) *Member {
	config.Members = maps.Clone(config.Members)
	member := &Member{Config: config, Disk: vfs.NewCrashableMem(), t: t, network: routes}
	t.Cleanup(member.Stop)
	return member
}

// Start starts the members that are not running, and returns the cluster.
func (c *Cluster) Start() *Cluster {
	for _, member := range c.Members {
		if !member.isRunning() {
			member.Start()
		}
	}
	return c
}

// AwaitLeader returns a leader that a quorum has just confirmed.
func (c *Cluster) AwaitLeader() (leader *Member, leadership *replica.Leadership) {
	c.t.Helper()
	WaitUntil(c.t, "a leader is elected", func() bool {
		for _, leader = range c.Members {
			if leadership = leader.getConfirmedLeadership(); leadership != nil {
				return true
			}
		}
		return false
	})
	return leader, leadership
}

// AwaitCaughtUp waits until every running member has applied all acknowledged writes.
func (c *Cluster) AwaitCaughtUp() {
	c.t.Helper()
	for _, member := range c.Members {
		WaitUntil(c.t, member.Config.Name+" has caught up", func() bool {
			return !member.isRunning() || member.GetNode().AwaitReadIndex(c.t.Context()) == nil
		})
	}
}

// ListOthers returns all members except excluded.
func (c *Cluster) ListOthers(excluded *Member) []*Member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(member *Member) bool { return member == excluded })
}

// WaitUntil fails the test unless condition becomes true within a minute.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, waitTimeout, pollInterval, "timeout while waiting until %s", description)
}

// GetLeadership returns node's current leadership, or nil.
func GetLeadership(node *replica.Node) *replica.Leadership {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	leadership, _ := node.AwaitLeadership(ctx) // an error means that node does not lead
	return leadership
}

func (m *Member) getConfirmedLeadership() *replica.Leadership {
	if !m.isRunning() || GetLeadership(m.GetNode()) == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(m.t.Context(), confirmationTimeout)
	defer cancel()
	if m.GetNode().AwaitReadIndex(ctx) != nil {
		return nil
	}
	return GetLeadership(m.GetNode())
}

// GetNode returns the node of the latest start, which may have stopped.
func (m *Member) GetNode() *replica.Node { return m.node.Load() }

func (m *Member) isRunning() bool { return m.getCrashedDisk != nil }

func (m *Member) getAddress() string { return m.Config.Members[m.Config.Name] }

// NewReplacement returns a member with the same name, an empty disk and another symbolic address.
func (m *Member) NewReplacement(address string) *Member {
	replacement := newMember(m.t, m.network, m.Config)
	replacement.Config.Members[m.Config.Name] = address
	return replacement
}

// Start opens the member, or fails the test.
func (m *Member) Start() {
	m.t.Helper()
	require.NoError(m.t, m.Open())
}

// Open opens the member.
func (m *Member) Open() error {
	config, disk, address, wrapConnection := m.Config, m.Disk, m.getAddress(), m.WrapConnection
	config.Dial = func(ctx context.Context, _, to string) (net.Conn, error) {
		connection, err := m.network.dialListener(ctx, address, to)
		if err == nil && wrapConnection != nil {
			connection = wrapConnection(connection)
		}
		return connection, err
	}
	var listener net.Listener
	config.Listen = func(ctx context.Context, _, listenAddress string) (_ net.Listener, err error) {
		listener, err = m.network.createListener(ctx, listenAddress)
		return listener, err
	}
	getCrashedDisk := sync.OnceValue(func() *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) })
	var opened atomic.Pointer[replica.Node]
	if disk != nil {
		config.FileSystem = errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if hasStopped(opened.Load()) {
				getCrashedDisk() // before Close syncs anything
			}
			return nil
		}))
	}
	if m.WrapDisk != nil {
		config.FileSystem = m.WrapDisk(config.FileSystem)
	}
	node, err := replica.Open(config)
	if err != nil {
		return err
	}
	opened.Store(node)
	m.node.Store(node)
	m.getCrashedDisk = getCrashedDisk
	m.network.registerListener(address, listener)
	return nil
}

func hasStopped(node *replica.Node) bool {
	if node == nil {
		return false
	}
	select {
	case <-node.Done():
		return true
	default:
		return false
	}
}

// Stop closes the member if it is running. A fatal storage error fails the test.
func (m *Member) Stop() {
	m.t.Helper()
	if m.isRunning() {
		require.NoError(m.t, m.Close())
	}
}

// Close closes a running member, and returns any fatal storage error.
func (m *Member) Close() error {
	m.getCrashedDisk = nil
	m.network.registerListener(m.getAddress(), nil)
	return errors.Join(m.GetNode().Close(), m.GetNode().Err())
}

// Crash stops a running member and discards its unsynced writes, as a power loss does.
func (m *Member) Crash() {
	m.t.Helper()
	getCrashedDisk := m.getCrashedDisk
	defer m.SetIsolated(m.network.setIsolated(m.getAddress(), true)) // Close must not reach the other members
	m.Stop()
	m.Disk = getCrashedDisk()
}

// CopyDisk returns the synced contents of the member's disk.
func (m *Member) CopyDisk() *vfs.MemFS { return m.Disk.CrashClone(vfs.CrashCloneCfg{}) }

// SetIsolated cuts or restores all connections of the member.
func (m *Member) SetIsolated(isIsolated bool) { m.network.setIsolated(m.getAddress(), isIsolated) }

// HasQuarantinedStore reports whether Disk has a store that was found to be corrupt.
func (m *Member) HasQuarantinedStore() bool {
	names, _ := m.Disk.List(m.Config.DataDirectory)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "corrupt-") })
}
