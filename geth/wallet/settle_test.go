package wallet

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/params"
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

func (f *fixture) produceBlocks(t *testing.T, blockCount int) {
	t.Helper()
	for range blockCount {
		require.NoError(t, f.node.ProduceBlock(t.Context()))
	}
}

// addMessages adds the sequences of channel from firstSequence up to keyCount to the pool.
func (f *fixture) addMessages(t *testing.T, preparation protocol.Preparation, channel uint64, firstSequence, rank uint32) {
	t.Helper()
	signer, err := (&chain.Chain{Genesis: f.faucet.Genesis, Keyring: f.wallet.keyring}).NewSigner(preparation.Parameters)
	require.NoError(t, err)
	for sequence := firstSequence; sequence < keyCount; sequence++ {
		tag, err := gossip.NewTag([]byte{byte(sequence)})
		require.NoError(t, err)
		transaction, err := signer.SignMessage(gossip.Message{Channel: channel, Sequence: sequence, Rank: rank, Tag: tag})
		require.NoError(t, err)
		require.NoError(t, errors.Join(f.node.Pool.Add(types.Transactions{transaction}, true)...))
	}
}

// restartWallet imitates another leader, which has only the saved preparation and keyCounts.
func (f *fixture) restartWallet(t *testing.T, preparation protocol.Preparation, keyCounts map[uint64]int) {
	t.Helper()
	var err error
	f.wallet, err = New(f.wallet.config, []byte(testSecret))
	require.NoError(t, err)
	require.NoError(t, f.wallet.RecordUsage(preparation, keyCounts))
}

// prepareSweep produces a block every second until PrepareSweep returns.
func (f *fixture) prepareSweep(t *testing.T) (preparation protocol.Preparation) {
	t.Helper()
	require.NoError(t, f.runWithBlocks(t, func() (err error) {
		preparation, err = f.wallet.PrepareSweep(t.Context())
		return err
	}))
	return preparation
}

func TestSettlementIsMinedAtAnyBaseFee(t *testing.T) {
	t.Parallel()
	for name, blockCounts := range map[string][2]int{"low": {60, 0}, "fallen during the sweep": {0, 60}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t, 1, requireMinerTip)
				f.wallet.config.SettlementTip, f.wallet.miningTimeout = minerTip, 30*time.Second
				f.fundAccount(t, 1, params.Ether/20)
				f.produceBlocks(t, blockCounts[0])
				require.NoError(t, errors.Join(f.node.Pool.Add(f.prepareBatch(t), true)...))
				f.produceBlocks(t, blockCounts[1])
				require.NoError(t, f.finishSweep(t))
				require.Equal(t, keyCount*chain.GasPerKey, f.node.SumGas(f.wallet.addresses))
			})
		})
	}
}

func TestSettlementReplacesEarlierOneWithLowFeeCap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 1, requireMinerTip)
		f.wallet.config.SettlementTip, f.wallet.miningTimeout = minerTip, 30*time.Second
		f.fundAccount(t, 1, params.Ether/20)
		f.produceBlocks(t, 60)
		chainID, price := f.faucet.Genesis.Config.ChainID, big.NewInt(minerTip)
		earlier := types.MustSignNewTx(f.wallet.keyring.GetKey(1), types.NewLondonSigner(chainID), &types.DynamicFeeTx{
			ChainID: chainID, GasTipCap: price, GasFeeCap: price, Gas: chain.GasPerKey, To: &f.wallet.addresses[0],
		})
		require.NoError(t, errors.Join(f.node.Pool.Add(types.Transactions{earlier}, true)...))
		require.NoError(t, f.finishSweep(t))
		require.Equal(t, chain.GasPerKey, f.node.SumGas(f.wallet.addresses))
	})
}

func TestPreparationSettlesAccountsAfterRestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.fundAccount(t, 1, params.Ether/2)
		preparation := f.prepareSweep(t)
		f.addMessages(t, preparation, 1, 0, 1<<19)
		f.restartWallet(t, preparation, nil)
		require.Equal(t, 1, f.prepareSweep(t).ChannelLimit)
		require.Equal(t, keyCount*chain.GasPerKey, f.node.SumGas(f.wallet.addresses))
	})
}

func TestStagedBatchesAreSettledBeforeTheirAccountsAreReused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const releaseInterval = 5 * time.Second
		f := newFixture(t, 1)
		for number := range uint32(3) {
			f.fundAccount(t, 1+number, params.Ether/10)
		}
		first := f.prepareSweep(t)
		f.addMessages(t, first, 1, 1, 1<<19)
		f.addMessages(t, first, 2, 1, 1<<19)

		f.restartWallet(t, first, map[uint64]int{1: keyCount, 2: keyCount})
		f.wallet.settlementWait = 0
		second := f.prepareSweep(t)
		require.Equal(t, 1, second.ChannelLimit)

		f.restartWallet(t, second, nil)
		f.wallet.releaseInterval = releaseInterval
		startedAt := time.Now()
		require.Equal(t, 3, f.prepareSweep(t).ChannelLimit)
		require.Greater(t, time.Since(startedAt), 2*releaseInterval, "each transfer releases a burst")
		require.Equal(t, 2*keyCount*chain.GasPerKey, f.node.SumGas(f.wallet.addresses))
		_, queuedCount := f.node.Pool.Stats()
		require.Zero(t, queuedCount)
	})
}

