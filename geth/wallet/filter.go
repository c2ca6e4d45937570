package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"gossipmap/geth/chain"
)

// maxFilterFailureCount consecutive polls without a result refuse a sweep. A lost filter causes two.
const maxFilterFailureCount = 15

// batchFilter finds the batches and claims of any cluster among a node's new pending transactions. The
// zero value is ready for concurrent use.
type batchFilter struct {
	mutex sync.Mutex
	// id is that of the node's filter, or empty.
	id string
	// polledAt is the start of the latest poll.
	polledAt time.Time
	// failureCount is the number of polls since the latest result.
	failureCount int
	// releases holds the latest possible release of each sender whose next nonce has not arrived.
	releases map[common.Address]*types.Transaction
}

// accountNonce identifies a claim, or the release of a batch.
type accountNonce struct {
	sender common.Address
	nonce  uint64
}

// clusterActivity is what a node has received between two polls.
type clusterActivity struct {
	// isComplete is false if the node's filter did not cover the whole interval.
	isComplete bool
	// startedAt is the start of the interval.
	startedAt time.Time
	batches   []accountNonce
	claims    []claim
}

// pollActivity returns the activity since the previous call. It fails if the node offers no working filter.
func (f *batchFilter) pollActivity(ctx context.Context, node *session, timeout time.Duration) (clusterActivity, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isComplete, previousPollAt := f.id != "", f.polledAt
	f.polledAt = time.Now()
	transactions, err := callNode(ctx, timeout, func(ctx context.Context) (received []*types.Transaction, err error) {
		if f.id == "" {
			f.releases = map[common.Address]*types.Transaction{}
			return nil, node.Client.Client().CallContext(ctx, &f.id, "eth_newPendingTransactionFilter", true)
		}
		err = node.Client.Client().CallContext(ctx, &received, "eth_getFilterChanges", f.id)
		return received, err
	})
	if err == nil && isComplete {
		f.failureCount = 0
		activity := f.classifyTransactions(transactions, node.prices.BaseFee)
		activity.startedAt = previousPollAt
		return activity, nil
	}
	if f.failureCount++; err != nil {
		f.id = ""
	}
	if isMissingMethod(err) || f.id == "" && f.failureCount >= maxFilterFailureCount {
		return clusterActivity{}, fmt.Errorf("the node at --rpc-url has no working eth_newPendingTransactionFilter and eth_getFilterChanges, "+
			"without which another cluster's sweep cannot be detected and the budget cannot be kept: %w", cmp.Or(err, errors.New("empty filter ID")))
	}
	return clusterActivity{}, nil
}

func (f *batchFilter) classifyTransactions(transactions []*types.Transaction, baseFee *big.Int) clusterActivity {
	activity := clusterActivity{isComplete: true}
	for _, transaction := range transactions {
		if transaction == nil || transaction.Type() != types.DynamicFeeTxType || transaction.Value().Sign() != 0 || transaction.To() == nil || transaction.ChainId().Sign() <= 0 {
			continue
		}
		sender, err := types.Sender(types.NewLondonSigner(transaction.ChainId()), transaction)
		switch release := f.releases[sender]; {
		case err != nil || sender == *transaction.To(): // a settlement
		case isClaim(transaction):
			activity.claims = append(activity.claims, claim{accountNonce{sender, transaction.Nonce()}, transaction.Hash()})
		case release != nil && chain.MayBeVersion(transaction, release):
			activity.batches = append(activity.batches, accountNonce{sender, release.Nonce()})
			delete(f.releases, sender)
		case mayBeRelease(transaction, baseFee):
			f.releases[sender] = transaction
		}
	}
	return activity
}

// mayBeRelease reports whether both caps of transaction are equal, and too low for a block.
func mayBeRelease(transaction *types.Transaction, baseFee *big.Int) bool {
	price := transaction.GasFeeCap()
	return transaction.GasTipCapIntCmp(price) == 0 && (price.Cmp(baseFee) < 0 || price.Cmp(big.NewInt(defaultMinerTip)) < 0)
}
