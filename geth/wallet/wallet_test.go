package wallet

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/gossip"
)

const testSecret = "secret of the test accounts"

// fixture is a node whose genesis funds only the account of another secret.
type fixture struct {
	node   *testnet.Node
	server *httptest.Server
	faucet *chain.Chain
	wallet *Wallet
}

func newFixture(t *testing.T, minTip uint64) *fixture {
	t.Helper()
	faucet, err := chain.Generate([]byte("secret of the faucet"), 1)
	require.NoError(t, err)
	node, err := testnet.StartNode(faucet.Genesis)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	server := httptest.NewServer(node)
	t.Cleanup(server.Close)
	wallet, err := New(Config{URL: server.URL + "/token", AccountCount: 300, MinTip: minTip}, []byte(testSecret))
	require.NoError(t, err)
	return &fixture{node: node, server: server, faucet: faucet, wallet: wallet}
}

func (f *fixture) fundAccount(t *testing.T, number uint32, wei int64) {
	t.Helper()
	require.NoError(t, f.node.Transfer(f.faucet.Keyring.GetKey(1), f.wallet.keyring.GetAddress(number), wei))
	require.NoError(t, f.node.ProduceBlock(t.Context()))
}

func TestBatchIsMinedOnlyAfterItsSweep(t *testing.T) {
	const keyCount = 4
	f := newFixture(t, 1)
	f.fundAccount(t, 2, 1000) // too little
	f.fundAccount(t, 250, params.Ether/2)
	require.NoError(t, f.node.Transfer(f.wallet.keyring.GetKey(250), f.faucet.Keyring.GetAddress(1), 1))
	require.NoError(t, f.node.ProduceBlock(t.Context()))
	proberChain, err := chain.New(f.faucet.Genesis, []byte(testSecret))
	require.NoError(t, err)

	// Empty blocks lower the base fee to its minimum during the first sweep.
	for sweepIndex, blockCount := range []int{160, 2} {
		preparation, err := f.wallet.PrepareSweep(t.Context())
		require.NoError(t, err)
		require.Equal(t, 1, preparation.ChannelLimit)
		signer, err := proberChain.NewSigner(preparation.Parameters)
		require.NoError(t, err)
		var transaction *types.Transaction
		for sequence := range uint32(keyCount) {
			transaction, err = signer.SignMessage(gossip.Message{Channel: 1000 + uint64(sweepIndex), Sequence: sequence, Rank: 1 << 20})
			require.NoError(t, err)
			require.NoError(t, f.node.Pool.Add(types.Transactions{transaction}, true)[0])
		}
		require.NoError(t, f.wallet.settleAccounts(t.Context(), uint64(sweepIndex), map[uint32]bool{}), "for the previous sweep")
		gasBefore := f.node.SumGas(f.wallet.addresses)
		for range blockCount {
			require.NoError(t, f.node.ProduceBlock(t.Context()))
		}
		require.Equal(t, txpool.TxStatusPending, f.node.Pool.Status(transaction.Hash()))
		_, err = f.wallet.PrepareSweep(t.Context())
		require.ErrorContains(t, err, "none of the 300 accounts")

		require.NoError(t, f.wallet.settleAccounts(t.Context(), uint64(sweepIndex+1), map[uint32]bool{}))
		require.NoError(t, f.node.Pool.Sync())
		require.NoError(t, f.node.ProduceBlock(t.Context()))
		require.Equal(t, keyCount*preparation.KeyCost, f.node.SumGas(f.wallet.addresses)-gasBefore)
	}
}

func TestLateReleaseIsSettled(t *testing.T) {
	f := newFixture(t, 1)
	f.fundAccount(t, 1, params.Ether/2)
	preparation, err := f.wallet.PrepareSweep(t.Context())
	require.NoError(t, err)
	signer, err := (&chain.Chain{Genesis: f.faucet.Genesis, Keyring: f.wallet.keyring}).NewSigner(preparation.Parameters)
	require.NoError(t, err)
	release, err := signer.SignMessage(gossip.Message{Channel: 1})
	require.NoError(t, err)
	time.AfterFunc(maxSpreadTime/3, func() { f.node.Pool.Add(types.Transactions{release}, true) })

	require.NoError(t, f.wallet.FinishSweep(t.Context()))
	require.NoError(t, f.node.ProduceBlock(t.Context()))
	require.Equal(t, chain.GasPerKey, f.node.SumGas(f.wallet.addresses))
}

func TestProberWithAnotherSecretRejectsParameters(t *testing.T) {
	f := newFixture(t, 1)
	f.fundAccount(t, 1, params.Ether/2)
	preparation, err := f.wallet.PrepareSweep(t.Context())
	require.NoError(t, err)
	_, err = f.faucet.NewSigner(preparation.Parameters)
	require.ErrorContains(t, err, "the coordinator's secret")
}

func TestSweepIsRefusedIfReleasesCouldBeMined(t *testing.T) {
	_, err := newFixture(t, params.InitialBaseFee).wallet.PrepareSweep(t.Context())
	require.ErrorContains(t, err, "would be mined")
}

func TestRefusalOmitsURL(t *testing.T) {
	f := newFixture(t, 1)
	f.server.Close()
	_, err := f.wallet.PrepareSweep(t.Context())
	require.ErrorContains(t, err, "--rpc-url")
	require.NotContains(t, err.Error(), "token")
}