func TestReserveCoversDelayableReleaseThatIsMinedEarly(t *testing.T) {
	t.Parallel()
	for name, fork := range map[string]struct {
		options     []testnet.Option
		expectedGas uint64
	}{
		"Osaka":     {nil, 61_960 + (keyCount-1)*21_000},
		"Amsterdam": {[]testnet.Option{testnet.ActivateAmsterdam}, 277_144 + (keyCount-1)*15_000},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t, params.GWei/10, fork.options...)
				f.fundAccount(t, 1, params.Ether/2)
				preparation := f.prepareSweep(t)
				f.addMessages(t, preparation, 1, 0, protocol.DelayableRank)
				f.produceBlocks(t, 30)
				require.Equal(t, fork.expectedGas, f.node.SumGas(f.wallet.addresses))
				require.Equal(t, f.prepareRelease(t, preparation).Gas(), preparation.KeyCost+preparation.DelayableReleaseReserve)
				require.InEpsilon(t, fork.expectedGas, keyCount*preparation.KeyCost+preparation.DelayableReleaseReserve, 0.1)
			})
		})
	}
}

func TestSettlementUnderAmsterdamCostsLessThanReported(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 1, testnet.ActivateAmsterdam)
		f.fundAccount(t, 1, params.Ether/20)
		preparation := f.prepareSweep(t)
		f.addMessages(t, preparation, 1, 0, protocol.DelayableRank)
		require.NoError(t, f.finishSweep(t))
		require.EqualValues(t, keyCount, f.node.Pool.Nonce(f.wallet.addresses[0]))
		require.Less(t, f.node.SumGas(f.wallet.addresses), keyCount*preparation.KeyCost)
	})
}

// Other users keep the pool full at a fee cap that is far above the settlement's first offer. The node has lost the batch.
func TestSettlementRaisesFeeCapInFullPool(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const poolSize = 20
		f := newFixture(t, 1, func(_ *p2p.Config, config *ethconfig.Config) {
			config.TxPool.GlobalSlots, config.TxPool.GlobalQueue, config.TxPool.AccountSlots = poolSize/2, poolSize/2, poolSize
			config.Miner.GasPrice = big.NewInt(minerTip)
		})
		f.fundAccount(t, 1, params.Ether/20)
		f.produceBlocks(t, 60)
		require.NoError(t, f.wallet.RecordUsage(f.prepareSweep(t), map[uint64]int{1: keyCount}))
		chainID := f.faucet.Genesis.Config.ChainID
		for nonce := range uint64(poolSize) { // no miner accepts their tip
			transaction := types.MustSignNewTx(f.faucet.Keyring.GetKey(1), types.NewLondonSigner(chainID), &types.DynamicFeeTx{
				ChainID: chainID, Nonce: 1 + nonce, GasTipCap: big.NewInt(minerTip - 1), GasFeeCap: big.NewInt(50 * params.GWei), Gas: chain.GasPerKey, To: &common.Address{1},
			})
			require.NoError(t, f.node.Pool.Add(types.Transactions{transaction}, true)[0])
		}
		f.wallet.config.SettlementTip = minerTip
		require.NoError(t, f.finishSweep(t))
		require.Equal(t, keyCount*chain.GasPerKey, f.node.SumGas(f.wallet.addresses))
	})
}

func TestBatchThatNodeHasLostIsSettled(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.wallet.releaseInterval = time.Second
		f.fundAccount(t, 1, params.Ether/20)
		require.NoError(t, f.wallet.RecordUsage(f.prepareSweep(t), map[uint64]int{1: keyCount}))
		require.NoError(t, f.finishSweep(t))
		require.EqualValues(t, keyCount, f.node.Pool.Nonce(f.wallet.addresses[0]))
	})
}

// A delay of 5 s in the second poll makes the settlement repeat its steps before it replaces the release.
func TestSettlementWithHighTipFitsDocumentedBalance(t *testing.T) {
	t.Parallel()
	const tip = 25 * params.GWei
	for _, pollDelay := range []time.Duration{0, 5 * time.Second} {
		t.Run(pollDelay.String(), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t, 1)
				f.wallet.config.SettlementTip = tip
				f.fundAccount(t, 1, params.Ether/20)
				preparation, err := f.wallet.PrepareSweep(t.Context()) // empty blocks would lower the base fee
				require.NoError(t, err)
				f.addMessages(t, preparation, 1, 0, 1<<19)
				var pollCount atomic.Int64
				f.interceptMethod(t, "eth_chainId", func() string {
					if pollCount.Add(1) == 2 {
						time.Sleep(pollDelay)
					}
					return ""
				})
				transfers := f.replaceBatch(t)

				f.wallet.miningTimeout = pollInterval
				require.ErrorContains(t, f.wallet.FinishSweep(t.Context()), "check that blocks are produced")
				for _, transfer := range transfers {
					require.True(t, f.hasTransaction(transfer), "the second settlement replaced nonce %d", transfer.Nonce())
				}
				f.produceBlocks(t, 1)
				require.Equal(t, keyCount*chain.GasPerKey, f.node.SumGas(f.wallet.addresses))
			})
		})
	}
}

func (f *fixture) hasTransaction(transaction *types.Transaction) bool {
	return f.node.Pool.Has(transaction.Hash())
}

// replaceBatch runs FinishSweep without blocks until it has replaced the batch of account 1, and returns the transfers.
func (f *fixture) replaceBatch(t *testing.T) types.Transactions {
	t.Helper()
	batch, _ := f.node.Pool.ContentFrom(f.wallet.addresses[0])
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		defer cancel()
		for slices.ContainsFunc(batch, f.hasTransaction) && ctx.Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
	}()
	require.ErrorIs(t, f.wallet.FinishSweep(ctx), context.Canceled)
	transfers, _ := f.node.Pool.ContentFrom(f.wallet.addresses[0])
	require.Len(t, transfers, keyCount)
	return transfers
}
