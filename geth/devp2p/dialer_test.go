package devp2p

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/forkid"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"
	"github.com/ethereum/go-ethereum/p2p/enr"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

const accountCount = 20

// client is a connection with its own Dialer, as in a prober process.
type client struct {
	protocol.Connection
	dialer  *Dialer
	echoes  chan []gossip.Message
	answers chan []bool
	closed  chan error
}

func (c *client) HandleEcho(messages []gossip.Message, _ protocol.Timestamp) {
	c.echoes <- slices.Clone(messages)
}
func (c *client) HandleAnswer(_ uint32, held []bool, _ protocol.Timestamp) {
	c.answers <- slices.Clone(held)
}
func (c *client) HandleClose(err error) { c.closed <- err }

func (c *client) sendRequest(t *testing.T, messages []gossip.Message, query ...gossip.Message) []bool {
	t.Helper()
	require.NoError(t, c.Send(protocol.Request{ID: 1, Messages: messages, Query: query}))
	return receiveValue(t, c.answers)
}

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(time.Minute):
		t.Fatal("no event within 1 minute")
	}
	return value
}

func generateChain(t *testing.T, name string) *chain.Chain {
	t.Helper()
	generated, err := chain.Generate([]byte("secret of the chain "+name), accountCount)
	require.NoError(t, err)
	return generated
}

func newDialer(t *testing.T, chainName string) *Dialer {
	t.Helper()
	dialer := NewDialer(generateChain(t, chainName), "prober")
	require.NoError(t, dialer.ConfigureSweep(nil))
	return dialer
}

func startNode(t *testing.T, options ...testnet.Option) *testnet.Node {
	t.Helper()
	node, err := testnet.StartNode(generateChain(t, "a").Genesis, options...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = node.Close() })
	return node
}

func startMockNode(t *testing.T, config testnet.MockConfig) *testnet.MockNode {
	t.Helper()
	node, err := testnet.StartMockNode(generateChain(t, "a").Genesis, config)
	require.NoError(t, err)
	t.Cleanup(node.Close)
	return node
}

