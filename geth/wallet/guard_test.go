package wallet

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"gossipmap/protocol"
)

func TestResumedSweepHasConfiguredGasLimit(t *testing.T) {
	wallet, err := New(Config{AccountCount: 1, MinTip: 1, MaxGas: 300_000}, []byte(testSecret))
	require.NoError(t, err)
	resumed, err := protocol.SweepGuard(wallet).ResumeSweep(protocol.Preparation{InitialCost: 5, CostLimit: 2_000_000})
	require.NoError(t, err)
	require.Equal(t, protocol.Preparation{InitialCost: 5, CostLimit: 300_000}, resumed)
}

func TestSweepIsRefusedBeforeFallingBaseFeeAdmitsClass(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newUnfundedFixture(t, params.GWei/10)
		f.fundWallet(t, f.wallet, layerCount, documentedBalance)
		f.startSweep(t)
		require.NoError(t, f.wallet.CheckSweep(t.Context()))
		for blockCount := 0; blockCount < 30 && f.wallet.CheckSweep(t.Context()) == nil; blockCount++ {
			f.produceBlocks(t, 1)
		}
		f.produceBlocks(t, 4)
		require.Zero(t, f.node.SumGas(f.wallet.addresses))
		require.ErrorContains(t, f.wallet.CheckSweep(t.Context()), "would be mined")
	})
}

func TestOnlyLayerOfAnotherSecretRefusesSweep(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		other, err := New(f.wallet.config, []byte("secret of another cluster"))
		require.NoError(t, err)
		require.NoError(t, other.CheckSweep(t.Context()))
		preparation := f.prepareSweep(t)
		require.NoError(t, other.CheckSweep(t.Context()))

		f.runRound(t, preparation, originKinds...)
		require.Eventually(t, func() bool { err = other.CheckSweep(t.Context()); return err != nil }, time.Minute, 50*time.Millisecond)
		require.ErrorContains(t, err, "another cluster")
		require.NoError(t, f.finishSweep(t))
		require.NoError(t, f.wallet.CheckSweep(t.Context()))
		require.NoError(t, other.CheckSweep(t.Context()), "a settlement is no layer")
	})
}
