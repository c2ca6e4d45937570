package devp2p

import (
	"context"
	"errors"
	"math/big"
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
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/gossip"
	"gossipmap/protocol"
)

const accountCount = 20

// client is a connection with its own Dialer, as in a prober process.
type client struct {
	*connection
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

// encodeParameters returns those of a round on the first accounts of the genesis.
func encodeParameters(t *testing.T, privateChain *chain.Chain) []byte {
	t.Helper()
	parameters := chain.Parameters{MinTip: big.NewInt(1), FirstAddress: privateChain.Keyring.GetAddress(1), LargeGas: 100_000, FarNonce: 1 << 62}
	for number := range uint32(gossip.MaxCutLayerCount) {
		parameters.Accounts = append(parameters.Accounts, chain.Account{Number: 1 + number, Balance: big.NewInt(params.Ether)})
	}
	encoded, err := parameters.Encode()
	require.NoError(t, err)
	return encoded
}

// newDialer returns a dialer whose connections report the echoes of messages.
func newDialer(t *testing.T, chainName string, messages ...gossip.Message) *Dialer {
	t.Helper()
	dialer := NewDialer(generateChain(t, chainName), "prober")
	require.NoError(t, dialer.ConfigureRound(encodeParameters(t, dialer.chain), messages))
	return dialer
}

// encodeMessage returns a message of the first layer.
func encodeMessage(kind gossip.CutKind, number int) gossip.Message {
	return gossip.CutMessage{Round: 1, Kind: kind, Number: uint32(number)}.Encode()
}

// listRole returns the class, the release and the version of a node in the first layer.
func listRole(isOrigin bool, number int) []gossip.Message {
	if isOrigin {
		return []gossip.Message{encodeMessage(gossip.CutOriginClass, 0), encodeMessage(gossip.CutOriginRelease, 0), encodeMessage(gossip.CutVersion, number)}
	}
	return []gossip.Message{encodeMessage(gossip.CutDelayedClass, 0), encodeMessage(gossip.CutDelayedRelease, 0), encodeMessage(gossip.CutVersion, number)}
}

// receiveEchoes returns the next count echoed messages.
func (c *client) receiveEchoes(t *testing.T, count int) (messages []gossip.Message) {
	t.Helper()
	for len(messages) < count {
		messages = append(messages, receiveValue(t, c.echoes)...)
	}
	return messages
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
	c := &client{dialer: dialer, echoes: make(chan []gossip.Message, 64), answers: make(chan []bool, 1), closed: make(chan error, 1)}
	opened, err := dialer.Dial(t.Context(), gossip.DirectoryEntry{ID: "n", Address: node.GetURL()}, c)
	require.NoError(t, err)
	c.connection = opened.(*connection)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

func TestDelayedNodeRelaysOnlyAfterItsOwnRelease(t *testing.T) {
	node, origin, delayed := startNode(t), listRole(true, 0), listRole(false, 1)
	// A node pushes to 3 of 6 connections, so the witnesses receive both kinds of echo.
	clients := make([]*client, 6)
	for index := range clients {
		clients[index] = connectClient(t, node, newDialer(t, "a", slices.Concat(origin, delayed)...))
	}
	owner, witnesses := clients[0], clients[1:]

	require.Empty(t, owner.sendRequest(t, nil))
	require.Equal(t, []bool{true, false, true}, owner.sendRequest(t, []gossip.Message{delayed[2], delayed[0]}, delayed...))
	for _, witness := range witnesses {
		require.Equal(t, delayed[:1], receiveValue(t, witness.echoes))
	}
	require.Equal(t, []bool{false, false, false}, owner.sendRequest(t, origin, origin...))
	require.Equal(t, []bool{true, true, true}, owner.sendRequest(t, delayed[1:2], delayed...))
	for _, witness := range witnesses {
		require.Equal(t, delayed[1:], witness.receiveEchoes(t, 2))
	}
	require.Empty(t, owner.echoes)
}

func TestNewConnectionReportsPendingMessagesOfRound(t *testing.T) {
	node, origin := startNode(t), listRole(true, 0)
	dialer := newDialer(t, "a", origin[2])
	owner, witness := connectClient(t, node, dialer), connectClient(t, node, dialer)
	owner.sendRequest(t, origin)
	require.Equal(t, origin[2:], receiveValue(t, witness.echoes))
	for range 20 { // the announcement can precede the end of the handshake
		require.Equal(t, origin[2:], receiveValue(t, connectClient(t, node, dialer).echoes))
	}
}

func TestWriteFailsWithParametersOfAnotherSecret(t *testing.T) {
	c := connectClient(t, startNode(t), newDialer(t, "a"))
	require.ErrorIs(t, c.dialer.ConfigureSweep(encodeParameters(t, generateChain(t, "b"))), chain.ErrAccountNotFunded)
	require.ErrorIs(t, c.Send(protocol.Request{Messages: listRole(true, 0)}), errMissingParameters)
	require.ErrorContains(t, c.dialer.ConfigureSweep([]byte{1, 0xc0}), "expected version 2")
}

func TestTriggersStayQueuedBesideTest(t *testing.T) {
	node := startNode(t)
	messages := []gossip.Message{encodeMessage(gossip.CutTest, 0), encodeMessage(gossip.CutTest, 1), encodeMessage(gossip.CutTrigger, 0), encodeMessage(gossip.CutTrigger, 1)}
	require.Equal(t, []bool{true, false, true, true}, connectClient(t, node, newDialer(t, "a")).sendRequest(t, messages, messages...))
	require.NoError(t, node.Pool.Sync())
	pendingCount, _ := node.Pool.Stats()
	require.Zero(t, pendingCount)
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
	require.NoError(t, dialer.ConfigureSweep(encodeParameters(t, dialer.chain)))
	connectClient(t, other, dialer)
}