func connectClient(t *testing.T, node interface{ GetURL() string }, dialer *Dialer) *client {
	t.Helper()
	c := &client{dialer: dialer, echoes: make(chan []gossip.Message, 16), answers: make(chan []bool, 1), closed: make(chan error, 1)}
	var err error
	c.Connection, err = dialer.Dial(t.Context(), gossip.DirectoryEntry{ID: "n", Address: node.GetURL()}, c)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

func TestStageReleaseAndReplace(t *testing.T) {
	const channel = 7<<32 | 1
	rules, node := gossip.Rules{ReplaceBumpPercent: 10}, startNode(t)
	release := measurement.Slot{Channel: channel}.NewRelease()
	decoy := measurement.Slot{Channel: channel}.NewVersion(rules, 0, 0, measurement.RoleSink, 5)
	lowerMarker := measurement.Slot{Channel: channel}.NewVersion(rules, 0, 1, measurement.RoleSource, 4)
	marker := measurement.Slot{Channel: channel}.NewVersion(rules, 0, 2, measurement.RoleSource, 5)
	// A node pushes to 3 of 6 connections, so the witnesses receive both kinds of echo.
	clients := make([]*client, 6)
	for index := range clients {
		clients[index] = connectClient(t, node, newDialer(t, "a"))
		require.NoError(t, clients[index].dialer.IndexVersions(channel, []gossip.Message{release, decoy, lowerMarker, marker}))
	}
	owner, witnesses := clients[0], clients[1:]

	require.Empty(t, owner.sendRequest(t, nil))
	owner.storeSentinel(t, 1)
	require.Equal(t, []bool{false, true}, owner.sendRequest(t, []gossip.Message{decoy}, release, decoy))
	require.Equal(t, []bool{true, true}, owner.sendRequest(t, []gossip.Message{release}, release, decoy))
	for _, witness := range witnesses {
		require.Equal(t, []gossip.Message{release, decoy}, receiveValue(t, witness.echoes))
	}
	require.Equal(t, []bool{true, false}, owner.sendRequest(t, []gossip.Message{lowerMarker}, decoy, lowerMarker))
	require.Equal(t, []bool{false, true}, owner.sendRequest(t, []gossip.Message{marker}, decoy, marker))
	for _, witness := range witnesses {
		require.Equal(t, []gossip.Message{marker}, receiveValue(t, witness.echoes))
	}
	require.Empty(t, owner.echoes)
}

func TestNewConnectionReportsNoEchoOfEarlierBatch(t *testing.T) {
	node, dialer := startNode(t), newDialer(t, "a")
	earlier, later := []gossip.Message{measurement.Slot{Channel: 1}.NewRelease()}, []gossip.Message{measurement.Slot{Channel: 2}.NewRelease()}
	require.NoError(t, dialer.IndexVersions(1, earlier))
	owner, witness := connectClient(t, node, dialer), connectClient(t, node, dialer)
	require.NoError(t, dialer.IndexVersions(2, later))

	owner.sendRequest(t, earlier)
	owner.sendRequest(t, later)
	require.Equal(t, later, receiveValue(t, witness.echoes))
	require.Equal(t, []bool{true}, witness.sendRequest(t, nil, earlier...))
}

func TestUnfundedBatchFails(t *testing.T) {
	c := connectClient(t, startNode(t), newDialer(t, "a"))
	release := measurement.Slot{Channel: accountCount + 1}.NewRelease()
	require.ErrorIs(t, c.dialer.IndexVersions(release.Channel, []gossip.Message{release}), chain.ErrAccountNotFunded)
	require.ErrorIs(t, c.Send(protocol.Request{Messages: []gossip.Message{release}}), chain.ErrAccountNotFunded)
}

func TestHandlerIsClosedByEitherEnd(t *testing.T) {
	node, dialer := startNode(t), newDialer(t, "a")
	first, second := connectClient(t, node, dialer), connectClient(t, node, dialer)
	require.NoError(t, first.Close())
	require.ErrorIs(t, receiveValue(t, first.closed), net.ErrClosed)
	require.NoError(t, node.Close())
	require.ErrorContains(t, receiveValue(t, second.closed), "client quitting")
}

func TestDialFails(t *testing.T) {
	url := startNode(t).GetURL()
	_, address, _ := strings.Cut(url, "@")
	_, err := newDialer(t, "a").Dial(t.Context(), gossip.DirectoryEntry{Address: address}, nil)
	require.ErrorContains(t, err, "invalid enode URL")
	_, err = newDialer(t, "b").Dial(t.Context(), gossip.DirectoryEntry{Address: url}, nil)
	require.ErrorContains(t, err, "handshake with peer")

	unresponsive, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer unresponsive.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	entry := gossip.DirectoryEntry{Address: strings.TrimSuffix(url, address) + unresponsive.Addr().String()}
	_, err = newDialer(t, "a").Dial(ctx, entry, nil)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestDialUsesCurrentForkID(t *testing.T) {
	node := startMockNode(t, testnet.MockConfig{ForkID: forkid.ID{Hash: [4]byte{1, 2, 3, 4}, Next: 99}})
	require.Empty(t, connectClient(t, node, newDialer(t, "a")).sendRequest(t, nil))
}

func TestDialWaitsAfterInboundLimit(t *testing.T) {
	limiter, err := testnet.StartInboundLimiter(startNode(t).GetURL())
	require.NoError(t, err)
	defer limiter.Close()
	dialer, entry := newDialer(t, "a"), gossip.DirectoryEntry{Address: limiter.URL}
	connection, err := dialer.Dial(t.Context(), entry, &client{closed: make(chan error, 1)})
	require.NoError(t, err)
	require.NoError(t, connection.Close())

	_, err = dialer.Dial(t.Context(), entry, nil)
	require.ErrorIs(t, err, errKeyExchange)
	_, err = dialer.Dial(t.Context(), entry, nil)
	require.ErrorContains(t, err, "accepts the next connection in")
	require.EqualValues(t, 2, limiter.AttemptCount.Load())
	require.Zero(t, dialer.throttle.getWait(entry.Address, time.Now().Add(redialInterval)))
}

func TestFullNodeAcceptsOnlyTrustedProber(t *testing.T) {
	node := startNode(t, func(network *p2p.Config, _ *ethconfig.Config) { network.MaxPeers, network.NoDial = 1, true })
	connectClient(t, node, NewDialer(generateChain(t, "a"), "other prober"))
	dialer := newDialer(t, "a")
	_, err := dialer.Dial(t.Context(), gossip.DirectoryEntry{Address: node.GetURL()}, nil)
	require.ErrorIs(t, err, protocol.ErrClosedByPeer)
	require.EqualError(t, errors.Unwrap(err), "connection closed by peer: too many peers")

	require.NoError(t, node.AddTrustedPeer(enode.NewV4(&dialer.key.PublicKey, nil, 0, 0).URLv4()))
	require.Empty(t, connectClient(t, node, newDialer(t, "a")).sendRequest(t, nil), "a restarted prober has the same key")
}

func TestResolvedNodeRecordIsDialed(t *testing.T) {
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	endpoint := enode.MustParse(startNode(t, func(network *p2p.Config, _ *ethconfig.Config) { network.PrivateKey = key }).GetURL())
	var record enr.Record
	record.Set(enr.IP(endpoint.IP()))
	record.Set(enr.TCP(endpoint.TCP()))
	require.NoError(t, enode.SignV4(&record, key))
	signed, err := enode.New(enode.ValidSchemes, &record)
	require.NoError(t, err)
	address, err := ResolveAddress(signed.String())
	require.NoError(t, err)
	opened, err := newDialer(t, "a").Dial(t.Context(), gossip.DirectoryEntry{Address: address}, &client{closed: make(chan error, 1)})
	require.NoError(t, err)
	require.NoError(t, opened.Close())
}

func TestEntryKeepsItsNodeKeyDuringSweep(t *testing.T) {
	dialer, other := newDialer(t, "a"), startNode(t)
	connectClient(t, startNode(t), dialer)
	_, err := dialer.Dial(t.Context(), gossip.DirectoryEntry{ID: "n", Address: other.GetURL()}, &client{closed: make(chan error, 1)})
	require.ErrorContains(t, err, "another node key")
	require.NoError(t, dialer.ConfigureSweep(nil))
	connectClient(t, other, dialer)
}

func TestNewConnectionReportsRelayedCalibrationVersion(t *testing.T) {
	node, dialer := startMockNode(t, testnet.MockConfig{}), newDialer(t, "a")
	staged := []gossip.Message{{Channel: 1, Sequence: 1 << 16, Rank: measurement.BlockerRank}}
	require.NoError(t, dialer.IndexVersions(1, staged))
	owner, witness := connectClient(t, node, dialer), connectClient(t, node, dialer)
	owner.sendRequest(t, staged)
	witness.sendRequest(t, nil)
	require.Len(t, witness.echoes, 1)
}
