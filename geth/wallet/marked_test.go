package wallet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/gossip"
	"gossipmap/internal/platform/knownbug"
	"gossipmap/protocol"
)

const (
	markerRank        = 1 << 20
	successResponse   = `"result":null`
	rateLimitResponse = `"error":{"code":-32005,"message":"limit exceeded"}`
)

// startGateway puts a proxy between the wallet and node. getResponse returns the JSON member that answers
// a transfer, or "" to forward it. pollCount is the number of times that a settlement has read the chain ID.
func (f *fixture) startGateway(t *testing.T, node *testnet.Node, getResponse func(transfer *types.Transaction, pollCount int64) string) {
	t.Helper()
	var pollCount atomic.Int64
	f.interceptRequests(t, node, func(_ *http.Request, body []byte) string {
		if bytes.Contains(body, []byte("eth_chainId")) {
			pollCount.Add(1)
		}
		if !bytes.Contains(body, []byte("eth_sendRawTransaction")) {
			return ""
		}
		var call struct{ Params [1]hexutil.Bytes }
		var transfer types.Transaction
		assert.NoError(t, json.Unmarshal(body, &call))
		assert.NoError(t, transfer.UnmarshalBinary(call.Params[0]))
		return getResponse(&transfer, pollCount.Load())
	})
}

// countMinedMarkedTransactions counts the transactions in blocks whose recipient is not an account of the wallet.
func (f *fixture) countMinedMarkedTransactions(t *testing.T) (markedCount int) {
	t.Helper()
	client, err := ethclient.Dial(f.nodeURL)
	require.NoError(t, err)
	defer client.Close()
	headNumber, err := client.BlockNumber(t.Context())
	require.NoError(t, err)
	for number := range headNumber {
		block, err := client.BlockByNumber(t.Context(), new(big.Int).SetUint64(number+1))
		require.NoError(t, err)
		for _, transaction := range block.Transactions() {
			if !slices.Contains(f.wallet.addresses, *transaction.To()) {
				markedCount++
			}
		}
	}
	return markedCount
}

// settleWithPriceBump settles a batch of markers through a default node, blockCount empty blocks after
// its preparation. It returns how many of them a miner with priceBump has mined.
func settleWithPriceBump(t *testing.T, priceBump uint64, blockCount int) int {
	t.Helper()
	f := newFixture(t, 1, func(_ *p2p.Config, config *ethconfig.Config) { config.TxPool.PriceBump = priceBump })
	rpcNode := startNode(t, f.faucet.Genesis)
	f.followers, f.wallet.config.SettlementTip = []*testnet.Node{rpcNode}, defaultMinerTip
	require.NoError(t, f.node.Transfer(f.faucet.Keyring.GetKey(1), f.wallet.addresses[0], params.Ether/20))
	require.NoError(t, f.node.ProduceBlock(t.Context(), rpcNode))
	preparation := f.prepareSweep(t)
	require.NoError(t, f.wallet.RecordUsage(preparation, map[uint64]int{1: keyCount}))
	f.addMessages(t, preparation, 1, 0, markerRank)
	batch, _ := f.node.Pool.ContentFrom(f.wallet.addresses[0])
	require.NoError(t, errors.Join(rpcNode.Pool.Add(batch, true)...))
	for range blockCount {
		require.NoError(t, f.node.ProduceBlock(t.Context(), rpcNode))
	}
	f.startGateway(t, rpcNode, func(transfer *types.Transaction, _ int64) string {
		if rpcNode.Pool.Add(types.Transactions{transfer}, true)[0] != nil {
			return "" // the node repeats its rejection
		}
		f.node.Pool.Add(types.Transactions{transfer}, true)
		return successResponse
	})
	require.NoError(t, f.finishSweep(t))
	return f.countMinedMarkedTransactions(t)
}

func TestNoMarkerIsMinedAtHighPriceBump(t *testing.T) {
	t.Parallel()
	for _, priceBump := range []uint64{200, 1000} {
		for _, blockCount := range []int{0, 60} {
			t.Run(fmt.Sprintf("price bump %d, %d blocks", priceBump, blockCount), func(t *testing.T) {
				runInVirtualTime(t, func(t *testing.T) {
					require.Zero(t, settleWithPriceBump(t, priceBump, blockCount))
				})
			})
		}
	}
}

// The price bump exceeds the highest that calibration supports.
func TestKnownBugMinerWithHighPriceBumpMinesMarkers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		markedCount := settleWithPriceBump(t, 2000, 0)
		knownbug.RequireSymptom(t, "geth-22", markedCount > 0, "blocks contain %d marked transactions, expected 0", markedCount)
	})
}

func TestNoMarkerIsMinedAfterBaseFeeDecrease(t *testing.T) {
	t.Parallel()
	for _, priceBump := range []uint64{50, 100} {
		for _, blockCount := range []int{4, 60} {
			t.Run(fmt.Sprintf("price bump %d, %d blocks", priceBump, blockCount), func(t *testing.T) {
				runInVirtualTime(t, func(t *testing.T) {
					require.Zero(t, settleWithPriceBump(t, priceBump, blockCount))
				})
			})
		}
	}
}

