// Package wallet manages the mapper's accounts through the JSON-RPC API of one node. It reads
// their nonces and the base fee before a sweep, and has the sweep's transactions mined after it.
package wallet

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/semaphore"

	"gossipmap/geth/chain"
	"gossipmap/protocol"
)

const (
	// callsPerRequest is below go-ethereum's default limit of 1,000.
	callsPerRequest = 600
	// defaultMinerTip is the lowest tip that go-ethereum puts in a block by default.
	defaultMinerTip = params.GWei / 1000
)

// Config holds the operator's settings.
type Config struct {
	URL          string
	AccountCount int
	// MinTip is the highest txpool.pricelimit of any node, in wei.
	MinTip uint64
	// SettlementTip is the lowest tip that miners accept, in wei, or 0 for the node's suggestion.
	SettlementTip uint64
	// MaxGas limits the gas of one sweep, unless it is 0.
	MaxGas uint64
	// MaxLinkStall lengthens the interval between the batches that a settlement releases.
	MaxLinkStall time.Duration
	// QuietTime is how long the node must receive no batch before a sweep. It should exceed the period of batches.
	QuietTime time.Duration
	// ClaimTime is how long a sweep waits for competing claims after its own. At 0 it sends no claim.
	ClaimTime time.Duration
}

// Wallet implements protocol.Preparer, protocol.UsageRecorder, protocol.SweepGuard and protocol.OutageGuard.
type Wallet struct {
	config     Config
	keyring    *chain.Keyring
	addresses  []common.Address
	sweepCount atomic.Uint64
	usedNonces atomic.Pointer[usedNonces]
	// batchFilter and monitor are replaced at the start of each sweep.
	batchFilter atomic.Pointer[batchFilter]
	monitor     atomic.Pointer[clusterMonitor]
	// settlementSlot admits one settlement at a time.
	settlementSlot *semaphore.Weighted
	// The durations are fields so that tests can shorten them. settlementWait limits the settlement before a sweep.
	spreadTime, miningTimeout, callTimeout, releaseInterval, settlementWait, transferInterval time.Duration
}

// New returns the wallet of the accounts that derive from secret. It opens no connection.
func New(config Config, secret []byte) (*Wallet, error) {
	if config.MinTip == 0 {
		return nil, fmt.Errorf("minimum tip is %d wei, expected at least 1", config.MinTip)
	}
	if err := checkURL(config.URL); err != nil {
		return nil, err
	}
	keyring, err := chain.NewKeyring(secret)
	if err != nil {
		return nil, err
	}
	addresses, err := keyring.ListAddresses(config.AccountCount)
	if err != nil {
		return nil, err
	}
	w := &Wallet{
		config: config, keyring: keyring, addresses: addresses, settlementSlot: semaphore.NewWeighted(1), spreadTime: maxSpreadTime,
		miningTimeout: defaultMiningTimeout, callTimeout: defaultCallTimeout, settlementWait: defaultSettlementWait,
		releaseInterval: defaultReleaseInterval + config.MaxLinkStall, transferInterval: settlementInterval,
	}
	w.usedNonces.Store(&usedNonces{})
	w.batchFilter.Store(new(batchFilter))
	w.monitor.Store(new(clusterMonitor))
	return w, nil
}

// PrepareSweep gives the sweep every account that can pay for a batch and is settled, once no other cluster can start.
func (w *Wallet) PrepareSweep(ctx context.Context) (protocol.Preparation, error) {
	claimCount, err := w.acquireNetwork(ctx)
	if err != nil {
		return protocol.Preparation{}, err
	}
	node, err := w.openSession(ctx)
	if err != nil {
		return protocol.Preparation{}, err
	}
	defer node.Close()
	accounts, unsettled, err := w.selectAccounts(node)
	if err != nil {
		return protocol.Preparation{}, err
	}
	delayableGas, err := w.estimateDelayableGas(ctx, node)
	if err != nil {
		return protocol.Preparation{}, err
	}
	state, err := json.Marshal(unsettled)
	if err != nil {
		return protocol.Preparation{}, err
	}
	w.sweepCount.Add(1)
	w.usedNonces.Store(&unsettled)
	w.monitor.Store(&clusterMonitor{isNewSweep: true, exclusiveAt: time.Now()})
	encoded, err := (&chain.Parameters{Prices: node.prices, Accounts: accounts, FirstAddress: w.addresses[0], DelayableGas: delayableGas}).Encode()
	return protocol.Preparation{
		Parameters: encoded, ChannelLimit: len(accounts), KeyCost: chain.GasPerKey, CostLimit: w.config.MaxGas, CostUnit: "gas",
		InitialCost: claimCount * chain.GasPerKey, DelayableReleaseReserve: delayableGas - chain.GasPerKey, State: state,
	}, err
}

