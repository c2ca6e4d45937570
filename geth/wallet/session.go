package wallet

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"gossipmap/gossip"
)

// callsPerRequest is below go-ethereum's default limit of 1,000.
const callsPerRequest = 600

// session is a connection to the node, with the state that the node had when it was opened.
type session struct {
	*ethclient.Client
	baseFee  *big.Int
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

// listAccountNumbers returns the numbers of all accounts.
func (w *Wallet) listAccountNumbers() []uint32 {
	numbers := make([]uint32, len(w.addresses))
	for index := range numbers {
		numbers[index] = uint32(index + 1)
	}
	return numbers
}

// openSession reads the accounts with the given numbers.
func (w *Wallet) openSession(ctx context.Context, numbers []uint32) (*session, error) {
	client, err := callNode(ctx, w.callTimeout, func(ctx context.Context) (*ethclient.Client, error) { return ethclient.DialContext(ctx, w.config.URL) })
	if err == nil {
		node := &session{Client: client}
		if err = w.readState(ctx, node, numbers); err == nil {
			return node, nil
		}
		client.Close()
	}
	return nil, fmt.Errorf("read the accounts from the node at --rpc-url: %w", err)
}

func (w *Wallet) readState(ctx context.Context, node *session, numbers []uint32) error {
	head, err := callNode(ctx, w.callTimeout, func(ctx context.Context) (*types.Header, error) { return node.HeaderByNumber(ctx, nil) })
	if err != nil {
		return err
	}
	if head.BaseFee == nil {
		return fmt.Errorf("block %s has no base fee, expected the London fork", head.Number)
	}
	node.baseFee, node.accounts = head.BaseFee, make([]accountState, len(numbers))
	var calls []rpc.BatchElem
	for index, number := range numbers {
		account, address := &node.accounts[index], w.keyring.GetAddress(number)
		account.number = number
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
		endNonce := w.usedNonces.Load().getEndNonce(account.number, uint64(account.nonce))
		if uint64(account.pendingNonce) > max(endNonce, uint64(account.nonce)) { // a node can show only the class of an unrecorded layer
			endNonce = uint64(max(account.pendingNonce, account.nonce+gossip.CutSequenceCount))
		}
		node.accounts[index].endNonce = endNonce
	}
	return nil
}
