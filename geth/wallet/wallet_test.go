package wallet

import (
	"errors"
	"math/big"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/gossip"
)

const (
	testSecret = "secret of the test accounts"
	keyCount   = 4
)

// fixture is a node whose genesis funds only the account of another secret.
type fixture struct {
	node    *testnet.Node
	nodeURL string
	faucet  *chain.Chain
	wallet  *Wallet
	// followers import the blocks of runWithBlocks.
	followers []*testnet.Node
}

func newFixture(t *testing.T, minTip uint64, options ...testnet.Option) *fixture {
	t.Helper()
	faucet, err := chain.Generate([]byte("secret of the faucet"), 1)
	require.NoError(t, err)
	node := startNode(t, faucet.Genesis, options...)
	nodeURL := startMemoryServer(t, node)
	wallet, err := New(Config{URL: nodeURL, AccountCount: 300, MinTip: minTip}, []byte(testSecret))
	require.NoError(t, err)
	wallet.spreadTime, wallet.settlementWait = time.Second, 0
	return &fixture{node: node, nodeURL: nodeURL, faucet: faucet, wallet: wallet}
}

func startNode(t *testing.T, genesis *core.Genesis, options ...testnet.Option) *testnet.Node {
	t.Helper()
	node, err := testnet.StartNode(genesis, append(options, testnet.DisableListener)...)
	require.NoError(t, err)
	t.Cleanup(func() {
		time.Sleep(11 * time.Minute) // only a running node ends the goroutine of an unused filter, within 10 minutes
		require.NoError(t, node.Close())
	})
	return node
}

func (f *fixture) fundAccount(t *testing.T, number uint32, wei int64) {
	t.Helper()
	require.NoError(t, f.node.Transfer(f.faucet.Keyring.GetKey(1), f.wallet.keyring.GetAddress(number), wei))
	require.NoError(t, f.node.ProduceBlock(t.Context()))
}

// prepareBatch starts a sweep and returns the transactions of its first batch.
func (f *fixture) prepareBatch(t *testing.T) (batch types.Transactions) {
	t.Helper()
	preparation, err := f.wallet.PrepareSweep(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1, preparation.ChannelLimit)
	require.Equal(t, chain.GasPerKey, preparation.KeyCost)
	signer, err := (&chain.Chain{Genesis: f.faucet.Genesis, Keyring: f.wallet.keyring}).NewSigner(preparation.Parameters)
	require.NoError(t, err)
	for sequence := range uint32(keyCount) {
		transaction, err := signer.SignMessage(gossip.Message{Channel: 1000, Sequence: sequence, Rank: 1 << 19})
		require.NoError(t, err)
		batch = append(batch, transaction)
	}
	return batch
}

// finishSweep produces a block every second until FinishSweep returns.
func (f *fixture) finishSweep(t *testing.T) error {
	t.Helper()
	return f.runWithBlocks(t, func() error { return f.wallet.FinishSweep(t.Context()) })
}

func (f *fixture) runWithBlocks(t *testing.T, action func() error) error {
	t.Helper()
	result := make(chan error)
	go func() { result <- action() }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(time.Second):
			require.NoError(t, f.node.ProduceBlock(t.Context(), f.followers...))
		}
	}
}

func TestBatchIsMinedOnlyAfterItsSweep(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.fundAccount(t, 2, 1000) // too little
		f.fundAccount(t, 250, params.Ether/2)
		require.NoError(t, f.node.Transfer(f.wallet.keyring.GetKey(250), f.faucet.Keyring.GetAddress(1), 1))
		require.NoError(t, f.node.ProduceBlock(t.Context()))

		// Empty blocks lower the base fee to its minimum during the first sweep.
		for _, blockCount := range []int{160, 2} {
			batch := f.prepareBatch(t)
			require.NoError(t, errors.Join(f.node.Pool.Add(batch, true)...))
			gasBefore := f.node.SumGas(f.wallet.addresses)
			for range blockCount {
				require.NoError(t, f.node.ProduceBlock(t.Context()))
			}
			require.Equal(t, txpool.TxStatusPending, f.node.Pool.Status(batch[keyCount-1].Hash()))
			_, err := f.wallet.PrepareSweep(t.Context())
			require.ErrorContains(t, err, "none of the 300 accounts")

			require.NoError(t, f.finishSweep(t))
			require.Equal(t, keyCount*chain.GasPerKey, f.node.SumGas(f.wallet.addresses)-gasBefore)
		}
	})
}

