package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"gossipmap/geth/chain"
)

// maxFilterFailureCount consecutive polls without a result refuse a sweep. A lost filter causes two.
const maxFilterFailureCount = 15

// activityFilter finds the layers and claims of any cluster among a node's new pending transactions. The
// zero value is ready for concurrent use.
type activityFilter struct {
	mutex sync.Mutex
	// id is that of the node's filter, or empty.
	id string
	// polledAt is the start of the latest poll.
	polledAt time.Time
	// failureCount is the number of polls since the latest result.
	failureCount int
}

// accountNonce identifies a claim, or the first transaction of a layer.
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
	layers    []accountNonce
	claims    []claim
}

// pollActivity returns the activity since the previous call. It fails if the node offers no working filter.
func (f *activityFilter) pollActivity(ctx context.Context, node *session, timeout time.Duration) (clusterActivity, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isComplete, previousPollAt := f.id != "", f.polledAt
	f.polledAt = time.Now()
	transactions, err := callNode(ctx, timeout, func(ctx context.Context) (received []*types.Transaction, err error) {
		if f.id == "" {
			return nil, node.Client.Client().CallContext(ctx, &f.id, "eth_newPendingTransactionFilter", true)
		}
		err = node.Client.Client().CallContext(ctx, &received, "eth_getFilterChanges", f.id)
		return received, err
	})
	if err == nil && isComplete {
		f.failureCount = 0
		activity := classifyTransactions(transactions)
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

func classifyTransactions(transactions []*types.Transaction) clusterActivity {
	activity := clusterActivity{isComplete: true}
	for _, transaction := range transactions {
		if transaction == nil || transaction.To() == nil || transaction.ChainId().Sign() <= 0 || !isClaim(transaction) && !chain.IsLayerStart(transaction) {
			continue
		}
		sender, err := types.Sender(types.NewLondonSigner(transaction.ChainId()), transaction)
		switch key := (accountNonce{sender, transaction.Nonce()}); {
		case err != nil:
		case isClaim(transaction):
			activity.claims = append(activity.claims, claim{key, transaction.Hash()})
		default:
			activity.layers = append(activity.layers, key)
		}
	}
	return activity
}
