package wallet

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
)

const (
	// transferInterval spaces the transactions of a settlement, which every node relays.
	transferInterval = 125 * time.Millisecond
	pollInterval     = 2 * time.Second
	// defaultMiningTimeout is 10 blocks of 12 s.
	defaultMiningTimeout = 2 * time.Minute
	// defaultSettlementWait covers 20 nonces of each of 700 accounts.
	defaultSettlementWait = 30 * time.Minute
)

// errUnknownNonce ends a settlement that has found a pending transaction that can belong to another cluster's running sweep.
var errUnknownNonce = errors.New("an account has a pending nonce that the sweep has not recorded")

// settlement is one call of Wallet.runSettlement.
type settlement struct {
	*Wallet
	// isSent holds the transfers that the node has taken in the current attempt, which started at attemptedAt.
	isSent      map[transferKey]bool
	attemptedAt time.Time
	// wasAccepted holds the transfers that the node has accepted in any attempt.
	wasAccepted map[transferKey]bool
	// pendingCount is the number of unmined transactions, which last changed at progressAt.
	pendingCount uint64
	progressAt   time.Time
	tipCap       *big.Int
}

// transferKey identifies a transfer and its repetitions.
type transferKey struct {
	accountNumber uint32
	nonce         uint64
}

// FinishSweep has the transactions of all accounts mined, which empties the pools and
// frees the accounts. It fails if none is mined for the mining timeout. It stops when the next
// sweep starts, whose layers must stay pending. It waits for the sweep of another cluster that uses the same accounts.
func (w *Wallet) FinishSweep(ctx context.Context) error {
	sweepCount, knownEndNonces := w.sweepCount.Load(), map[uint32]uint64{}
	checkSession := func(node *session) error { return w.recordUnknownNonces(node.accounts, knownEndNonces) }
	for isExclusive := w.monitor.Load().wasExclusiveWithin(w.config.QuietTime + w.config.ClaimTime); ; isExclusive = false {
		if !isExclusive {
			if err := w.waitBeforeSettlement(ctx, sweepCount); err != nil {
				return err
			}
		}
		if err := w.runSettlement(ctx, sweepCount, w.listAccountNumbers(), checkSession); !errors.Is(err, errUnknownNonce) {
			return err
		}
	}
}

// recordUnknownNonces returns errUnknownNonce if an account has a pending nonce beyond both its recorded usage and its entry in
// knownEndNonces. It raises that entry, because the nonce belongs to no running sweep after the next waitBeforeSettlement.
func (w *Wallet) recordUnknownNonces(accounts []accountState, knownEndNonces map[uint32]uint64) (err error) {
	used := *w.usedNonces.Load()
	for _, account := range accounts {
		if account.isUnsettled() && account.endNonce > max(used[account.number].End, knownEndNonces[account.number]) {
			knownEndNonces[account.number], err = account.endNonce, errUnknownNonce
		}
	}
	return err
}

// waitBeforeSettlement returns once no other cluster sweeps. A settlement would replace the layers of that cluster
// if it has the same secret. It fails once this wallet starts a sweep.
func (w *Wallet) waitBeforeSettlement(ctx context.Context, sweepCount uint64) error {
	filter := new(activityFilter)
	poll := func(ctx context.Context) (clusterActivity, error) {
		activity, err := w.pollFilter(ctx, filter)
		if w.sweepCount.Load() != sweepCount {
			err = errors.New("the settlement is left to the next sweep, which has started")
		}
		return activity, err
	}
	return w.waitForOtherSweeps(ctx, poll, clusterActivity{claims: make([]claim, 1)}, time.Time{}) // a claim can precede filter
}

