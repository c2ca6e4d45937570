package wallet

import (
	"context"
	"fmt"
	"math/big"
	"math/rand/v2"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/txpool"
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

// listPoolStates returns what a node can hold when a round ends or is abandoned.
func listPoolStates() [][]gossip.CutKind {
	return [][]gossip.CutKind{
		nil, {gossip.CutVersion}, {gossip.CutVersion, gossip.CutDelayedClass}, {gossip.CutOriginClass, gossip.CutDelayedRelease}, originKinds, delayedKinds,
		{gossip.CutVersion, gossip.CutDelayVersion}, {gossip.CutVersion, gossip.CutDelayVersion, gossip.CutDelayReplacement},
	}
}

// A new leader takes over during a random fifth of the settlements. Every round also stages a test of calibration.
func TestTenSweepsLeaveEveryAccountUsable(t *testing.T) {
	t.Parallel()
	for name, options := range map[string][]testnet.Option{"Osaka": nil, "Amsterdam": {testnet.ActivateAmsterdam}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f, states, random := newFixture(t, options...), listPoolStates(), rand.New(rand.NewPCG(1, 0))
				f.wallet.config.ClaimTime = pollInterval
				var reportedGas uint64
				for range 10 {
					preparation := f.prepareSweep(t)
					for _, kinds := range states {
						if random.IntN(5) == 0 {
							ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(3*time.Second))))
							_ = f.runWithBlocks(t, func() error { _, err := f.wallet.PrepareRound(ctx, preparation, layerCount); return err })
							cancel()
							f.restartWallet(t, preparation, nil)
						}
						preparation = f.runRound(t, preparation, kinds...)
						test := f.signRound(t, preparation, gossip.CutTest)
						require.NoError(t, addTransactions(f.node, test))
						require.Equal(t, txpool.TxStatusQueued, f.node.Pool.Status(test[0].Hash()))
					}
					require.NoError(t, f.finishSweep(t))
					reportedGas += preparation.InitialCost
				}
				require.EqualValues(t, 10*(chain.GasPerKey+uint64(len(states))*roundGas), reportedGas)
				minedGas := f.node.SumGas(f.wallet.addresses)
				require.LessOrEqual(t, minedGas, reportedGas)
				require.True(t, name == "Amsterdam" || minedGas == reportedGas, "mined %d gas, reported %d", minedGas, reportedGas)
				var balance big.Int
				for _, account := range decodeAccounts(t, f.prepareSweep(t)) {
					balance.Add(&balance, account.Balance)
				}
				require.InDelta(t, layerCount*documentedBalance, balance.Int64(), float64(minedGas*2*params.GWei), "only fees leave the accounts")
			})
		})
	}
}

func decodeAccounts(t *testing.T, preparation protocol.Preparation) []chain.Account {
	t.Helper()
	parameters, err := chain.DecodeParameters(preparation.Parameters)
	require.NoError(t, err)
	return parameters.Accounts
}

// The lagging node gets neither the settlement nor its block.
func TestPoolWithPreviousRoundRejectsNextOne(t *testing.T) {
	t.Parallel()
	for _, kinds := range [][]gossip.CutKind{originKinds, delayedKinds, {gossip.CutDelayVersion}, {gossip.CutDelayReplacement}} {
		t.Run(fmt.Sprintf("%d", kinds), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newUnfundedFixture(t, 1)
				lagging := startNode(t, f.faucet.Genesis)
				f.followers = []*testnet.Node{lagging}
				f.fundWallet(t, f.wallet, layerCount, documentedBalance)
				first := f.runRound(t, f.prepareSweep(t), kinds...)
				f.followers = nil
				require.NoError(t, lagging.Pool.Sync())
				require.NoError(t, addTransactions(lagging, f.signRound(t, first, kinds...)))
				second := f.runRound(t, first)
				for _, transaction := range f.signRound(t, second, gossip.CutOriginClass, gossip.CutDelayedClass, gossip.CutDelayVersion, gossip.CutDelayReplacement) {
					require.ErrorContains(t, addTransactions(lagging, types.Transactions{transaction}), "insufficient funds")
				}
			})
		})
	}
}