func TestLateReleaseIsSettled(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.fundAccount(t, 1, params.Ether/2)
		batch := f.prepareBatch(t)
		time.AfterFunc(f.wallet.spreadTime/2, func() { f.node.Pool.Add(batch, true) })
		require.NoError(t, f.finishSweep(t))
		require.Equal(t, keyCount*chain.GasPerKey, f.node.SumGas(f.wallet.addresses))
	})
}

func TestSettlementLeavesNextSweepPending(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.fundAccount(t, 1, params.Ether/2)
		f.wallet.spreadTime = time.Hour
		result := make(chan error)
		go func() { result <- f.wallet.FinishSweep(t.Context()) }()
		time.Sleep(pollInterval / 2)
		batch := f.prepareBatch(t)
		require.NoError(t, errors.Join(f.node.Pool.Add(batch, true)...))
		require.NoError(t, <-result)
		require.True(t, f.node.Pool.Has(batch[0].Hash()))
	})
}

func TestSettlementPaysMinerTip(t *testing.T) {
	t.Parallel()
	for name, settlementTip := range map[string]uint64{"suggested": 0, "configured": minerTip, "too low": minerTip / 2} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t, 1, func(_ *p2p.Config, config *ethconfig.Config) { config.Miner.GasPrice = big.NewInt(minerTip) })
				f.fundAccount(t, 1, params.Ether/2)
				require.NoError(t, errors.Join(f.node.Pool.Add(f.prepareBatch(t), true)...))
				if f.wallet.config.SettlementTip = settlementTip; name == "too low" {
					f.wallet.miningTimeout = pollInterval
					require.ErrorContains(t, f.finishSweep(t), "none of the 4 pending transactions was mined in 2s at a tip of 2000000000 wei")
					_, err := f.wallet.PrepareSweep(t.Context())
					require.ErrorContains(t, err, "1 have transactions that were not mined")
					f.wallet.config.SettlementTip, f.wallet.miningTimeout = minerTip, defaultMiningTimeout
				}
				require.NoError(t, f.finishSweep(t))
				require.Equal(t, keyCount*chain.GasPerKey, f.node.SumGas(f.wallet.addresses))
			})
		})
	}
}

func TestProberWithAnotherSecretRejectsParameters(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.fundAccount(t, 1, params.Ether/2)
		preparation, err := f.wallet.PrepareSweep(t.Context())
		require.NoError(t, err)
		_, err = f.faucet.NewSigner(preparation.Parameters)
		require.ErrorContains(t, err, "the coordinator's secret")
	})
}

func TestSweepIsRefusedIfReleasesCouldBeMined(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, err := newFixture(t, params.InitialBaseFee).wallet.PrepareSweep(t.Context())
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

func TestSweepOmitsDelegatedAccount(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 1, func(_ *p2p.Config, config *ethconfig.Config) {
			keyring, err := chain.NewKeyring([]byte(testSecret))
			require.NoError(t, err)
			config.Genesis.Alloc[keyring.GetAddress(1)] = types.Account{Balance: big.NewInt(params.Ether), Code: types.AddressToEIP7702Delegation(common.Address{1})}
		})
		f.fundAccount(t, 2, params.Ether/20)
		preparation := f.prepareSweep(t)
		f.addMessages(t, preparation, 1, 1, 1<<19)
		require.Equal(t, 1, preparation.ChannelLimit)
	})
}
