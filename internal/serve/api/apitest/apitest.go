// Package apitest serves the HTTP API on a real replicated store, with a
// controller that records sweeps without running them.
package apitest

import (
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/internal/platform/security"
	"gossipmap/internal/serve/api"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/snapshot"
)

// Cluster is three coordinators that stop when the test ends.
type Cluster struct {
	// Members and Servers have the same order.
	Members []*replicatest.Member
	Servers []*httptest.Server

	t        testing.TB
	replicas *replicatest.Cluster
}

// IssueCredentials returns the credentials of a coordinator, and their read token.
func IssueCredentials(t testing.TB) (*security.Credentials, string) {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, security.IssueCertificates(directory, []security.Node{{Name: "c0", Role: security.RoleCoordinator}}))
	credentials, err := security.Load(filepath.Join(directory, "c0"))
	require.NoError(t, err)
	reader, err := security.LoadClient(filepath.Join(directory, security.ReaderDirectory))
	require.NoError(t, err)
	return credentials, reader.Token
}

// StartCluster starts the coordinators. credentials may be nil. The controller of
// Servers[0] acts as the leader whichever member leads the store, so an election
// on a loaded machine does not change which requests are forwarded.
func StartCluster(t testing.TB, credentials *security.Credentials) *Cluster {
	t.Helper()
	replicas := replicatest.NewCluster(t, 3).Start()
	c := &Cluster{Members: replicas.Members, t: t, replicas: replicas}
	for index, member := range c.Members {
		store := archive.New(member.GetNode())
		server := httptest.NewUnstartedServer(nil)
		server.TLS = credentials.APITLS()
		server.Config = api.NewServer(api.NewHandler(api.Config{
			Archive: store, Node: member.GetNode(), Access: credentials.GetAccess(false),
			Controller: &controller{cluster: c, store: store, isLeader: index == 0},
		}), nil)
		c.Servers = append(c.Servers, server)
		if credentials == nil {
			server.Start()
		} else {
			server.StartTLS()
		}
		t.Cleanup(server.Close)
	}
	replicas.AwaitCaughtUp()
	return c
}

// GetFollowerURL returns the URL of a coordinator that forwards to the leader.
func (c *Cluster) GetFollowerURL() string { return c.Servers[1].URL }

// NewWriter returns a writer of the current leadership.
func (c *Cluster) NewWriter() *archive.Writer {
	leader, leadership := c.replicas.AwaitLeader()
	return archive.New(leader.GetNode()).NewWriter(leadership)
}

// GetStoreLeaderURL returns the URL of the coordinator whose store accepts writes.
func (c *Cluster) GetStoreLeaderURL() string {
	leader, _ := c.replicas.AwaitLeader()
	return c.Servers[slices.Index(c.Members, leader)].URL
}

// Withdraw withdraws a snapshot through the API, which must not require credentials.
func (c *Cluster) Withdraw(number uint64, reason string) {
	c.t.Helper()
	leader, err := client.New(client.Config{URLs: []string{c.GetStoreLeaderURL()}})
	require.NoError(c.t, err)
	defer leader.Close()
	require.NoError(c.t, leader.WithdrawSnapshot(c.t.Context(), number, reason))
	c.replicas.AwaitCaughtUp()
}

// Publish stores a sweep, whose ID must be the next, and publishes its snapshot.
func (c *Cluster) Publish(sweep *evidencetest.Sweep) snapshot.Manifest {
	c.t.Helper()
	ctx, writer := c.t.Context(), c.NewWriter()
	record, err := writer.CreateSweep(ctx, sweep.Record)
	require.NoError(c.t, err)
	for _, event := range sweep.Events {
		if event.Result != nil {
			for _, observation := range event.Result.Observations {
				require.NoError(c.t, writer.SaveObservation(ctx, observation))
			}
		}
		require.NoError(c.t, writer.AppendEvent(ctx, record.ID, event))
	}
	manifest, err := writer.Publish(ctx, record, sweep.Snapshot)
	require.NoError(c.t, err)
	c.replicas.AwaitCaughtUp()
	return manifest
}
