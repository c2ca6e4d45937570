package wallet

import (
	"fmt"
	"math/big"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/gossip"
	"gossipmap/protocol"
)

// minerTip exceeds the lowest tip of a settlement.
const minerTip = 4 * params.GWei

func requireMinerTip(_ *p2p.Config, config *ethconfig.Config) {
	config.Miner.GasPrice = big.NewInt(minerTip)
}

// signTransfer returns a transfer of no value from an account of keyring.
func (f *fixture) signTransfer(keyring *chain.Keyring, number uint32, nonce uint64, tipCap, feeCap int64) *types.Transaction {
	chainID := f.faucet.Genesis.Config.ChainID
	return types.MustSignNewTx(keyring.GetKey(number), types.NewLondonSigner(chainID), &types.DynamicFeeTx{
		ChainID: chainID, Nonce: nonce, GasTipCap: big.NewInt(tipCap), GasFeeCap: big.NewInt(feeCap), Gas: chain.GasPerKey, To: &common.Address{1},
	})
}

func TestSettlementIsMinedAtAnyBaseFee(t *testing.T) {
	t.Parallel()
	for name, blockCounts := range map[string][2]int{"low": {60, 0}, "fallen during the sweep": {0, 60}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t, requireMinerTip)
				f.wallet.config.SettlementTip = minerTip
				f.produceBlocks(t, blockCounts[0])
				f.startSweep(t)
				f.produceBlocks(t, blockCounts[1])
				require.NoError(t, f.finishSweep(t))
				f.requireSettled(t, roundGas)
			})
		})
	}
}

func TestSettlementPaysMinerTip(t *testing.T) {
	t.Parallel()
	for name, settlementTip := range map[string]uint64{"suggested": 0, "configured": minerTip, "too low": minerTip / 2} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t, requireMinerTip)
				f.startSweep(t)
				f.wallet.config.SettlementTip = settlementTip
				if name == "too low" {
					require.ErrorContains(t, f.finishSweep(t), "none of the 9 pending transactions was mined in 2m0s at a tip of 2000000000 wei")
					_, err := f.wallet.PrepareSweep(t.Context())
					require.ErrorContains(t, err, "3 have transactions that were not mined")
					f.wallet.config.SettlementTip = minerTip
				}
				require.NoError(t, f.finishSweep(t))
				f.requireSettled(t, roundGas)
			})
		})
	}
}

func TestSettlementReplacesEarlierOneWithLowFeeCap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, requireMinerTip)
		f.wallet.config.SettlementTip = minerTip
		require.NoError(t, addTransactions(f.node, types.Transactions{f.signTransfer(f.wallet.keyring, 1, 0, minerTip, minerTip)}))
		require.NoError(t, f.finishSweep(t))
		f.requireSettled(t, gasPerLayer)
	})
}

// The node's price bump is the highest that the transfers are meant for, and a second leader must not raise their price.
func TestSettlementWithHighTipFitsDocumentedBalance(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, func(_ *p2p.Config, config *ethconfig.Config) { config.TxPool.PriceBump = 1000 })
		preparation := f.startSweep(t)
		f.wallet.config.SettlementTip = 25 * params.GWei
		require.ErrorContains(t, f.wallet.FinishSweep(t.Context()), "check that blocks are produced")
		f.restartWallet(t, preparation, nil)
		transfers, _ := f.node.Pool.ContentFrom(f.wallet.addresses[0])
		require.ErrorContains(t, f.wallet.FinishSweep(t.Context()), "check that blocks are produced")
		require.Len(t, transfers, gossip.CutSequenceCount)
		for _, transfer := range transfers {
			require.True(t, f.node.Pool.Has(transfer.Hash()), "the second settlement replaced nonce %d", transfer.Nonce())
		}
		f.produceBlocks(t, 1)
		f.requireSettled(t, roundGas)
	})
}

// Other users keep the pool full at a fee cap that is far above the settlement's first offer. The node has lost the round.
func TestSettlementRaisesFeeCapInFullPool(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const poolSize = 40
		f := newFixture(t, requireMinerTip, func(_ *p2p.Config, config *ethconfig.Config) {
			config.TxPool.GlobalSlots, config.TxPool.GlobalQueue, config.TxPool.AccountSlots = poolSize/2, poolSize/2, poolSize
		})
		f.produceBlocks(t, 60)
		f.runRound(t, f.prepareSweep(t))
		for nonce := range uint64(poolSize) { // no miner accepts their tip
			require.NoError(t, addTransactions(f.node, types.Transactions{f.signTransfer(f.faucet.Keyring, 1, layerCount+nonce, minerTip-1, 50*params.GWei)}))
		}
		f.wallet.config.SettlementTip = minerTip
		require.NoError(t, f.finishSweep(t))
		require.Equal(t, roundGas, f.node.SumGas(f.wallet.addresses))
	})
}

// A restored cluster has no record of the round. A delayed node shows only the class, while origins hold all three nonces.
func TestPreparationSettlesUnrecordedRound(t *testing.T) {
	t.Parallel()
	for name, kinds := range map[string][]gossip.CutKind{"origin": originKinds, "delayed": {gossip.CutVersion, gossip.CutDelayedClass}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				f.runRound(t, f.prepareSweep(t), kinds...)
				f.restartWallet(t, protocol.Preparation{}, nil)
				f.prepareSweep(t)
				f.requireSettled(t, roundGas)
			})
		})
	}
}

