package chain_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gossipmap/gossip"
)

// A pool of go-ethereum v1.17.10 leaves such a version queued, and so does not relay it, until its account gets another transaction.
func TestPromotionDuringBlockImportIsNotSkipped(t *testing.T) {
	const channelCount, roundCount = 10, 60
	pools := newPoolPair(t)
	for sequence := range uint32(roundCount) {
		versions := make(types.Transactions, channelCount)
		var group errgroup.Group
		for index := range versions {
			group.Go(func() error {
				versions[index] = pools.signMessage(gossip.Message{Channel: uint64(1 + index), Sequence: sequence, Rank: 100})
				return pools.node.Pool.Add(versions[index:index+1], true)[0]
			})
		}
		for range channelCount {
			require.NoError(t, pools.node.Pool.Sync()) // the reset that follows a block
		}
		require.NoError(t, group.Wait())
		for _, version := range versions {
			require.Equal(t, txpool.TxStatusPending, pools.node.Pool.Status(version.Hash()), "sequence %d", sequence)
		}
	}
}
