package devp2p

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

func (c *client) storeSentinel(t *testing.T, channel uint64) {
	t.Helper()
	sentinel := gossip.Message{Channel: channel, Sequence: 1 << 16, Rank: protocol.SentinelRank}
	require.Equal(t, []bool{true}, c.sendRequest(t, []gossip.Message{sentinel}, sentinel))
}

// holdsVersion reads the pool's content, which the answers of a connection can deny.
func (c *client) holdsVersion(t *testing.T, pool interface{ Has(common.Hash) bool }, version gossip.Message) bool {
	t.Helper()
	transaction, err := c.dialer.index.Load().getTransaction(version)
	require.NoError(t, err)
	return pool.Has(transaction.Hash())
}

// A sink that shows its release and its decoy gives an absence.
func TestBrieflyFullPoolShowsNoAbsence(t *testing.T) {
	for name, sentinelCount := range map[string]uint32{"without a sentinel": 0, "with a sentinel": 1} {
		t.Run(name, func(t *testing.T) {
			rules, slot, node := gossip.Rules{ReplaceBumpPercent: 10}, measurement.Slot{Channel: 1}, startSmallPoolNode(t)
			prober, neighbor := connectClient(t, node, newDialer(t, "a")), connectClient(t, node, newDialer(t, "a"))
			batch, marker := []gossip.Message{slot.NewRelease(), slot.NewVersion(rules, 0, 0, measurement.RoleSink, 0)}, slot.NewVersion(rules, 0, 1, measurement.RoleSource, 0)
			if sentinelCount > 0 {
				prober.storeSentinel(t, 1)
			}
			require.Equal(t, []bool{false, true}, prober.sendRequest(t, batch[1:], batch...))
			neighbor.sendRequest(t, []gossip.Message{measurement.Slot{Channel: 2}.NewRelease()}) // a cheap transaction that the prober does not know
			addTransfers(t, node, smallPoolSize-2-sentinelCount)
			neighbor.sendRequest(t, []gossip.Message{batch[0], marker})
			require.NoError(t, node.ProduceBlock(t.Context()))
			prober.sendRequest(t, batch[:1], batch...)

			require.Equal(t, []bool{true, false}, prober.sendRequest(t, nil, batch...))
			require.Equal(t, []bool{true, false}, connectClient(t, node, newDialer(t, "a")).sendRequest(t, nil, batch...), "the answer to a witness")
			require.Equal(t, sentinelCount > 0, prober.holdsVersion(t, node.Pool, marker), "the node holds the marker")
		})
	}
}

func TestDecoyIsShownOnlyWithSentinelOfItsStaging(t *testing.T) {
	node := startSmallPoolNode(t)
	prober := connectClient(t, node, newDialer(t, "a"))
	releaseBatch := func(channel uint64) []gossip.Message {
		slot := measurement.Slot{Channel: channel}
		batch := []gossip.Message{slot.NewRelease(), slot.NewVersion(gossip.Rules{ReplaceBumpPercent: 10}, 0, 0, measurement.RoleSink, 0)}
		require.Equal(t, []bool{false, true}, prober.sendRequest(t, batch[1:], batch...))
		require.Equal(t, []bool{true, true}, prober.sendRequest(t, batch[:1], batch...))
		return batch
	}
	prober.storeSentinel(t, 1)
	earlier := releaseBatch(1)
	require.NoError(t, node.ProduceBlock(t.Context()))
	addTransfers(t, node, smallPoolSize-2) // the last one evicts the sentinel
	require.NoError(t, node.ProduceBlock(t.Context()))
	require.True(t, prober.holdsVersion(t, node.Pool, earlier[0]) && prober.holdsVersion(t, node.Pool, earlier[1]))

	prober.storeSentinel(t, 2)
	later := releaseBatch(2)
	require.Equal(t, []bool{true, true, false}, prober.sendRequest(t, nil, later[0], later[1], earlier[1]), "a later check with a horizon")
}