// The sweep with parameters of version 1 has left a released batch on account 2, and a staged one on account 3. Their
// markers have the highest prices of that version.
func TestPreparationSettlesBatchesOfParametersVersion1(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const keyCount, markerTip, markerFeeCap = 10, 100 << 20, 16 * params.GWei
		f := newFixture(t)
		encoded, err := rlp.EncodeToBytes([]any{[]uint{1, params.GWei}, [][]uint{{2, 0}, {3, 0}, {1, 0}}, f.wallet.addresses[0], uint(61_960)})
		require.NoError(t, err)
		batches := types.Transactions{f.signTransfer(f.wallet.keyring, 2, 0, 1, 1)}
		for nonce := uint64(1); nonce < keyCount; nonce++ {
			batches = append(batches, f.signTransfer(f.wallet.keyring, 2, nonce, markerTip, markerFeeCap), f.signTransfer(f.wallet.keyring, 3, nonce, markerTip, markerFeeCap))
		}
		require.NoError(t, addTransactions(f.node, batches))
		f.restartWallet(t, protocol.Preparation{Parameters: append([]byte{1}, encoded...), State: []byte("{}")}, map[uint64]int{7<<32 | 1: keyCount, 7<<32 | 2: keyCount})
		preparation := f.prepareSweep(t)
		f.requireSettled(t, 2*keyCount*chain.GasPerKey)
		for _, transaction := range batches {
			require.False(t, f.node.HasMined(transaction.Hash()), "nonce %d", transaction.Nonce())
		}
		f.runRound(t, preparation, delayedKinds...)
	})
}

func TestSettlementLeavesNextSweepPending(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newUnfundedFixture(t, 1)
		f.fundWallet(t, f.wallet, 2*layerCount, documentedBalance)
		f.startSweep(t)
		result := make(chan error)
		go func() { result <- f.wallet.FinishSweep(t.Context()) }() // no block follows
		time.Sleep(2 * pollInterval)
		next, err := f.wallet.PrepareSweep(t.Context())
		require.NoError(t, err)
		next, err = f.wallet.PrepareRound(t.Context(), next, layerCount)
		require.NoError(t, err)
		round := f.signRound(t, next, originKinds...)
		require.NoError(t, addTransactions(f.node, round))
		require.NoError(t, <-result)
		require.True(t, f.node.Pool.Has(round[0].Hash()))
	})
}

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

func TestTransfersAreSentAgainAfterGatewayFault(t *testing.T) {
	t.Parallel()
	for name, response := range map[string]string{"lost": successResponse, "rate limited": rateLimitResponse} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				preparation := f.startSweep(t)
				f.interceptTransfers(t, 5, response)
				f.runRound(t, preparation)
				f.requireSettled(t, roundGas)
			})
		})
	}
}

func TestSettlementEndsWithoutTransactionLookup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.startSweep(t)
		f.interceptMethod(t, "eth_getTransactionByHash", func() string { return `"error":{"code":-32601,"message":"method not found"}` })
		result := make(chan error)
		go func() { result <- f.wallet.FinishSweep(t.Context()) }()
		time.Sleep(defaultMiningTimeout / 2) // the settlement repeats its transfers
		require.NoError(t, f.runWithBlocks(t, func() error { return <-result }))
		f.requireSettled(t, roundGas)
	})
}

func TestSettlementTimesOutIfAllTransfersAreLost(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.startSweep(t)
		f.interceptTransfers(t, 1<<30, successResponse)
		require.ErrorContains(t, f.finishSweep(t), "none of the 9 pending transactions was mined")
	})
}

func TestSettlementErrorOmitsTextOfRejection(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.startSweep(t)
		f.interceptTransfers(t, 1<<30, `"error":{"code":-32001,"message":"invalid key s3cr3t"}`)
		err := f.wallet.FinishSweep(t.Context())
		require.NotContains(t, fmt.Sprint(err), "s3cr3t")
		require.ErrorContains(t, err, "JSON-RPC error -32001")
	})
}

// A block precedes each transfer.
func TestBlocksContainNoMessage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.produceBlocks(t, 160)
		round := f.signRound(t, f.startSweep(t), originKinds...)
		f.interceptMethod(t, "eth_sendRawTransaction", func() string { f.produceBlocks(t, 1); return "" })
		require.NoError(t, f.wallet.FinishSweep(t.Context()))
		f.requireSettled(t, roundGas)
		for _, transaction := range round {
			require.False(t, f.node.HasMined(transaction.Hash()), "nonce %d", transaction.Nonce())
		}
	})
}

func TestReorganizationRelaysNoMarkedTransaction(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newUnfundedFixture(t, 1)
		neighbor, rival := startNode(t, f.faucet.Genesis), startNode(t, f.faucet.Genesis)
		f.followers = []*testnet.Node{neighbor, rival}
		f.fundWallet(t, f.wallet, layerCount, documentedBalance)
		f.followers = f.followers[:1]
		f.startSweep(t)
		require.NoError(t, f.finishSweep(t))
		route, err := neighbor.ConnectTo(t.Context(), f.node, time.Millisecond)
		require.NoError(t, err)
		defer route.Close()

		// The neighbor follows later, so it receives the dropped transactions from the node.
		faucet := f.faucet.Keyring.GetAddress(1)
		require.NoError(t, rival.Pool.Sync())
		require.NoError(t, rival.Transfer(f.faucet.Keyring.GetKey(1), faucet, 1))
		require.NoError(t, rival.ProduceBlock(t.Context(), f.node))
		require.NoError(t, f.node.Pool.Sync())
		pendingCount, _ := f.node.Pool.Stats()
		require.Equal(t, layerCount*gossip.CutSequenceCount, pendingCount)
		require.NoError(t, f.node.Transfer(f.faucet.Keyring.GetKey(1), faucet, 1)) // it crosses the link after them
		require.Eventually(t, func() bool {
			_, queued := neighbor.Pool.ContentFrom(faucet)
			return len(queued) > 0
		}, time.Minute, 10*time.Millisecond)
		require.Zero(t, neighbor.GetPeakMarkedCount())
	})
}
