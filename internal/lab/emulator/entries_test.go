package emulator

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/truth"
	"gossipmap/protocol"
	"gossipmap/protocol/native"
)

func TestDeadEntriesRefuseResetOrStayMuteAtLiveAddresses(t *testing.T) {
	t.Parallel()
	l := startLab(t, newScenario(t, 2, 1, "network.directory.dead_fraction=0.6"), 2)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results, addresses := make(chan error), map[string]bool{}
	for _, entry := range l.listPeers() {
		addresses[entry.Address] = true
		go func() {
			_, err := native.NewDialer("p0", "europe").Dial(ctx, entry, &client{closed: make(chan error, 1)})
			results <- err
		}()
	}
	var outcomes []string
	for index := range 5 {
		if index == 4 {
			time.AfterFunc(time.Second, cancel)
		}
		switch err := receiveValue(t, results); {
		case err == nil:
			outcomes = append(outcomes, "accepted")
		case errors.Is(err, syscall.ECONNRESET):
			outcomes = append(outcomes, "reset")
		case strings.Contains(err.Error(), "no peer with id"):
			outcomes = append(outcomes, "refused")
		case ctx.Err() != nil:
			outcomes = append(outcomes, "mute")
		}
	}
	require.ElementsMatch(t, []string{"accepted", "accepted", "refused", "reset", "mute"}, outcomes)
	require.Len(t, addresses, 2)
}

func TestAliasSharesThePoolAndEachSweepHasAnExemptSecond(t *testing.T) {
	t.Parallel()
	l := startLab(t, newScenario(t, 2, 0, "network.directory.alias_fraction=1", "network.peer_classes=[{share: 1, flood_limit: 2}]"), 2)
	clients, row := l.connectAll("p0"), l.getTruth().Peers[0]
	findClient := func(id string) *client {
		return clients[slices.IndexFunc(clients, func(c *client) bool { return c.peer.ID == id })]
	}
	for channel := range 2 {
		time.Sleep(time.Duration(channel) * 2 * gossip.FloodWindow)
		require.NoError(t, l.Admin.BeginSweep(t.Context()))
		messages := newMessages(channel, 1, 3)
		findClient(row.ID).sendRequest(messages, messages...)
		require.Equal(t, []bool{true, true, false}, findClient(row.Aliases[0]).sendRequest(nil, messages...))
	}
	counters := l.getReport().Network
	require.Equal(t, []int{2, 2, 0}, []int{counters.FloodDrops, counters.ExemptFloodDrops, counters.PeakInjectionExcess})
}

func TestDelistedPeersRefuseProbersAndKeepTheirLinks(t *testing.T) {
	t.Parallel()
	const peerCount = 40
	l := startLab(t, newScenario(t, peerCount, 200, "network.churn.delisted_per_hour=100"), 2)
	initial := l.listPeers()
	l.waitUntil(func() bool { return len(l.listPeers()) < len(initial) })
	history := l.getTruth()
	row := history.Peers[slices.IndexFunc(history.Peers, func(row truth.Peer) bool { return row.Kind == truth.KindUnreachable })]
	require.True(t, row.Left.IsZero() && !row.Delisted.IsZero())
	_, err := l.dialPeer("p0", initial[slices.IndexFunc(initial, func(entry gossip.DirectoryEntry) bool { return entry.ID == row.ID })])
	require.ErrorContains(t, err, "no peer with id")

	for _, entry := range initial {
		if c, err := l.dialPeer("p0", entry); err == nil {
			c.sendRequest(newMessages(1, 0, 1), gossip.Message{})
			break
		}
	}
	// Every peer relays on all its links, except that all but the origin omit one.
	l.waitUntil(func() bool { return l.getReport().Network.MessageCount == 1+2*200-(peerCount-1) })
}

func TestAliasAddressIsIndependentOfItsPeer(t *testing.T) {
	t.Parallel()
	const peerCount, hostCount = 90, 3
	l := startLab(t, newScenario(t, peerCount, 0, "network.directory.alias_fraction=1"), hostCount)
	entries := map[string]gossip.DirectoryEntry{}
	for _, entry := range l.listPeers() {
		entries[entry.ID] = entry
	}
	forwarded := slices.DeleteFunc(l.getTruth().Peers, func(row truth.Peer) bool { return entries[row.ID].Address == entries[row.Aliases[0]].Address })
	require.InDelta(t, peerCount-peerCount/hostCount, len(forwarded), 15)

	var clients []*client
	for _, id := range slices.Repeat([]string{forwarded[0].ID, forwarded[0].Aliases[0]}, 2) {
		connected, err := l.dialPeer("p0", entries[id])
		require.NoError(t, err)
		clients = append(clients, connected)
	}
	messages := newMessages(1, 1, 1)
	clients[0].sendRequest(messages, messages...)
	require.Equal(t, []bool{true}, clients[1].sendRequest(nil, messages...))
	_, err := l.dialPeer("p0", entries[forwarded[0].Aliases[0]])
	require.ErrorIs(t, err, protocol.ErrClosedByPeer, "both ids share the four prober slots")
}

func TestOfflinePeerRefusesProbersUntilItsOutageEnds(t *testing.T) {
	t.Parallel()
	l := startLab(t, newScenario(t, 4, 4, "network.churn={outages_per_hour: 100, outage_mean: 2s}", "seed=15"), 2) // offline from 3.5 to 10.1 s
	var row truth.Peer
	l.waitUntil(func() bool {
		peers := l.getTruth().Peers
		row = peers[max(0, slices.IndexFunc(peers, func(row truth.Peer) bool { return len(row.Outages) > 0 }))]
		return len(row.Outages) > 0
	})
	entries := l.listPeers()
	entry := entries[slices.IndexFunc(entries, func(entry gossip.DirectoryEntry) bool { return entry.ID == row.ID })]
	_, err := l.dialPeer("p0", entry)
	require.ErrorContains(t, err, "no peer with id")
	var restored *client
	l.waitUntil(func() bool {
		restored, err = l.dialPeer("p0", entry)
		return err == nil
	})
	restored.sendRequest(newMessages(1, 0, 1), gossip.Message{})
	l.waitUntil(func() bool { return l.getReport().Network.MessageCount > 1 })
}