func TestNoMarkerIsMinedAfterGatewayFault(t *testing.T) {
	t.Parallel()
	for name, response := range map[string]string{"lost": successResponse, "rate limited": rateLimitResponse} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t, 1)
				f.fundAccount(t, 1, params.Ether/20)
				f.addMessages(t, f.prepareSweep(t), 1, 0, markerRank)
				f.startGateway(t, f.node, func(transfer *types.Transaction, pollCount int64) string {
					if pollCount == 1 && transfer.Nonce() == 2 {
						return response
					}
					return ""
				})
				require.NoError(t, f.finishSweep(t))
				require.Zero(t, f.countMinedMarkedTransactions(t))
				require.Equal(t, keyCount*chain.GasPerKey, f.node.SumGas(f.wallet.addresses))
			})
		})
	}
}

// A node relays no transfer behind a nonce gap, and a release at the settlement's price lets miners include the markers.
func TestStagedBatchIsReleasedAtMinTipAfterGatewayFault(t *testing.T) {
	t.Parallel()
	for name, response := range map[string]string{"lost": successResponse, "rate limited": rateLimitResponse} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t, 1)
				f.wallet.releaseInterval = 0
				f.fundAccount(t, 1, params.Ether/20)
				preparation := f.prepareSweep(t)
				require.NoError(t, f.wallet.RecordUsage(preparation, map[uint64]int{1: keyCount}))
				f.addMessages(t, preparation, 1, 1, markerRank)
				f.startGateway(t, f.node, func(transfer *types.Transaction, pollCount int64) string {
					isRelease := transfer.GasTipCap().Uint64() == f.wallet.config.MinTip
					if isRelease && pollCount == 1 {
						return response
					}
					assert.True(t, isRelease || f.node.Pool.PoolNonce(f.wallet.addresses[0]) > 0, "the transfer with nonce %d precedes the release", transfer.Nonce())
					return ""
				})
				require.NoError(t, f.finishSweep(t))
				require.Zero(t, f.countMinedMarkedTransactions(t))
			})
		})
	}
}

// The release reaches the node after the settlement has read the account as unreleased.
func TestReleaseThatArrivesDuringSettlementIsReplacedLast(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.wallet.releaseInterval = 0
		f.fundAccount(t, 1, params.Ether/20)
		preparation := f.prepareSweep(t)
		require.NoError(t, f.wallet.RecordUsage(preparation, map[uint64]int{1: keyCount}))
		release := f.prepareRelease(t, preparation)
		f.addMessages(t, preparation, 1, 1, markerRank)
		var hasReplacedVersion atomic.Bool
		f.startGateway(t, f.node, func(transfer *types.Transaction, _ int64) string {
			f.node.Pool.Add(types.Transactions{release}, true)
			if transfer.Nonce() > 0 {
				hasReplacedVersion.Store(true)
			}
			assert.True(t, hasReplacedVersion.Load() || transfer.GasTipCap().Uint64() == f.wallet.config.MinTip, "the release is replaced before the versions")
			return ""
		})
		require.NoError(t, f.finishSweep(t))
		require.Zero(t, f.countMinedMarkedTransactions(t))
	})
}

func (f *fixture) prepareRelease(t *testing.T, preparation protocol.Preparation) *types.Transaction {
	t.Helper()
	signer, err := (&chain.Chain{Genesis: f.faucet.Genesis, Keyring: f.wallet.keyring}).NewSigner(preparation.Parameters)
	require.NoError(t, err)
	release, err := signer.SignMessage(gossip.Message{Channel: 1, Rank: protocol.DelayableRank})
	require.NoError(t, err)
	return release
}

// transferInterval stands for the earlier transfers of a large sweep.
func TestVersionsAreReplacedBeforeFallingBaseFeeAdmitsRelease(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, params.GWei/10)
		f.wallet.transferInterval = time.Hour
		f.fundAccount(t, 1, params.Ether/2)
		preparation := f.prepareSweep(t)
		recordBatches(t, f.wallet, preparation, 1)
		f.addMessages(t, preparation, 1, 0, markerRank)
		batch, _ := f.node.Pool.ContentFrom(f.wallet.addresses[0])
		for f.wallet.CheckSweep(t.Context()) == nil {
			f.produceBlocks(t, 1)
		}
		go func() { _ = f.wallet.FinishSweep(t.Context()) }() // the end of the test cancels it
		require.Eventually(t, func() bool {
			return !slices.ContainsFunc(batch, func(transaction *types.Transaction) bool { return f.node.Pool.Has(transaction.Hash()) })
		}, time.Minute, 50*time.Millisecond)
	})
}

func TestSettlementTimesOutIfAllTransfersAreLost(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.wallet.miningTimeout = 2 * pollInterval
		f.fundAccount(t, 1, params.Ether/20)
		f.addMessages(t, f.prepareSweep(t), 1, 0, markerRank)
		f.startGateway(t, f.node, func(*types.Transaction, int64) string { return successResponse })
		require.ErrorContains(t, f.finishSweep(t), "none of the 4 pending transactions was mined")
	})
}

func TestSettlementEndsWithoutTransactionLookup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.wallet.miningTimeout = 30 * time.Second
		f.fundAccount(t, 1, params.Ether/20)
		f.addMessages(t, f.prepareSweep(t), 1, 0, markerRank)
		f.interceptMethod(t, "eth_getTransactionByHash", func() string { return `"error":{"code":-32601,"message":"method not found"}` })
		require.NoError(t, f.finishSweep(t))
		require.Zero(t, f.countMinedMarkedTransactions(t))
	})
}
