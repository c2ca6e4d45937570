package wallet

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
)

// startWatchedSweep returns once the wallet has seen the first round of a new sweep.
func (f *fixture) startWatchedSweep(t *testing.T) {
	t.Helper()
	f.startSweep(t)
	require.NoError(t, waitFor(t.Context(), pollInterval))
	require.NoError(t, f.wallet.CheckSweep(t.Context()))
}

// startOtherSweep returns the transactions of the first round of other, which the node holds.
func (f *fixture) startOtherSweep(t *testing.T, other *Wallet) types.Transactions {
	t.Helper()
	otherFixture := &fixture{node: f.node, faucet: f.faucet, wallet: other}
	return otherFixture.signRound(t, otherFixture.startSweep(t), originKinds...)
}

// The paused leader does not poll while the other cluster claims the network.
func TestPausedLeaderYieldsToAnotherCluster(t *testing.T) {
	t.Parallel()
	for name, secret := range map[string]string{"same secret": testSecret, "different secrets": "secret of another cluster"} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newClaimFixture(t)
				other := f.newOtherWallet(t, secret)
				f.startWatchedSweep(t)
				_, err := other.PrepareSweep(t.Context())
				require.NoError(t, err)
				require.ErrorContains(t, f.wallet.CheckSweep(t.Context()), "another cluster is starting")
			})
		})
	}
}

// The node gets the sweep's claim and rounds during the check, as a restarted node does from its neighbors.
func TestOwnTransactionsRefuseNoResumedSweep(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newClaimFixture(t, func(_ *p2p.Config, config *ethconfig.Config) { config.TxPool.NoLocals = true }) // the node must not resubmit the claim
		preparation := f.prepareSweep(t)
		claims, _ := f.node.Pool.ContentFrom(f.wallet.keyring.GetAddress(decodeAccounts(t, preparation)[0].Number))
		require.Len(t, claims, 1)
		f.node.Pool.Clear()
		f.restartWallet(t, preparation, nil)
		f.wallet.config.QuietTime = time.Minute
		result := make(chan error, 1)
		go func() { result <- f.wallet.CheckOutage(t.Context(), time.Time{}) }()
		require.NoError(t, waitFor(t.Context(), pollInterval))
		require.NoError(t, addTransactions(f.node, claims))
		f.runRound(t, f.runRound(t, preparation, originKinds...), delayedKinds...)
		require.NoError(t, <-result)
	})
}

func TestUnrecordedLayerOfSameSecretRefusesSweepAndDefersSettlement(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newClaimFixture(t)
		other := f.newOtherWallet(t, testSecret)
		other.config.ClaimTime = 0
		f.startWatchedSweep(t)
		round := f.startOtherSweep(t, other)
		require.NoError(t, waitFor(t.Context(), pollInterval))
		require.ErrorContains(t, f.wallet.CheckSweep(t.Context()), "another cluster is sweeping")

		ctx, cancel := context.WithTimeout(t.Context(), 2*pollInterval)
		defer cancel()
		require.ErrorIs(t, f.wallet.FinishSweep(ctx), context.DeadlineExceeded)
		require.True(t, f.node.Pool.Has(round[len(round)-1].Hash()), "the other cluster's version must stay pending")
		require.NoError(t, f.finishSweep(t))
		f.requireSettled(t, chain.GasPerKey+2*roundGas)
	})
}

func TestDeferredSettlementLeavesNextSweepPending(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newClaimFixture(t)
		f.wallet.config.QuietTime = time.Hour
		f.interceptMethod(t, "eth_getFilterChanges", func() string { f.wallet.sweepCount.Add(1); return "" })
		require.ErrorContains(t, f.wallet.FinishSweep(t.Context()), "left to the next sweep")
	})
}

// One request of the settlement stalls until a cluster with the same secret has settled the accounts and started a round.
func TestStalledSettlementLeavesOtherClusterPending(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"eth_getBlockByNumber", "eth_sendRawTransaction"} {
		t.Run(method, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newClaimFixture(t)
				other := f.newOtherWallet(t, testSecret)
				other.settlementWait, f.wallet.callTimeout = time.Hour, time.Hour
				f.startWatchedSweep(t)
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
				round := f.startOtherSweep(t, other)
				close(resumed)
				require.NoError(t, waitFor(t.Context(), 2*pollInterval))
				for _, transaction := range round {
					require.True(t, f.node.Pool.Has(transaction.Hash()), "the other cluster's round must stay pending")
				}
				require.NoError(t, f.runWithBlocks(t, func() error { return <-result }))
				f.requireSettled(t, 2*(chain.GasPerKey+roundGas))
			})
		})
	}
}