// runSettlement settles the accounts with the given numbers, after an earlier settlement has ended. It ends once w.sweepCount
// differs from sweepCount, or with the error of checkSession, which precedes the transfers of each poll.
func (w *Wallet) runSettlement(ctx context.Context, sweepCount uint64, numbers []uint32, checkSession func(*session) error) error {
	if err := w.settlementSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.settlementSlot.Release(1)
	s := settlement{Wallet: w, isSent: map[transferKey]bool{}, wasAccepted: map[transferKey]bool{}, progressAt: time.Now()}
	for {
		node, err := w.openSession(ctx, numbers)
		isSuperseded := w.sweepCount.Load() != sweepCount
		if err == nil {
			if !isSuperseded {
				if err := checkSession(node); err != nil {
					node.Close()
					return err
				}
				err = s.settleAccounts(ctx, node)
			}
			node.Close()
		}
		switch {
		case isSuperseded || err == nil && s.pendingCount == 0:
			return nil
		case time.Since(s.progressAt) > w.miningTimeout:
			return errors.Join(s.describeTimeout(), err)
		}
		if err := waitFor(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func (s *settlement) describeTimeout() error {
	if s.pendingCount == 0 {
		return nil
	}
	return fmt.Errorf("none of the %d pending transactions was mined in %s at a tip of %s wei: check that blocks are produced, or raise --settlement-tip",
		s.pendingCount, s.miningTimeout, s.tipCap)
}

// settleAccounts sends the transfers that are missing. After a third of the mining timeout without
// progress it repeats all, because the node can have lost one.
func (s *settlement) settleAccounts(ctx context.Context, node *session) error {
	template, err := s.buildTransfer(ctx, node)
	if err != nil {
		return err
	}
	if min(time.Since(s.progressAt), time.Since(s.attemptedAt)) > s.miningTimeout/3 {
		clear(s.isSent)
		s.attemptedAt = time.Now()
	}
	var pendingCount uint64
	var failure error
	for _, account := range node.accounts {
		pendingCount += max(account.endNonce, uint64(account.nonce)) - uint64(account.nonce)
		err := s.settleAccount(ctx, node, &account, *template)
		if err == nil {
			continue
		}
		failure = fmt.Errorf("settle account %d: %w", account.number, err)
		if !isRejection(err) {
			return failure
		}
	}
	if s.tipCap = template.GasTipCap; pendingCount != s.pendingCount {
		s.pendingCount, s.progressAt = pendingCount, time.Now()
	}
	return failure
}

// settleAccount replaces the highest nonce first. A pool thus has no version left when a transfer closes
// the gap before it, or removes the class that blocks a release.
func (s *settlement) settleAccount(ctx context.Context, node *session, account *accountState, transfer types.DynamicFeeTx) error {
	for endNonce := account.endNonce; endNonce > uint64(account.nonce); endNonce-- {
		key := transferKey{account.number, endNonce - 1}
		if s.isSent[key] {
			continue
		}
		transfer.Nonce = key.nonce
		err := s.sendTransfer(ctx, node, account, transfer, s.wasAccepted[key])
		if err != nil && !hasRejectionText(err, duplicateText, replacementText) { // those show the transfer of an earlier attempt
			return err
		}
		s.isSent[key] = true
		if err == nil && !s.wasAccepted[key] { // a repetition is no progress
			s.wasAccepted[key], s.progressAt = true, time.Now()
		}
		err = waitFor(ctx, transferInterval)
		if err != nil {
			return err
		}
	}
	return nil
}

// sendTransfer tries the next offer while the node rejects the price. If it rejects all, the result is that of the first.
// go-ethereum returns no error for a price that its full pool rejects. So if isRepetition, an offer that the node does
// not show counts as rejected. The first attempt can have been lost instead, which is no reason for a higher price.
func (w *Wallet) sendTransfer(ctx context.Context, node *session, account *accountState, transfer types.DynamicFeeTx, isRepetition bool) error {
	var results []error
	transfer.To = new(w.keyring.GetAddress(account.number))
	for _, offer := range listOffers(transfer, account.getMaxFeeCap()) {
		signed := types.MustSignNewTx(w.keyring.GetKey(account.number), types.NewLondonSigner(transfer.ChainID), &offer)
		_, err := callNode(ctx, w.callTimeout, func(ctx context.Context) (any, error) { return nil, node.SendTransaction(ctx, signed) })
		isRejected := isPriceRejection(err)
		if err == nil && isRepetition {
			isHeld, lookupErr := w.holdsTransaction(ctx, node, signed)
			isRejected = !isHeld && lookupErr == nil
		}
		if !isRejected {
			return err
		}
		results = append(results, err)
	}
	return results[0]
}

func (w *Wallet) holdsTransaction(ctx context.Context, node *session, transaction *types.Transaction) (bool, error) {
	held, err := callNode(ctx, w.callTimeout, func(ctx context.Context) (held *struct{}, err error) {
		err = node.Client.Client().CallContext(ctx, &held, "eth_getTransactionByHash", transaction.Hash())
		return held, err
	})
	return held != nil, err
}

func waitFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