// Empty blocks lower the base fee to its minimum.
func TestRoundIsNotMinedAtLowestBaseFee(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		preparation := f.startSweep(t)
		f.produceBlocks(t, 160)
		require.Zero(t, f.node.SumGas(f.wallet.addresses))
		_, err := f.wallet.PrepareSweep(t.Context())
		require.ErrorContains(t, err, "0 of the 20 accounts")
		f.runRound(t, preparation, gossip.CutDelayReplacement)
		f.produceBlocks(t, 2)
		require.Equal(t, roundGas, f.node.SumGas(f.wallet.addresses))
	})
}

// The base fee falls below --min-tip, so blocks include the large transactions.
func TestGasLimitCoversRoundsThatAreMinedEarly(t *testing.T) {
	t.Parallel()
	for name, options := range map[string][]testnet.Option{"Osaka": nil, "Amsterdam": {testnet.ActivateAmsterdam}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				const maxGas = 3_000_000
				f := newUnfundedFixture(t, params.GWei/10, options...)
				f.wallet.config.MaxGas = maxGas
				f.fundWallet(t, f.wallet, layerCount, documentedBalance)
				preparation, err := f.tryRound(t, f.prepareSweep(t))
				require.NoError(t, err)
				f.produceBlocks(t, 30)
				for ; err == nil; preparation, err = f.tryRound(t, preparation) {
					require.NoError(t, addTransactions(f.node, f.signRound(t, preparation, originKinds...)))
					f.produceBlocks(t, 1)
				}
				require.ErrorIs(t, err, protocol.ErrCostLimit)
				require.NoError(t, f.finishSweep(t))
				require.LessOrEqual(t, f.node.SumGas(f.wallet.addresses), uint64(maxGas))
				require.Greater(t, f.node.SumGas(f.wallet.addresses), uint64(maxGas*8/10))
			})
		})
	}
}

func TestRoundWithOneLayerCostsOneLayer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		preparation, err := f.wallet.PrepareRound(t.Context(), f.prepareSweep(t), 1)
		require.NoError(t, err)
		require.Equal(t, gasPerLayer, preparation.InitialCost)
		require.NoError(t, f.finishSweep(t))
		f.requireSettled(t, gasPerLayer)
	})
}

func TestRoundIsRefusedWithoutBlocks(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		_, err := f.wallet.PrepareRound(t.Context(), f.startSweep(t), layerCount)
		require.ErrorContains(t, err, "check that blocks are produced")
	})
}

func TestRoundIsRefusedOnceAccountCannotPay(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		preparation := f.prepareSweep(t)
		require.NoError(t, f.node.Transfer(f.wallet.keyring.GetKey(2), f.faucet.Keyring.GetAddress(1), documentedBalance*94/100))
		f.produceBlocks(t, 1)
		f.wallet.config.SettlementTip = minerTip
		_, err := f.tryRound(t, preparation)
		require.ErrorContains(t, err, "account 2 has")
	})
}

func TestProberWithAnotherSecretRejectsParameters(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		_, err := f.faucet.NewSigner(f.prepareSweep(t).Parameters)
		require.ErrorIs(t, err, chain.ErrAccountNotFunded)
	})
}

func TestSweepIsRefusedIfClassesCouldBeMined(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, err := newUnfundedFixture(t, params.InitialBaseFee).wallet.PrepareSweep(t.Context())
		require.ErrorContains(t, err, "would be mined")
	})
}

func TestRefusalOmitsURL(t *testing.T) {
	server := httptest.NewServer(nil)
	server.Close()
	wallet, err := New(Config{URL: server.URL + "/token", AccountCount: 1, MinTip: 1}, []byte(testSecret))
	require.NoError(t, err)
	_, err = wallet.PrepareSweep(t.Context())
	require.ErrorContains(t, err, "--rpc-url")
	require.NotContains(t, err.Error(), "token")
}

func TestSweepOmitsDelegatedAndPoorAccounts(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newUnfundedFixture(t, 1, func(_ *p2p.Config, config *ethconfig.Config) {
			keyring, err := chain.NewKeyring([]byte(testSecret))
			require.NoError(t, err)
			config.Genesis.Alloc[keyring.GetAddress(9)] = types.Account{Balance: big.NewInt(params.Ether), Code: types.AddressToEIP7702Delegation(common.Address{1})}
		})
		f.fundWallet(t, f.wallet, layerCount-1, documentedBalance)
		f.fundWallet(t, f.wallet, layerCount, 1000)
		_, err := f.wallet.PrepareSweep(t.Context())
		require.ErrorContains(t, err, "2 of the 20 accounts")
	})
}
