package wallet

import (
	"context"
	"errors"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/protocol"
)

func newClaimFixture(t *testing.T, accountCount uint32) *fixture {
	t.Helper()
	f := newFixture(t, 1)
	f.wallet.config.QuietTime, f.wallet.config.ClaimTime = pollInterval, pollInterval
	f.fundWallet(t, f.wallet, accountCount)
	return f
}

func (f *fixture) fundWallet(t *testing.T, wallet *Wallet, accountCount uint32) {
	t.Helper()
	for _, address := range wallet.addresses[:accountCount] {
		require.NoError(t, f.node.Transfer(f.faucet.Keyring.GetKey(1), address, params.Ether/20))
	}
	require.NoError(t, f.node.ProduceBlock(t.Context()))
}

// The node gets neither claim until both are sent.
func TestOnlyOneOfTwoSimultaneousClustersStarts(t *testing.T) {
	t.Parallel()
	for name, secret := range map[string]string{"same secret": testSecret, "different secrets": "secret of another cluster"} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				const accountCount = 9
				f := newClaimFixture(t, accountCount)
				f.wallet.config.QuietTime = 3 * pollInterval
				claimSent := make(chan struct{})
				f.interceptMethod(t, "eth_sendRawTransaction", func() string {
					select {
					case claimSent <- struct{}{}:
					case <-claimSent:
					case <-t.Context().Done():
					}
					return ""
				})
				other, err := New(f.wallet.config, []byte(secret))
				require.NoError(t, err)
				f.fundWallet(t, other, accountCount)
				type result struct {
					wallet      *Wallet
					preparation protocol.Preparation
					err         error
				}
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				results := make(chan result, 2)
				for _, wallet := range []*Wallet{f.wallet, other} {
					go func() {
						preparation, err := wallet.PrepareSweep(ctx)
						results <- result{wallet, preparation, err}
					}()
				}
				first := <-results
				require.NoError(t, first.err)
				f.wallet = first.wallet
				recordBatches(t, f.wallet, first.preparation, 4)
				require.NoError(t, waitFor(t.Context(), 2*pollInterval)) // the calibration
				for channel := range uint64(4) {
					f.addMessages(t, first.preparation, 1+channel, 0, 1<<19)
					require.NoError(t, waitFor(t.Context(), pollInterval))
					require.NoError(t, first.wallet.CheckSweep(t.Context()))
				}
				cancel()
				require.ErrorIs(t, (<-results).err, context.Canceled, "the second preparation must still wait")
			})
		})
	}
}

func TestClaimIsChargedAndSettled(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newClaimFixture(t, 2)
		preparation := f.prepareSweep(t)
		require.Equal(t, 1, preparation.ChannelLimit)
		require.Equal(t, chain.GasPerKey, preparation.InitialCost)
		require.NoError(t, f.finishSweep(t))
		require.Equal(t, chain.GasPerKey, f.node.SumGas(f.wallet.addresses))
	})
}

func TestClaimBeforeFirstBatchRefusesSweep(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newClaimFixture(t, 4)
		f.prepareSweep(t)
		other, err := New(f.wallet.config, []byte(testSecret))
		require.NoError(t, err)
		other.settlementWait = 0
		_, err = other.PrepareSweep(t.Context())
		require.NoError(t, err)
		require.ErrorContains(t, f.wallet.CheckSweep(t.Context()), "another cluster is starting")
	})
}

// The other cluster has the same secret, and releases a batch in each poll interval.
func TestResumedSweepIsRefusedBesideAnotherCluster(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const batchCount = 6
		f := newClaimFixture(t, 1+batchCount)
		preparation := f.prepareSweep(t)
		resumed, err := New(f.wallet.config, []byte(testSecret))
		require.NoError(t, err)
		require.NoError(t, protocol.OutageGuard(resumed).CheckOutage(t.Context(), time.Time{}), "no batch")
		resumed.config.QuietTime = time.Minute
		result := make(chan error, 1)
		go func() { result <- resumed.CheckOutage(t.Context(), time.Time{}) }()
		for channel := range uint64(batchCount) {
			f.addMessages(t, preparation, 1+channel, 0, 1<<19)
			require.NoError(t, waitFor(t.Context(), pollInterval))
		}
		require.ErrorContains(t, <-result, "another cluster has started")

		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, resumed.CheckOutage(ctx, time.Now()), "a short outage needs no wait")
	})
}

func TestSweepIsRefusedWithoutWorkingFilter(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ method, response string }{
		"missing method": {"eth_newPendingTransactionFilter", `"error":{"code":-32601,"message":"method not found"}`},
		"lost filters":   {"eth_getFilterChanges", `"error":{"code":-32000,"message":"filter not found"}`},
		"empty results":  {"eth_getFilterChanges", `"result":[]`},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newClaimFixture(t, 2)
				f.interceptMethod(t, fault.method, func() string { return fault.response })
				_, err := f.wallet.PrepareSweep(t.Context())
				require.ErrorContains(t, err, "another cluster's sweep cannot be detected")
			})
		})
	}
}

func TestOnlyLastingFilterFailureRefusesRunningSweep(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newClaimFixture(t, 2)
		f.prepareSweep(t)
		f.interceptMethod(t, "Filter", func() string { return rateLimitResponse })
		for range maxFilterFailureCount - 1 {
			require.NoError(t, f.wallet.CheckSweep(t.Context()))
		}
		require.ErrorContains(t, f.wallet.CheckSweep(t.Context()), "another cluster's sweep cannot be detected")
	})
}

func TestSweepStartsAfterLossOfOneFilter(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newClaimFixture(t, 2)
		var once sync.Once
		f.interceptMethod(t, "eth_getFilterChanges", func() (response string) {
			once.Do(func() { response = rateLimitResponse })
			return response
		})
		f.prepareSweep(t)
	})
}

// A user's first transfer is below the base fee, and the next one offers more.
func TestUserTransfersWithoutValueRefuseNoSweep(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]struct {
		recipient      common.Address
		tipCap, feeCap int64
	}{
		"same recipient":    {common.Address{1}, params.GWei / 10, params.GWei},
		"tip above a rank":  {common.Address{2}, params.GWei, 10 * params.GWei},
		"unrelated fee cap": {common.Address{2}, params.GWei / 10, 1_850_000_000},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t, 1)
				require.NoError(t, f.wallet.CheckSweep(t.Context()))
				chainID := f.faucet.Genesis.Config.ChainID
				signTransfer := func(nonce uint64, recipient common.Address, tipCap, feeCap int64) *types.Transaction {
					return types.MustSignNewTx(f.faucet.Keyring.GetKey(1), types.NewLondonSigner(chainID), &types.DynamicFeeTx{
						ChainID: chainID, Nonce: nonce, GasTipCap: big.NewInt(tipCap), GasFeeCap: big.NewInt(feeCap), Gas: params.TxGas, To: &recipient,
					})
				}
				transfers := types.Transactions{signTransfer(0, common.Address{1}, 1000, 1000), signTransfer(1, next.recipient, next.tipCap, next.feeCap)}
				require.NoError(t, errors.Join(f.node.Pool.Add(transfers, true)...))
				require.NoError(t, waitFor(t.Context(), pollInterval))
				require.NoError(t, f.wallet.CheckSweep(t.Context()))
			})
		})
	}
}
