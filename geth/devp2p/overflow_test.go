package devp2p

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

// A sink that shows its release and its decoy gives an absence.
func TestSinkThatRefusedMarkerInFullPoolDoesNotShowDecoy(t *testing.T) {
	checkOverflowDeniesVersion(t, measurement.RoleSink)
}

// decoyGuard denies no blocker, so only overflowDetector passes this test.
func TestNodeWithFullPoolDoesNotShowBlocker(t *testing.T) {
	checkOverflowDeniesVersion(t, measurement.RoleBlocker)
}

func checkOverflowDeniesVersion(t *testing.T, role measurement.Role) {
	t.Helper()
	const poolSize = 8
	rules, keyring := gossip.Rules{ReplaceBumpPercent: 10}, generateChain(t, "a").Keyring
	node := startNode(t, func(_ *p2p.Config, config *ethconfig.Config) {
		config.TxPool.GlobalSlots, config.TxPool.GlobalQueue = poolSize/2, poolSize/2
	})
	prober, source := connectClient(t, node, newDialer(t, "a")), connectClient(t, node, newDialer(t, "a"))
	newBatch := func(channel uint64) []gossip.Message {
		slot := measurement.Slot{Channel: channel}
		return []gossip.Message{slot.NewRelease(), slot.NewVersion(rules, 0, 0, role, 0)}
	}
	earlier, batch, later := []gossip.Message{newBatch(1)[0], newBatch(4)[0]}, newBatch(2), newBatch(3)
	require.Equal(t, []bool{true, true}, prober.sendRequest(t, earlier, earlier...))
	require.Equal(t, []bool{false, true}, prober.sendRequest(t, batch[1:], batch...))

	for index := range uint32(poolSize - 2) { // the last one evicts an earlier release
		require.NoError(t, node.Transfer(keyring.GetKey(10+index), common.Address{}, 1))
	}
	marker := measurement.Slot{Channel: 2}.NewVersion(rules, 0, 1, measurement.RoleSource, 0)
	require.Equal(t, []bool{false, false}, source.sendRequest(t, []gossip.Message{batch[0], marker}, batch[0], marker))
	require.NoError(t, node.ProduceBlock(t.Context()))
	connectClient(t, node, newDialer(t, "a")).sendRequest(t, batch[:1])
	require.True(t, prober.holdsVersion(t, node.Pool, batch[0]) && prober.holdsVersion(t, node.Pool, batch[1]), "the pool's content")

	require.Equal(t, []bool{true, false}, prober.sendRequest(t, nil, batch...))
	prober.storeSentinel(t, 100)
	require.Equal(t, []bool{false, true}, prober.sendRequest(t, later[1:], later...))
	require.Equal(t, []bool{true, true, false}, prober.sendRequest(t, later[:1], later[0], later[1], batch[1]), "a later check with a horizon")

	detector := &prober.Connection.(*connection).overflow
	detector.firstAt = detector.firstAt.Add(-2 * maxOverflowTime)
	require.NoError(t, prober.Send(protocol.Request{}))
	require.ErrorIs(t, receiveValue(t, prober.closed), errPoolFull)
	_, err := prober.dialer.Dial(t.Context(), gossip.DirectoryEntry{Address: node.GetURL()}, nil)
	require.ErrorIs(t, err, errPoolFull)
	require.NoError(t, prober.dialer.ConfigureSweep(nil))
	connectClient(t, node, prober.dialer)
}

// A partly stored write would look like an exceeded flood limit, which ends the sweep.
func TestPartlyRefusedWriteShowsNoVersion(t *testing.T) {
	node := startNode(t, func(_ *p2p.Config, config *ethconfig.Config) {
		config.TxPool.GlobalSlots, config.TxPool.GlobalQueue = 1, 1
	})
	require.NoError(t, node.Transfer(generateChain(t, "a").Keyring.GetKey(10), common.Address{}, 1))
	slot := measurement.Slot{Channel: 1}
	batch := []gossip.Message{slot.NewRelease(), slot.NewRankedVersion(0, 0, measurement.BlockerRank), slot.NewRankedVersion(1, 0, measurement.BlockerRank)}
	require.Equal(t, []bool{false, false, false}, connectClient(t, node, newDialer(t, "a")).sendRequest(t, batch[1:], batch...))
	require.Equal(t, []bool{false, true, false}, connectClient(t, node, newDialer(t, "a")).sendRequest(t, nil, batch...), "the pool's content")
}
