package wallet

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/protocol"
)

// recordBatches records the channels from 1 to batchCount, as the leader does before their first messages.
func recordBatches(t *testing.T, wallet *Wallet, preparation protocol.Preparation, batchCount uint64) {
	t.Helper()
	keyCounts := map[uint64]int{}
	for channel := range batchCount {
		keyCounts[1+channel] = keyCount
	}
	require.NoError(t, wallet.RecordUsage(preparation, keyCounts))
}

// startSweep returns once the wallet has seen the first batch of a new sweep.
func (f *fixture) startSweep(t *testing.T) protocol.Preparation {
	t.Helper()
	preparation := f.prepareSweep(t)
	recordBatches(t, f.wallet, preparation, 1)
	f.addMessages(t, preparation, 1, 0, 1<<19)
	require.NoError(t, waitFor(t.Context(), pollInterval))
	require.NoError(t, f.wallet.CheckSweep(t.Context()))
	return preparation
}

// The paused leader does not poll while the other cluster claims the network.
func TestPausedLeaderYieldsToAnotherCluster(t *testing.T) {
	t.Parallel()
	for name, secret := range map[string]string{"same secret": testSecret, "different secrets": "secret of another cluster"} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newClaimFixture(t, 6)
				other, err := New(f.wallet.config, []byte(secret))
				require.NoError(t, err)
				f.fundWallet(t, other, 6)
				f.startSweep(t)
				other.settlementWait = 0
				_, err = other.PrepareSweep(t.Context())
				require.NoError(t, err)
				require.ErrorContains(t, f.wallet.CheckSweep(t.Context()), "another cluster is starting")
			})
		})
	}
}

// The node gets the sweep's claim and recorded batches during the check, as a restarted node does from its neighbors.
func TestOwnTransactionsRefuseNoResumedSweep(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const batchCount = 6
		f := newFixture(t, 1, func(_ *p2p.Config, config *ethconfig.Config) { config.TxPool.NoLocals = true }) // the node must not resubmit the claim
		f.wallet.config.QuietTime, f.wallet.config.ClaimTime = pollInterval, pollInterval
		f.fundWallet(t, f.wallet, 1+batchCount)
		preparation := f.prepareSweep(t)
		var claims types.Transactions
		for _, address := range f.wallet.addresses {
			pending, _ := f.node.Pool.ContentFrom(address)
			claims = append(claims, pending...)
		}
		require.Len(t, claims, 1)
		f.node.Pool.Clear()
		resumed, err := New(f.wallet.config, []byte(testSecret))
		require.NoError(t, err)
		recordBatches(t, resumed, preparation, batchCount)
		resumed.config.QuietTime = time.Minute
		result := make(chan error, 1)
		go func() { result <- resumed.CheckOutage(t.Context(), time.Time{}) }()
		for channel := range uint64(batchCount) {
			f.addMessages(t, preparation, 1+channel, 0, 1<<19)
			require.NoError(t, waitFor(t.Context(), pollInterval))
		}
		require.NoError(t, errors.Join(f.node.Pool.Add(claims, true)...))
		require.NoError(t, <-result)
	})
}

func TestUnrecordedBatchOfSameSecretRefusesSweepAndDefersSettlement(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newClaimFixture(t, 4)
		f.addMessages(t, f.startSweep(t), 2, 0, 1<<19)
		var err error
		require.Eventually(t, func() bool { err = f.wallet.CheckSweep(t.Context()); return err != nil }, time.Minute, 50*time.Millisecond)
		require.ErrorContains(t, err, "another cluster is sweeping")

		batch, _ := f.node.Pool.ContentFrom(f.wallet.addresses[1])
		ctx, cancel := context.WithTimeout(t.Context(), 2*pollInterval)
		defer cancel()
		require.ErrorIs(t, f.wallet.FinishSweep(ctx), context.DeadlineExceeded)
		require.True(t, f.node.Pool.Has(batch[1].Hash()), "the other cluster's version must stay pending")
		require.NoError(t, f.finishSweep(t))
		require.Equal(t, (1+2*keyCount)*chain.GasPerKey, f.node.SumGas(f.wallet.addresses))
	})
}

func TestDeferredSettlementLeavesNextSweepPending(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newClaimFixture(t, 4)
		f.wallet.config.QuietTime = time.Hour
		f.interceptMethod(t, "eth_getFilterChanges", func() string { f.wallet.sweepCount.Add(1); return "" })
		require.ErrorContains(t, f.wallet.FinishSweep(t.Context()), "left to the next sweep")
	})
}

// One request of the settlement stalls until a cluster with the same secret has settled the accounts and released a batch.
func TestStalledSettlementLeavesOtherClusterPending(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"eth_getBlockByNumber", "eth_sendRawTransaction"} {
		t.Run(method, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newClaimFixture(t, 4)
				other, err := New(f.wallet.config, []byte(testSecret))
				require.NoError(t, err)
				other.spreadTime, f.wallet.callTimeout = time.Second, time.Hour
				f.startSweep(t)
				stalled, resumed := make(chan struct{}), make(chan struct{})
				f.interceptMethod(t, method, sync.OnceValue(func() string {
					close(stalled)
					select {
					case <-resumed:
					case <-t.Context().Done():
					}
					return ""
				}))
				result := make(chan error, 1)
				go func() { result <- f.wallet.FinishSweep(t.Context()) }()
				<-stalled
				var preparation protocol.Preparation
				require.NoError(t, f.runWithBlocks(t, func() (err error) {
					preparation, err = other.PrepareSweep(t.Context())
					return err
				}))
				f.addMessages(t, preparation, 1, 0, 1<<19)
				batch, _ := f.node.Pool.ContentFrom(f.wallet.addresses[0])
				close(resumed)
				require.NoError(t, waitFor(t.Context(), 2*pollInterval))
				require.True(t, f.hasTransaction(batch[1]), "the other cluster's version must stay pending")

				require.NoError(t, f.runWithBlocks(t, func() error { return <-result }))
				require.Equal(t, 2*(1+keyCount)*chain.GasPerKey, f.node.SumGas(f.wallet.addresses))
			})
		})
	}
}
