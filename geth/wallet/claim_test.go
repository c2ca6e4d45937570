package wallet

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/protocol"
)

// claimAccountCount leaves a second cluster with the same secret enough accounts.
const claimAccountCount = 8

func newClaimFixture(t *testing.T, options ...testnet.Option) *fixture {
	t.Helper()
	f := newUnfundedFixture(t, 1, options...)
	f.wallet.config.QuietTime, f.wallet.config.ClaimTime = pollInterval, pollInterval
	f.fundWallet(t, f.wallet, claimAccountCount, documentedBalance)
	return f
}

// newOtherWallet returns the wallet of another cluster, which does not settle before its sweep.
func (f *fixture) newOtherWallet(t *testing.T, secret string) *Wallet {
	t.Helper()
	other, err := New(f.wallet.config, []byte(secret))
	require.NoError(t, err)
	other.settlementWait = 0
	f.fundWallet(t, other, claimAccountCount, documentedBalance)
	return other
}

// The node gets neither claim until both are sent.
func TestOnlyOneOfTwoSimultaneousClustersStarts(t *testing.T) {
	t.Parallel()
	for name, secret := range map[string]string{"same secret": testSecret, "different secrets": "secret of another cluster"} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newClaimFixture(t)
				f.wallet.config.QuietTime = 5 * pollInterval
				claimSent := make(chan struct{})
				var requestCount atomic.Int64
				f.interceptMethod(t, "eth_sendRawTransaction", func() string {
					if requestCount.Add(1) > 2 {
						return ""
					}
					select {
					case claimSent <- struct{}{}:
					case <-claimSent:
					case <-t.Context().Done():
					}
					return ""
				})
				other := f.newOtherWallet(t, secret)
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
				for range 4 {
					first.preparation = f.runRound(t, first.preparation, originKinds...)
					require.NoError(t, waitFor(t.Context(), pollInterval))
					require.NoError(t, first.wallet.CheckSweep(t.Context()))
				}
				cancel()
				require.ErrorIs(t, (<-results).err, context.Canceled, "the second preparation must still wait")
			})
		})
	}
}

func TestClaimIsChargedAndSettledBeforeFirstRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newClaimFixture(t)
		preparation := f.prepareSweep(t)
		require.Equal(t, chain.GasPerKey, preparation.InitialCost)
		f.runRound(t, preparation)
		f.requireSettled(t, chain.GasPerKey)
	})
}

func TestClaimBeforeFirstLayerRefusesSweep(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newClaimFixture(t)
		f.prepareSweep(t)
		_, err := f.newOtherWallet(t, testSecret).PrepareSweep(t.Context())
		require.NoError(t, err)
		require.ErrorContains(t, f.wallet.CheckSweep(t.Context()), "another cluster is starting")
	})
}

// The other cluster has the same secret.
func TestResumedSweepIsRefusedBesideAnotherCluster(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newClaimFixture(t)
		preparation := f.prepareSweep(t)
		resumed, err := New(f.wallet.config, []byte(testSecret))
		require.NoError(t, err)
		require.NoError(t, protocol.OutageGuard(resumed).CheckOutage(t.Context(), time.Time{}), "no layer")
		resumed.config.QuietTime = time.Minute
		result := make(chan error, 1)
		go func() { result <- resumed.CheckOutage(t.Context(), time.Time{}) }()
		f.runRound(t, preparation, originKinds...)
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
				f := newClaimFixture(t)
				f.interceptMethod(t, fault.method, func() string { return fault.response })
				_, err := f.wallet.PrepareSweep(t.Context())
				require.ErrorContains(t, err, "another cluster's sweep cannot be detected")
			})
		})
	}
}

func TestOnlyLastingFilterFailureRefusesRunningSweep(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newClaimFixture(t)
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
		f := newClaimFixture(t)
		var once sync.Once
		f.interceptMethod(t, "eth_getFilterChanges", func() (response string) {
			once.Do(func() { response = rateLimitResponse })
			return response
		})
		f.prepareSweep(t)
	})
}

// A user's transactions have the price and the size of a class.
func TestUserTransactionsRefuseNoSweep(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newUnfundedFixture(t, 1)
		require.NoError(t, f.wallet.CheckSweep(t.Context()))
		chainID := f.faucet.Genesis.Config.ChainID
		for nonce, recipient := range []*common.Address{new(f.faucet.Keyring.GetAddress(1)), nil} {
			require.NoError(t, addTransactions(f.node, types.Transactions{types.MustSignNewTx(f.faucet.Keyring.GetKey(1), types.NewLondonSigner(chainID), &types.DynamicFeeTx{
				ChainID: chainID, Nonce: uint64(nonce), GasTipCap: common.Big1, GasFeeCap: common.Big1, Gas: 400_000, To: recipient, Data: make([]byte, len(chain.BuildLargeData(0))),
			})}))
		}
		require.NoError(t, waitFor(t.Context(), pollInterval))
		require.NoError(t, f.wallet.CheckSweep(t.Context()))
	})
}
