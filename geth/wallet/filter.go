package wallet

import (
	"context"
	"math/big"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"gossipmap/geth/chain"
)

// batchFilter finds the batches of any cluster among a node's new pending transactions. The
// zero value is ready for concurrent use.
type batchFilter struct {
	mutex sync.Mutex
	// id is that of the node's filter, or empty.
	id string
	// releases holds the latest possible release of each sender whose next nonce has not arrived.
	releases map[common.Address]*types.Transaction
}

// listSenders returns the accounts that have released a batch since the previous call. It
// returns none if the node offers no filters, or has lost this one.
func (f *batchFilter) listSenders(ctx context.Context, node *session, timeout time.Duration) (senders []common.Address) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	transactions, err := callNode(ctx, timeout, func(ctx context.Context) (received []*types.Transaction, err error) {
		if f.id == "" {
			f.releases = map[common.Address]*types.Transaction{}
			return nil, node.Client.Client().CallContext(ctx, &f.id, "eth_newPendingTransactionFilter", true)
		}
		err = node.Client.Client().CallContext(ctx, &received, "eth_getFilterChanges", f.id)
		return received, err
	})
	if err != nil {
		f.id = ""
		return nil
	}
	for _, transaction := range transactions {
		if transaction == nil || transaction.Type() != types.DynamicFeeTxType || transaction.Value().Sign() != 0 || transaction.To() == nil || transaction.ChainId().Sign() <= 0 {
			continue
		}
		sender, err := types.Sender(types.NewLondonSigner(transaction.ChainId()), transaction)
		switch release := f.releases[sender]; {
		case err != nil || sender == *transaction.To(): // a settlement
		case release != nil && transaction.Nonce() == release.Nonce()+1 && chain.MayBeVersion(transaction, release.GasTipCap()):
			senders = append(senders, sender)
			delete(f.releases, sender)
		case mayBeRelease(transaction, node.prices.BaseFee):
			f.releases[sender] = transaction
		}
	}
	return senders
}

// mayBeRelease reports whether both caps of transaction are equal, and too low for a block.
func mayBeRelease(transaction *types.Transaction, baseFee *big.Int) bool {
	price := transaction.GasFeeCap()
	return transaction.GasTipCapIntCmp(price) == 0 && (price.Cmp(baseFee) < 0 || price.Cmp(big.NewInt(defaultMinerTip)) < 0)
}
