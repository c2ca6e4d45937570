package wallet

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/gossip"
	"gossipmap/protocol"
)

const (
	testSecret = "secret of the test accounts"
	layerCount = gossip.MaxCutLayerCount
	roundGas   = layerCount * gasPerLayer
	// documentedBalance is what the manual says to send to each account.
	documentedBalance = params.Ether / 20

	successResponse   = `"result":null`
	rateLimitResponse = `"error":{"code":-32005,"message":"limit exceeded"}`
)

// The messages of a layer that a node holds in each role.
var (
	originKinds  = []gossip.CutKind{gossip.CutOriginClass, gossip.CutOriginRelease, gossip.CutVersion}
	delayedKinds = []gossip.CutKind{gossip.CutDelayedClass, gossip.CutDelayedRelease, gossip.CutVersion}
)

// fixture is a node whose genesis funds only the account of another secret.
type fixture struct {
	node   *testnet.Node
	faucet *chain.Chain
	wallet *Wallet
	// followers import the blocks of runWithBlocks.
	followers []*testnet.Node
}

func newUnfundedFixture(t *testing.T, minTip uint64, options ...testnet.Option) *fixture {
	t.Helper()
	faucet, err := chain.Generate([]byte("secret of the faucet"), 1)
	require.NoError(t, err)
	node := startNode(t, faucet.Genesis, options...)
	wallet, err := New(Config{URL: startMemoryServer(t, node), AccountCount: 20, MinTip: minTip}, []byte(testSecret))
	require.NoError(t, err)
	wallet.settlementWait = 0
	return &fixture{node: node, faucet: faucet, wallet: wallet}
}

// newFixture funds one account for each layer.
func newFixture(t *testing.T, options ...testnet.Option) *fixture {
	t.Helper()
	f := newUnfundedFixture(t, 1, options...)
	f.fundWallet(t, f.wallet, layerCount, documentedBalance)
	return f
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

func (f *fixture) fundWallet(t *testing.T, wallet *Wallet, accountCount int, wei int64) {
	t.Helper()
	for _, address := range wallet.addresses[:accountCount] {
		require.NoError(t, f.node.Transfer(f.faucet.Keyring.GetKey(1), address, wei))
	}
	f.produceBlocks(t, 1)
}

func (f *fixture) produceBlocks(t *testing.T, blockCount int) {
	t.Helper()
	for range blockCount {
		require.NoError(t, f.node.ProduceBlock(t.Context(), f.followers...))
	}
}

// runWithBlocks produces a block every second until action returns.
func (f *fixture) runWithBlocks(t *testing.T, action func() error) error {
	t.Helper()
	result := make(chan error)
	go func() { result <- action() }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(time.Second):
			f.produceBlocks(t, 1)
		}
	}
}

func (f *fixture) prepareSweep(t *testing.T) (preparation protocol.Preparation) {
	t.Helper()
	require.NoError(t, f.runWithBlocks(t, func() (err error) {
		preparation, err = f.wallet.PrepareSweep(t.Context())
		return err
	}))
	return preparation
}

func (f *fixture) tryRound(t *testing.T, previous protocol.Preparation) (preparation protocol.Preparation, err error) {
	t.Helper()
	err = f.runWithBlocks(t, func() (err error) {
		preparation, err = f.wallet.PrepareRound(t.Context(), previous, layerCount)
		return err
	})
	return preparation, err
}

// runRound prepares a round, and gives the node the messages of kinds in each layer.
func (f *fixture) runRound(t *testing.T, previous protocol.Preparation, kinds ...gossip.CutKind) protocol.Preparation {
	t.Helper()
	preparation, err := f.tryRound(t, previous)
	require.NoError(t, err)
	require.NoError(t, addTransactions(f.node, f.signRound(t, preparation, kinds...)))
	return preparation
}

// startSweep returns the first round of a new sweep, in which the node is an origin.
func (f *fixture) startSweep(t *testing.T) protocol.Preparation {
	t.Helper()
	return f.runRound(t, f.prepareSweep(t), originKinds...)
}

func (f *fixture) finishSweep(t *testing.T) error {
	t.Helper()
	return f.runWithBlocks(t, func() error { return f.wallet.FinishSweep(t.Context()) })
}

// signRound returns the messages of kinds in each layer.
func (f *fixture) signRound(t *testing.T, preparation protocol.Preparation, kinds ...gossip.CutKind) (transactions types.Transactions) {
	t.Helper()
	signer, err := (&chain.Chain{Genesis: f.faucet.Genesis, Keyring: f.wallet.keyring}).NewSigner(preparation.Parameters)
	require.NoError(t, err)
	for _, kind := range kinds {
		for layer := range uint8(layerCount) {
			transaction, err := signer.SignMessage(gossip.CutMessage{Layer: layer, Kind: kind}.Encode())
			require.NoError(t, err)
			transactions = append(transactions, transaction)
		}
	}
	return transactions
}

// addTransactions lets the pool promote each transaction before it gets the next.
func addTransactions(node *testnet.Node, transactions types.Transactions) (err error) {
	for index := range transactions {
		err = errors.Join(err, node.Pool.Add(transactions[index:index+1], true)[0])
	}
	return err
}

// restartWallet imitates another leader, which has only the saved preparation and keyCounts.
func (f *fixture) restartWallet(t *testing.T, preparation protocol.Preparation, keyCounts map[uint64]int) {
	t.Helper()
	var err error
	f.wallet, err = New(f.wallet.config, []byte(testSecret))
	require.NoError(t, err)
	require.NoError(t, f.wallet.RecordUsage(preparation, keyCounts))
}

// requireSettled asserts that the pool has no pending transaction, and that the accounts have used expectedGas.
func (f *fixture) requireSettled(t *testing.T, expectedGas uint64) {
	t.Helper()
	pendingCount, _ := f.node.Pool.Stats()
	require.Zero(t, pendingCount, "pending transactions")
	require.Equal(t, expectedGas, f.node.SumGas(f.wallet.addresses), "gas")
}
