package emulator

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/emulator/host"
	"gossipmap/internal/lab/network"
)

func TestRunStartsWithFewerHostsAndEndsWithTheDirectory(t *testing.T) {
	t.Parallel()
	ctx, stopDirectory := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer stopDirectory()
	directory, err := NewDirectory(ctx, newLocalConfig(newScenario(t, 10, 20), 3))
	require.NoError(t, err)
	hostConfig, hostResults := newLocalHostConfig(directory.controlListener.Addr().String()), make(chan error, 2)
	hostConfig.AdvertiseHost = "localhost"
	for range cap(hostResults) {
		go func() { hostResults <- host.Run(t.Context(), hostConfig) }()
	}
	group.Go(func() { directory.Run(ctx) })
	l := &lab{&Local{DirectoryURL: directory.GetURL(), Admin: NewAdminClient(directory.adminListener.Addr().String())}, t}
	l.waitUntil(func() bool { return directory.getStatus().JoinedHostCount == 2 })
	status, _, _ := l.sendGet(l.DirectoryURL, "")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.ErrorContains(t, l.Admin.StallProbers(ctx, "p0"), "2 of 3 hosts have joined")

	require.NoError(t, l.Admin.StartNetwork(ctx))
	require.NoError(t, l.Admin.WaitUntilRunning(ctx))
	require.Len(t, l.connectAll("p0"), 10)
	require.Contains(t, l.listPeers()[0].Address, "localhost:")
	require.ErrorContains(t, host.Run(ctx, hostConfig), "already started with 2 hosts")

	stopDirectory()
	for range cap(hostResults) {
		require.NoError(t, receiveValue(t, hostResults))
	}
}

func TestNewDirectoryRejectsImpossibleSettings(t *testing.T) {
	t.Parallel()
	config := newLocalConfig(newScenario(t, 2, 1), 0)
	_, err := NewDirectory(t.Context(), config)
	require.ErrorContains(t, err, "host count is 0")
	config.HostCount, config.HostTimeout = 1, time.Second
	_, err = NewDirectory(t.Context(), config)
	require.ErrorContains(t, err, "host timeout is 1s")
}

func TestPublicAddressServesOnlyThePeerList(t *testing.T) {
	t.Parallel()
	l := startLab(t, newScenario(t, 2, 1), 3) // one host has no peer
	status, entityTag, _ := l.sendGet(l.DirectoryURL, "")
	require.Equal(t, http.StatusOK, status)
	status, _, _ = l.sendGet(l.DirectoryURL, entityTag)
	require.Equal(t, http.StatusNotModified, status)
	for _, path := range []string{"v1/truth", "v1/report", "v1/status"} {
		status, _, _ = l.sendGet(l.DirectoryURL+path, "")
		require.Equal(t, http.StatusNotFound, status, path)
	}
}

func TestDirectoryLagsPeerChurn(t *testing.T) {
	t.Parallel()
	l := startLab(t, newScenario(t, 100, 600, "network.churn.peers_per_hour=60"), 3)
	initial := l.listPeers()
	var clients []*client
	for _, peer := range initial[:50] {
		if c, err := l.dialPeer("p0", peer); err == nil { // a listed peer may have left
			clients = append(clients, c)
		}
	}
	isClosed := func(c *client) bool { return len(c.closed) > 0 }
	l.waitUntil(func() bool {
		return !slices.EqualFunc(initial, l.listPeers(), gossip.DirectoryEntry.Equal) && slices.ContainsFunc(clients, isClosed)
	})
	require.ErrorContains(t, <-clients[slices.IndexFunc(clients, isClosed)].closed, "the peer has left")

	const clockTolerance = 500 * time.Millisecond
	earliest := time.Now().Add(-network.DirectoryLag - clockTolerance)
	listed := l.listPeers()
	latest := time.Now().Add(-network.DirectoryLag + clockTolerance)
	for _, peer := range l.getTruth().Peers {
		if slices.ContainsFunc(listed, func(entry gossip.DirectoryEntry) bool { return entry.ID == peer.ID }) {
			require.True(t, peer.Joined.Before(latest) && (peer.Left.IsZero() || peer.Left.After(earliest)), "listed %+v", peer)
		} else {
			require.True(t, peer.Joined.After(earliest) || !peer.Left.IsZero() && peer.Left.Before(latest), "unlisted %+v", peer)
		}
	}
	l.waitUntil(func() bool { // a replacement peer accepts probers
		return slices.ContainsFunc(l.listPeers(), func(peer gossip.DirectoryEntry) bool {
			if slices.ContainsFunc(initial, peer.Equal) {
				return false
			}
			_, err := l.dialPeer("p0", peer)
			return err == nil
		})
	})
}
