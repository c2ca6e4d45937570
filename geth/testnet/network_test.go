package testnet

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
)

const accountCount = 20

type fixture struct {
	*Network
	chain *chain.Chain
}

func startNetwork(t *testing.T, dropsPeers bool, overrides ...string) fixture {
	t.Helper()
	config, err := scenario.Load("../cmd/gossipmap-geth/testdata/network.yaml", overrides...)
	require.NoError(t, err)
	privateChain, err := chain.Generate([]byte("secret of the test accounts"), accountCount)
	require.NoError(t, err)
	network, err := Start(Config{Scenario: config, Genesis: privateChain.Genesis, DropsPeers: dropsPeers})
	require.NoError(t, err)
	t.Cleanup(network.Close)
	return fixture{network, privateChain}
}

func startLinkedNetwork(t *testing.T, dropsPeers bool, peerCount, linkCount int) fixture {
	t.Helper()
	t.Parallel()
	f := startNetwork(t, dropsPeers, fmt.Sprint("network.peers=", peerCount), fmt.Sprint("network.links=", linkCount), "network.delay.slow_link_fraction=0")
	require.NoError(t, f.OpenLinks(t.Context()))
	return f
}

// addMarked adds transactions of one account at a price of 1 wei to the pool of node, and returns the last.
func (f fixture) addMarked(t *testing.T, node *Node, key *ecdsa.PrivateKey, count int) (last *types.Transaction) {
	t.Helper()
	chainID, transactions := f.chain.Genesis.Config.ChainID, make(types.Transactions, count)
	for index := range transactions {
		transactions[index] = types.MustSignNewTx(key, types.NewLondonSigner(chainID), &types.DynamicFeeTx{
			ChainID: chainID, Nonce: uint64(index), GasTipCap: big.NewInt(1), GasFeeCap: big.NewInt(1), Gas: chain.GasPerKey, To: &common.Address{1},
		})
	}
	require.NoError(t, errors.Join(node.Pool.Add(transactions, true)...))
	return transactions[count-1]
}

func (f fixture) waitForSpread(t *testing.T, transaction *types.Transaction) {
	t.Helper()
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(f.ListNodes(), func(node *Node) bool { return !node.Pool.Has(transaction.Hash()) })
	}, time.Minute, 5*time.Millisecond)
}

// listLinks returns the open and the closed links of the truth.
func (f fixture) listLinks() (open, closed []truth.Link) {
	for _, link := range f.BuildTruth().Links {
		if link.Down.IsZero() {
			open = append(open, link)
		} else {
			closed = append(closed, link)
		}
	}
	return open, closed
}

// waitForTruth returns once linkCount links are open, the truth agrees with the nodes' peers, and closedCount links have closed.
func (f fixture) waitForTruth(t *testing.T, linkCount, closedCount int) {
	t.Helper()
	nodeIDs := map[string]int{}
	for index, peer := range f.model.Peers {
		nodeIDs[peer.ID] = index
	}
	require.Eventually(t, func() bool {
		open, closed := f.listLinks()
		return len(open) == linkCount && len(closed) == closedCount && !slices.ContainsFunc(open, func(link truth.Link) bool {
			return !f.GetNode(nodeIDs[link.A]).HasPeer(f.GetNode(nodeIDs[link.B]).identity.URLv4())
		})
	}, time.Minute, 50*time.Millisecond)
}

func TestLinkAddsDelayAndStall(t *testing.T) {
	const stallDuration = time.Second
	f := startLinkedNetwork(t, false, 2, 1)
	startedAt := time.Now()
	f.waitForSpread(t, f.addMarked(t, f.GetNode(0), f.chain.Keyring.GetKey(1), 1))
	require.GreaterOrEqual(t, time.Since(startedAt), f.model.Links[0].Delay)

	resumeAt := time.Now().Add(stallDuration)
	f.topology.listHistory()[0].stallUntil(resumeAt)
	f.waitForSpread(t, f.addMarked(t, f.GetNode(1), f.chain.Keyring.GetKey(2), 1))
	require.False(t, time.Now().Before(resumeAt))
}

func TestMeterCountsMarkedTransactionsOfOneLink(t *testing.T) {
	f := startLinkedNetwork(t, false, 2, 1)
	require.NoError(t, f.GetNode(0).Transfer(f.chain.Keyring.GetKey(2), common.Address{1}, 1))
	f.waitForSpread(t, f.addMarked(t, f.GetNode(0), f.chain.Keyring.GetKey(1), 7))
	require.Equal(t, 7, f.GetPeakMarkedCount())
}

func TestMeterUsesSlidingSecondOfEachSender(t *testing.T) {
	var meter budgetMeter
	startedAt := time.Now()
	for _, offset := range []time.Duration{0, gossip.FloodWindow * 9 / 10, gossip.FloodWindow, gossip.FloodWindow * 11 / 10} {
		meter.recordArrival("a", startedAt.Add(offset))
		meter.recordArrival("b", startedAt.Add(offset))
	}
	require.Equal(t, 3, meter.peakCount)
}

func TestRestartedNodeHasBlocksAndLinksAgain(t *testing.T) {
	const linkCount = 8
	f := startLinkedNetwork(t, false, 6, linkCount)
	transaction := f.addMarked(t, f.GetNode(1), f.chain.Keyring.GetKey(1), 1)
	f.waitForSpread(t, transaction)
	url, degree := f.GetNode(0).GetURL(), f.GetNode(0).stack.Server().PeerCount()
	restarted := make(chan error)
	go func() { restarted <- f.RestartNode(t.Context(), 0, time.Second) }()
	require.Eventually(t, func() bool { _, closed := f.listLinks(); return len(closed) == degree }, time.Minute, time.Millisecond)
	require.NoError(t, f.ProduceBlock(t.Context(), 0))
	require.NoError(t, <-restarted)

	require.Equal(t, url, f.GetNode(0).GetURL())
	require.Len(t, f.GetNode(0).listBlocks(), 1)
	f.waitForTruth(t, linkCount, degree)
	f.waitForSpread(t, transaction)
}

// The dropper spares links for 10 minutes, so this test closes one as it does. TestLargeNetwork waits for the dropper.
func TestDroppedPeerIsReplaced(t *testing.T) {
	const linkCount = 20
	f := startLinkedNetwork(t, true, 12, linkCount)
	var dialed []*p2p.Peer
	for index, node := range f.ListNodes() {
		server := node.stack.Server()
		droppable := slices.DeleteFunc(server.Peers(), func(peer *p2p.Peer) bool { return !peer.DynDialed() })
		if dialed = append(dialed, droppable...); len(droppable) > 0 {
			require.Len(t, droppable, server.MaxDialedConns(), "the dial slots of node %d", index)
		}
	}
	require.Len(t, dialed, linkCount)
	droppedAt := time.Now()
	dialed[0].Disconnect(p2p.DiscUselessPeer)
	f.waitForTruth(t, linkCount, 1)

	open, closed := f.listLinks()
	replacement := open[linkCount-1]
	require.WithinRange(t, closed[0].Down, droppedAt, replacement.Up)
	require.NotEqual(t, [2]string{closed[0].A, closed[0].B}, [2]string{replacement.A, replacement.B})
}