// estimateDelayableGas returns the gas that a delayable release needs under the chain's current rules. It becomes
// the release's gas limit, so no later fork can raise the cost above it.
func (w *Wallet) estimateDelayableGas(ctx context.Context, node *session) (uint64, error) {
	gas, err := callNode(ctx, w.callTimeout, func(ctx context.Context) (uint64, error) {
		return node.EstimateGas(ctx, ethereum.CallMsg{From: w.addresses[0], To: &common.MaxAddress, Data: make([]byte, chain.DelayableDataSize)})
	})
	if err != nil {
		return 0, fmt.Errorf("eth_estimateGas at the node at --rpc-url: %w", err)
	}
	return max(gas, chain.GasPerKey), nil
}

// selectAccounts returns the usable and the unsettled accounts. It fails if node's state allows no sweep.
func (w *Wallet) selectAccounts(node *session) (usable []chain.Account, unsettled usedNonces, err error) {
	if err := w.checkBaseFee(node.prices.BaseFee); err != nil {
		return nil, nil, err
	}
	unsettled, requiredBalance := usedNonces{}, node.prices.GetRequiredBalance()
	for _, account := range node.accounts {
		if account.isUnsettled() {
			unsettled[account.number] = nonceRange{uint64(account.nonce), account.endNonce}
		} else if len(account.code) == 0 && account.balance.ToInt().Cmp(requiredBalance) >= 0 {
			usable = append(usable, chain.Account{Number: account.number, Nonce: uint64(account.nonce)})
		}
	}
	if len(usable) == 0 {
		return nil, nil, fmt.Errorf("none of the %d accounts has %s wei, no delegation and no pending transaction; %d have transactions that were not mined",
			len(w.addresses), requiredBalance, len(unsettled))
	}
	return usable, unsettled, nil
}

// session is a connection to the node, with the state that the node had when it was opened.
type session struct {
	*ethclient.Client
	prices   chain.Prices
	accounts []accountState
}

type accountState struct {
	number              uint32
	balance             hexutil.Big
	nonce, pendingNonce hexutil.Uint64
	// code is that of a delegation (EIP-7702), with which pools accept one transaction and stage none.
	code hexutil.Bytes
	// endNonce follows the last transaction that any pool can hold.
	endNonce uint64
}

func (a *accountState) isUnsettled() bool { return a.endNonce > uint64(a.nonce) }

func (a *accountState) hasPendingTransaction() bool { return a.pendingNonce > a.nonce }

func (w *Wallet) openSession(ctx context.Context) (*session, error) {
	return w.openSessionFor(ctx, w.addresses)
}

// openSessionFor reads only the accounts of addresses, a prefix of w.addresses.
func (w *Wallet) openSessionFor(ctx context.Context, addresses []common.Address) (*session, error) {
	client, err := callNode(ctx, w.callTimeout, func(ctx context.Context) (*ethclient.Client, error) { return ethclient.DialContext(ctx, w.config.URL) })
	if err == nil {
		node := &session{Client: client}
		if err = w.readState(ctx, node, addresses); err == nil {
			return node, nil
		}
		client.Close()
	}
	return nil, fmt.Errorf("read the accounts from the node at --rpc-url: %w", err)
}

func (w *Wallet) readState(ctx context.Context, node *session, addresses []common.Address) error {
	head, err := callNode(ctx, w.callTimeout, func(ctx context.Context) (*types.Header, error) { return node.HeaderByNumber(ctx, nil) })
	if err != nil {
		return err
	}
	if head.BaseFee == nil {
		return fmt.Errorf("block %s has no base fee, expected the London fork", head.Number)
	}
	node.prices = chain.Prices{MinTip: new(big.Int).SetUint64(w.config.MinTip), BaseFee: head.BaseFee}
	node.accounts = make([]accountState, len(addresses))
	var calls []rpc.BatchElem
	for index, address := range addresses {
		account := &node.accounts[index]
		account.number = uint32(index + 1)
		calls = append(calls,
			rpc.BatchElem{Method: "eth_getBalance", Args: []any{address, "latest"}, Result: &account.balance},
			rpc.BatchElem{Method: "eth_getCode", Args: []any{address, "latest"}, Result: &account.code},
			rpc.BatchElem{Method: "eth_getTransactionCount", Args: []any{address, "latest"}, Result: &account.nonce},
			rpc.BatchElem{Method: "eth_getTransactionCount", Args: []any{address, "pending"}, Result: &account.pendingNonce})
	}
	for request := range slices.Chunk(calls, callsPerRequest) {
		sendRequest := func(ctx context.Context) (any, error) {
			return nil, node.Client.Client().BatchCallContext(ctx, request)
		}
		if _, err := callNode(ctx, w.callTimeout, sendRequest); err != nil {
			return err
		}
	}
	for _, call := range calls {
		if call.Error != nil {
			return fmt.Errorf("%s%v: %w", call.Method, call.Args, callError{call.Error})
		}
	}
	for index, account := range node.accounts {
		node.accounts[index].endNonce = max(uint64(account.pendingNonce), w.usedNonces.Load().getEndNonce(account.number, uint64(account.nonce)))
	}
	return nil
}
