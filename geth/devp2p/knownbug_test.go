package devp2p

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/testnet"
	"gossipmap/gossip"
	"gossipmap/internal/measurement"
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

// The two connections stand for the listed neighbors of a hidden node.
func TestKnownBugEvictingHiddenNodeCarriesBothReceipts(t *testing.T) {
	slot, hidden := measurement.Slot{Channel: 1}, startSmallPoolNode(t)
	ends := []*client{connectClient(t, hidden, newDialer(t, "a")), connectClient(t, hidden, newDialer(t, "a"))}
	versions := []gossip.Message{slot.NewRankedVersion(0, 0, measurement.BlockerRank), slot.NewRankedVersion(0, 1, measurement.BlockerRank)}
	for _, end := range ends {
		require.NoError(t, end.dialer.IndexVersions(slot.Channel, versions))
	}
	ends[0].sendRequest(t, []gossip.Message{slot.NewRelease(), versions[0]})
	require.Equal(t, versions[:1], receiveValue(t, ends[1].echoes))
	addTransfers(t, hidden, smallPoolSize)
	require.NoError(t, hidden.ProduceBlock(t.Context()))
	ends[1].sendRequest(t, []gossip.Message{slot.NewRelease(), versions[1]})

	relayed := receiveValue(t, ends[0].echoes)
	knownbug.RequireSymptom(t, "geth-9", slices.Equal(versions[1:], relayed), "the node has relayed %d versions of the layer in the other direction too", len(relayed))
}
