package devp2p

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/testnet"
	"gossipmap/internal/platform/knownbug"
)

const smallPoolSize = 8

func startSmallPoolNode(t *testing.T) *testnet.Node {
	t.Helper()
	return startNode(t, func(_ *p2p.Config, config *ethconfig.Config) {
		config.TxPool.GlobalSlots, config.TxPool.GlobalQueue = smallPoolSize/2, smallPoolSize/2
	})
}

func addTransfers(t *testing.T, node *testnet.Node, transferCount uint32) {
	t.Helper()
	keyring := generateChain(t, "a").Keyring
	for index := range transferCount {
		require.NoError(t, node.Transfer(keyring.GetKey(10+index), common.Address{}, 1))
	}
}

// The two connections stand for an origin and a delayed node, which are the listed neighbors of a hidden node.
func TestKnownBugEvictingHiddenNodeCarriesBothReceipts(t *testing.T) {
	hidden, origin, delayed := startSmallPoolNode(t), listRole(true, 0), listRole(false, 1)
	dialer := newDialer(t, "a", origin[2], delayed[2])
	ends := []*client{connectClient(t, hidden, dialer), connectClient(t, hidden, dialer)}
	ends[0].sendRequest(t, origin)
	require.Equal(t, origin[2:], receiveValue(t, ends[1].echoes))
	addTransfers(t, hidden, smallPoolSize)
	require.NoError(t, hidden.ProduceBlock(t.Context()))
	ends[1].sendRequest(t, delayed)

	relayed := receiveValue(t, ends[0].echoes)
	knownbug.RequireSymptom(t, "geth-9", slices.Equal(delayed[2:], relayed), "the node has relayed %d versions of the layer in the other direction too", len(relayed))
}
