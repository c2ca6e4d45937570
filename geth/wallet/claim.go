package wallet

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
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

// claim is a transfer of no value at the minimum tip. Its account serves the first layer of each round, and so is settled before the first.
type claim struct {
	accountNonce
	hash common.Hash
}

func isClaim(transaction *types.Transaction) bool {
	return bytes.HasPrefix(transaction.To().Bytes(), []byte(claimPrefix))
}

func (a clusterActivity) isQuiet() bool {
	return a.isComplete && len(a.layers)+len(a.claims) == 0
}

// acquireNetwork returns once no other cluster sweeps or can start, with the account number of each claim that it has sent.
func (w *Wallet) acquireNetwork(ctx context.Context) (claimAccounts []uint32, err error) {
	node, err := w.openSession(ctx, nil)
	if err != nil {
		return nil, err
	}
	filter, deadline := new(activityFilter), time.Now().Add(otherSweepTimeout)
	w.activityFilter.Store(filter)
	activity, err := filter.pollActivity(ctx, node, w.callTimeout)
	for node.Close(); err == nil && !activity.isQuiet(); {
		if err = w.waitForOtherSweeps(ctx, w.pollActivity, activity, deadline); err == nil {
			activity, err = w.settleEarlierSweeps(ctx)
		}
		if err != nil || !activity.isQuiet() || w.config.ClaimTime == 0 {
			continue
		}
		err = w.checkCost("the sweep's claim", uint64(len(claimAccounts)+1)*chain.GasPerKey)
		if err == nil {
			var number uint32
			number, activity, err = w.runClaim(ctx)
			claimAccounts = append(claimAccounts, number)
		}
	}
	return claimAccounts, err
}

// settleEarlierSweeps tries to settle all accounts, because their transactions count against the budget. It stops
// at the first activity, which it returns: the layers of a cluster with the same secret must stay pending.
func (w *Wallet) settleEarlierSweeps(ctx context.Context) (clusterActivity, error) {
	settlementCtx, cancel := context.WithTimeout(ctx, w.settlementWait)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer cancel()
		_ = w.runSettlement(settlementCtx, w.sweepCount.Load(), w.listAccountNumbers(), func(*session) error { return nil }) // the sweep omits the accounts that stay unsettled
	}()
	defer func() { cancel(); <-ended }()
	for {
		hasEnded := waitFor(settlementCtx, pollInterval) != nil
		if activity, err := w.pollActivity(ctx); hasEnded || !activity.isQuiet() {
			return activity, errors.Join(err, ctx.Err())
		}
	}
}

// runClaim sends a claim from the account with the returned number, and returns the activity that defeats it. That is
// quiet if the claim has won. The account is random, because nodes do not relay a second claim of the same account.
func (w *Wallet) runClaim(ctx context.Context) (number uint32, activity clusterActivity, err error) {
	w.sweepCount.Add(1) // a running settlement would replace the claim
	node, err := w.openSession(ctx, w.listAccountNumbers())
	if err != nil {
		return 0, activity, err
	}
	defer node.Close()
	accounts, err := w.drawAccounts(node, nil)
	if err != nil {
		return 0, activity, err
	}
	transaction, err := w.signClaim(ctx, node, accounts[0])
	if err == nil {
		activity, err = w.pollActivity(ctx)
	}
	if activity.isQuiet() {
		used := maps.Clone(*w.usedNonces.Load())
		used[accounts[0].Number] = nonceRange{accounts[0].Nonce, accounts[0].Nonce + 1}
		w.usedNonces.Store(&used)
		activity, err = w.sendClaim(ctx, node, transaction)
	}
	return accounts[0].Number, activity, err
}

func (w *Wallet) signClaim(ctx context.Context, node *session, account chain.Account) (*types.Transaction, error) {
	chainID, err := callNode(ctx, w.callTimeout, node.ChainID)
	if err != nil {
		return nil, fmt.Errorf("read the chain ID: %w", err)
	}
	var recipient common.Address
	rand.Read(recipient[copy(recipient[:], claimPrefix):])
	return types.SignNewTx(w.keyring.GetKey(account.Number), types.NewLondonSigner(chainID), &types.DynamicFeeTx{
		ChainID: chainID, Nonce: account.Nonce, GasTipCap: w.getMinTip(), GasFeeCap: w.getMinTip(), Gas: chain.GasPerKey, To: &recipient,
	})
}

func (w *Wallet) sendClaim(ctx context.Context, node *session, transaction *types.Transaction) (clusterActivity, error) {
	_, err := callNode(ctx, w.callTimeout, func(ctx context.Context) (any, error) { return nil, node.SendTransaction(ctx, transaction) })
	if hasRejectionText(err, replacementText) { // a cluster with the same secret has chosen the same account
		return clusterActivity{}, nil
	} else if ignoreDuplicate(err) != nil {
		return clusterActivity{}, fmt.Errorf("send the sweep's claim at a --min-tip of %d wei to the node at --rpc-url: %w", w.config.MinTip, err)
	}
	return w.waitForCompetingClaims(ctx, transaction.Hash())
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
