package wallet

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
)

// interceptTransfers answers the first transferCount transfers with the JSON member response, and keeps them from the node.
func (f *fixture) interceptTransfers(t *testing.T, transferCount int64, response string) {
	t.Helper()
	var requestCount atomic.Int64
	f.interceptMethod(t, "eth_sendRawTransaction", func() string {
		if requestCount.Add(1) > transferCount {
			return ""
		}
		return response
	})
}

func TestLostTransfersAreSentAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.wallet.miningTimeout = 30 * time.Second
		f.fundAccount(t, 1, params.Ether/2)
		f.addMessages(t, f.prepareSweep(t), 1, 0, 1<<19)
		f.interceptTransfers(t, keyCount, `"result":null`)
		require.NoError(t, f.finishSweep(t))
		require.Equal(t, keyCount*chain.GasPerKey, f.node.SumGas(f.wallet.addresses))
	})
}

func TestSettlementErrorOmitsTextOfRejection(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.wallet.miningTimeout = time.Second
		f.fundAccount(t, 1, params.Ether/2)
		f.addMessages(t, f.prepareSweep(t), 1, 0, 1<<19)
		f.interceptTransfers(t, 1<<30, `"error":{"code":-32001,"message":"invalid key s3cr3t"}`)
		err := f.wallet.FinishSweep(t.Context())
		require.NotContains(t, fmt.Sprint(err), "s3cr3t")
		require.ErrorContains(t, err, "JSON-RPC error -32001")
	})
}

func TestReorganizationRelaysNoMarkedTransaction(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const batchCount = 4
		f := newFixture(t, 1)
		neighbor, rival := startNode(t, f.faucet.Genesis), startNode(t, f.faucet.Genesis)
		for _, address := range f.wallet.addresses[:batchCount] {
			require.NoError(t, f.node.Transfer(f.faucet.Keyring.GetKey(1), address, params.Ether/10))
		}
		require.NoError(t, f.node.ProduceBlock(t.Context(), neighbor, rival))
		preparation, err := f.wallet.PrepareSweep(t.Context())
		require.NoError(t, err)
		for channel := range uint64(batchCount) {
			f.addMessages(t, preparation, 1+channel, 0, 1<<19)
		}
		f.followers = []*testnet.Node{neighbor}
		require.NoError(t, f.finishSweep(t))
		route, err := neighbor.ConnectTo(t.Context(), f.node, time.Millisecond)
		require.NoError(t, err)
		defer route.Close()

		// The neighbor follows later, so it receives the dropped transactions from the node.
		faucet := f.faucet.Keyring.GetAddress(1)
		require.NoError(t, rival.Transfer(f.faucet.Keyring.GetKey(1), faucet, 1))
		require.NoError(t, rival.ProduceBlock(t.Context(), f.node))
		require.NoError(t, f.node.Pool.Sync())
		pendingCount, _ := f.node.Pool.Stats()
		require.Equal(t, batchCount*keyCount, pendingCount)
		require.NoError(t, f.node.Transfer(f.faucet.Keyring.GetKey(1), faucet, 1)) // it crosses the link after them
		require.Eventually(t, func() bool {
			_, queued := neighbor.Pool.ContentFrom(faucet)
			return len(queued) > 0
		}, time.Minute, 10*time.Millisecond)
		require.Zero(t, neighbor.GetPeakMarkedCount())
	})
}
