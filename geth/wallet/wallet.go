// Package wallet manages the mapper's accounts through the JSON-RPC API of one node. It reads
// their nonces and the base fee before a sweep, and has the sweep's transactions mined after it.
package wallet

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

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
}

// Wallet implements protocol.Preparer.
type Wallet struct {
	config     Config
	keyring    *chain.Keyring
	addresses  []common.Address
	sweepCount atomic.Uint64
	// spreadTime and miningTimeout are fields so that tests can shorten them.
	spreadTime, miningTimeout time.Duration
}

// New returns the wallet of the accounts that derive from secret. It opens no connection.
func New(config Config, secret []byte) (*Wallet, error) {
	if config.MinTip == 0 {
		return nil, fmt.Errorf("minimum tip is %d wei, expected at least 1", config.MinTip)
	}
	keyring, err := chain.NewKeyring(secret)
	if err != nil {
		return nil, err
	}
	addresses, err := keyring.ListAddresses(config.AccountCount)
	if err != nil {
		return nil, err
	}
	return &Wallet{config: config, keyring: keyring, addresses: addresses, spreadTime: maxSpreadTime, miningTimeout: defaultMiningTimeout}, nil
}

// PrepareSweep gives the sweep every account that can pay for a batch and has no pending transaction.
func (w *Wallet) PrepareSweep(ctx context.Context) (protocol.Preparation, error) {
	node, err := w.openSession(ctx)
	if err != nil {
		return protocol.Preparation{}, err
	}
	defer node.Close()
	if w.config.MinTip >= defaultMinerTip && node.prices.MinTip.Cmp(node.prices.BaseFee) >= 0 {
		return protocol.Preparation{}, fmt.Errorf("the minimum tip of %d wei covers the base fee of %s wei, so probes would be mined before their check",
			w.config.MinTip, node.prices.BaseFee)
	}
	parameters, requiredBalance := chain.Parameters{Prices: node.prices, FirstAddress: w.addresses[0]}, node.prices.GetRequiredBalance()
	unsettledCount := 0
	for _, account := range node.accounts {
		if account.hasPendingTransaction() {
			unsettledCount++
		} else if account.balance.ToInt().Cmp(requiredBalance) >= 0 {
			parameters.Accounts = append(parameters.Accounts, chain.Account{Number: account.number, Nonce: uint64(account.nonce)})
		}
	}
	if len(parameters.Accounts) == 0 {
		return protocol.Preparation{}, fmt.Errorf("none of the %d accounts has %s wei and no pending transaction; %d have transactions that were not mined",
			len(w.addresses), requiredBalance, unsettledCount)
	}
	w.sweepCount.Add(1)
	encoded, err := parameters.Encode()
	return protocol.Preparation{
		Parameters: encoded, ChannelLimit: len(parameters.Accounts), KeyCost: chain.GasPerKey, CostLimit: w.config.MaxGas, CostUnit: "gas",
	}, err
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
}

func (a *accountState) hasPendingTransaction() bool { return a.pendingNonce > a.nonce }

func (w *Wallet) openSession(ctx context.Context) (*session, error) {
	client, err := ethclient.DialContext(ctx, w.config.URL)
	if err == nil {
		node := &session{Client: client}
		if err = w.readState(ctx, node); err == nil {
			return node, nil
		}
		client.Close()
	}
	return nil, fmt.Errorf("read the accounts from the node at --rpc-url: %w", removeURL(err))
}

func (w *Wallet) readState(ctx context.Context, node *session) error {
	head, err := node.HeaderByNumber(ctx, nil)
	if err != nil {
		return err
	}
	if head.BaseFee == nil {
		return fmt.Errorf("block %s has no base fee, expected the London fork", head.Number)
	}
	node.prices = chain.Prices{MinTip: new(big.Int).SetUint64(w.config.MinTip), BaseFee: head.BaseFee}
	node.accounts = make([]accountState, len(w.addresses))
	var calls []rpc.BatchElem
	for index, address := range w.addresses {
		account := &node.accounts[index]
		account.number = uint32(index + 1)
		calls = append(calls,
			rpc.BatchElem{Method: "eth_getBalance", Args: []any{address, "latest"}, Result: &account.balance},
			rpc.BatchElem{Method: "eth_getTransactionCount", Args: []any{address, "latest"}, Result: &account.nonce},
			rpc.BatchElem{Method: "eth_getTransactionCount", Args: []any{address, "pending"}, Result: &account.pendingNonce})
	}
	for request := range slices.Chunk(calls, callsPerRequest) {
		if err := node.Client.Client().BatchCallContext(ctx, request); err != nil {
			return err
		}
	}
	for _, call := range calls {
		if call.Error != nil {
			return fmt.Errorf("%s%v: %w", call.Method, call.Args, call.Error)
		}
	}
	return nil
}

// removeURL keeps the URL, which may contain a token, out of the public reason of a refusal.
func removeURL(err error) error {
	if wrapper, ok := errors.AsType[*url.Error](err); ok {
		return wrapper.Err
	}
	return err
}
