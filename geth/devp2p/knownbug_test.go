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

func TestKnownBugBrieflyFullPoolShowsAbsence(t *testing.T) {
	rules, slot, node := gossip.Rules{ReplaceBumpPercent: 10}, measurement.Slot{Channel: 1}, startSmallPoolNode(t)
	prober, neighbor := connectClient(t, node, newDialer(t, "a")), connectClient(t, node, newDialer(t, "a"))
	batch := []gossip.Message{slot.NewRelease(), slot.NewVersion(rules, 0, 0, measurement.RoleSink, 0)}
	require.Equal(t, []bool{false, true}, prober.sendRequest(t, batch[1:], batch...))
	neighbor.sendRequest(t, []gossip.Message{measurement.Slot{Channel: 2}.NewRelease()}) // a cheap transaction that the prober does not know
	addTransfers(t, node, smallPoolSize-2)
	neighbor.sendRequest(t, []gossip.Message{batch[0], slot.NewVersion(rules, 0, 1, measurement.RoleSource, 0)})
	require.NoError(t, node.ProduceBlock(t.Context()))
	prober.sendRequest(t, batch[:1], batch...)

	held := prober.sendRequest(t, nil, batch...)
	knownbug.RequireSymptom(t, "geth-9", !slices.Contains(held, false), "after a neighbor's marker, the sink shows its release and its decoy as %v", held)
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
