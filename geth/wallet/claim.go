package wallet

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"gossipmap/geth/chain"
)

// Clusters exclude each other through the nodes' pools. Each sends a claim only while it has seen no other, and then
// waits for Config.ClaimTime. Clusters whose claims cross thus see both, and only the one with the lower hash starts.

// claimPrefix begins the recipient of a claim. The other bytes are random.
const claimPrefix = "gossipmap"

// claim is a transfer of no value at the minimum tip. It is settled like a release without versions.
type claim struct {
	accountNonce
	hash common.Hash
}

func isClaim(transaction *types.Transaction) bool {
	return bytes.HasPrefix(transaction.To().Bytes(), []byte(claimPrefix))
}

func (a clusterActivity) isQuiet() bool {
	return a.isComplete && len(a.batches)+len(a.claims) == 0
}

// acquireNetwork returns once no other cluster sweeps or can start, with the number of claims that it has sent.
func (w *Wallet) acquireNetwork(ctx context.Context) (claimCount uint64, err error) {
	node, err := w.openSessionFor(ctx, nil)
	if err != nil {
		return 0, err
	}
	filter, deadline := new(batchFilter), time.Now().Add(otherSweepTimeout)
	w.batchFilter.Store(filter)
	activity, err := filter.pollActivity(ctx, node, w.callTimeout)
	for node.Close(); err == nil && !activity.isQuiet(); {
		if err = w.waitForOtherSweeps(ctx, w.pollActivity, activity, deadline); err == nil {
			activity, err = w.settleEarlierSweeps(ctx)
		}
		if err != nil || !activity.isQuiet() || w.config.ClaimTime == 0 {
			continue
		}
		if claimCount++; w.config.MaxGas > 0 && claimCount*chain.GasPerKey > w.config.MaxGas {
			return 0, fmt.Errorf("the sweep's claim would raise the cost to %d gas, above the limit of %d", claimCount*chain.GasPerKey, w.config.MaxGas)
		}
		activity, err = w.runClaim(ctx)
	}
	return claimCount, err
}

// settleEarlierSweeps tries to settle all accounts, because a sweep that runs out of them has wasted its gas. It stops
// at the first activity, which it returns: the batches of a cluster with the same secret must stay pending.
func (w *Wallet) settleEarlierSweeps(ctx context.Context) (clusterActivity, error) {
	settlementCtx, cancel := context.WithTimeout(ctx, w.settlementWait)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer cancel()
		_ = w.runSettlement(settlementCtx, w.sweepCount.Load(), 0, func([]accountState) error { return nil }) // the sweep omits the accounts that stay unsettled
	}()
	defer func() { cancel(); <-ended }()
	for {
		hasEnded := waitFor(settlementCtx, pollInterval) != nil
		if activity, err := w.pollActivity(ctx); hasEnded || !activity.isQuiet() {
			return activity, errors.Join(err, ctx.Err())
		}
	}
}

// runClaim sends a claim, and returns the activity that defeats it. The result is quiet if the claim has won.
func (w *Wallet) runClaim(ctx context.Context) (activity clusterActivity, err error) {
	w.sweepCount.Add(1) // a running settlement would replace the claim
	node, err := w.openSession(ctx)
	if err != nil {
		return activity, err
	}
	defer node.Close()
	transaction, err := w.signClaim(ctx, node)
	if err == nil {
		activity, err = w.pollActivity(ctx)
	}
	if !activity.isQuiet() {
		return activity, err
	}
	_, err = callNode(ctx, w.callTimeout, func(ctx context.Context) (any, error) { return nil, node.SendTransaction(ctx, transaction) })
	if hasRejectionText(err, replacementText) { // a cluster with the same secret has chosen the same account
		return clusterActivity{}, nil
	} else if ignoreDuplicate(err) != nil {
		return activity, fmt.Errorf("send the sweep's claim at a --min-tip of %d wei to the node at --rpc-url: %w", w.config.MinTip, err)
	}
	return w.waitForCompetingClaims(ctx, transaction.Hash())
}

// signClaim draws the account, because nodes do not relay a second claim of the same account. Batches use the first accounts first.
func (w *Wallet) signClaim(ctx context.Context, node *session) (*types.Transaction, error) {
	accounts, _, err := w.selectAccounts(node)
	if err != nil {
		return nil, err
	}
	if len(accounts) == 1 {
		return nil, fmt.Errorf("only 1 of the %d accounts is funded and settled, but a sweep needs one for its claim and one for each batch", len(w.addresses))
	}
	chainID, err := callNode(ctx, w.callTimeout, node.ChainID)
	if err != nil {
		return nil, fmt.Errorf("read the chain ID: %w", err)
	}
	var recipient common.Address
	rand.Read(recipient[copy(recipient[:], claimPrefix):])
	account := accounts[len(accounts)-1-mathrand.IntN(len(accounts)/2)]
	return types.SignNewTx(w.keyring.GetKey(account.Number), types.NewLondonSigner(chainID), &types.DynamicFeeTx{
		ChainID: chainID, Nonce: account.Nonce, GasTipCap: node.prices.MinTip, GasFeeCap: node.prices.MinTip, Gas: chain.GasPerKey, To: &recipient,
	})
}

// waitForCompetingClaims omits from its result the claims that ownHash defeats. It fails unless the filter shows ownHash.
func (w *Wallet) waitForCompetingClaims(ctx context.Context, ownHash common.Hash) (activity clusterActivity, err error) {
	isShown, endAt := false, time.Now().Add(w.config.ClaimTime)
	for isLastPoll := false; !isLastPoll; {
		if err := waitFor(ctx, pollInterval); err != nil {
			return activity, err
		}
		isLastPoll = !time.Now().Before(endAt)
		activity, err = w.pollActivity(ctx)
		isShown = isShown || slices.ContainsFunc(activity.claims, func(c claim) bool { return c.hash == ownHash })
		activity.claims = slices.DeleteFunc(activity.claims, func(c claim) bool { return c.hash.Cmp(ownHash) >= 0 })
		if !activity.isQuiet() {
			return activity, err
		}
	}
	if !isShown {
		return activity, fmt.Errorf("the filter of the node at --rpc-url has not shown the sweep's claim at a --min-tip of %d wei, "+
			"so another cluster's sweep cannot be detected and the budget cannot be kept", w.config.MinTip)
	}
	return activity, nil
}
