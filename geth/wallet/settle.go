package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"gossipmap/geth/chain"
)

const (
	// settlementInterval spaces the transactions of a settlement, which every node relays.
	settlementInterval = 125 * time.Millisecond
	// maxSpreadTime is the time in which a sweep's last release reaches the node.
	maxSpreadTime = 10 * time.Second
	// defaultReleaseInterval covers the spread of a burst, its last fetch and a flood window.
	defaultReleaseInterval = 25 * time.Second
	pollInterval           = 2 * time.Second
	// defaultMiningTimeout is 10 blocks of 12 s.
	defaultMiningTimeout = 2 * time.Minute
	// defaultSettlementWait covers a large sweep whose batches the node has lost, at one in each release interval.
	defaultSettlementWait = 30 * time.Minute
	// feeHistoryBlockCount is the most blocks that go-ethereum's eth_feeHistory returns by default.
	feeHistoryBlockCount = 1024
)

// errUnknownNonce ends a settlement that has found a pending transaction that can belong to another cluster's running sweep.
var errUnknownNonce = errors.New("an account has a pending nonce that the sweep has not recorded")

// settlement is one call of Wallet.runSettlement.
type settlement struct {
	*Wallet
	// steps maps an account number to the progress of its current attempt, which started at attemptedAt or later.
	steps       map[uint32]*accountSteps
	attemptedAt time.Time
	// acceptedTransfers holds the transfers that the node has accepted in any attempt.
	acceptedTransfers map[transferKey]bool
	// pendingCount is the number of unmined transactions, which last changed at progressAt.
	pendingCount uint64
	progressAt   time.Time
	// releasedAt is the latest time at which a staged batch can have been released.
	releasedAt time.Time
	tipCap     *big.Int
	// maxBaseFee is the highest base fee of the last feeHistoryBlockCount blocks, or nil until the node has returned them.
	maxBaseFee *big.Int
}

// transferKey identifies a transfer and its repetitions. isRelease marks the one that closes a nonce gap at the minimum tip.
type transferKey struct {
	accountNumber uint32
	nonce         uint64
	isRelease     bool
}

// accountSteps records which transfers of an account the node has answered.
type accountSteps struct {
	isReleased, isReleaseReplaced bool
	// replacedNonces holds the nonces at which the node has shown a transfer in place of the version.
	replacedNonces map[uint64]bool
	// unconfirmedHashes maps a nonce to the hash of a transfer that the node has accepted, but not yet shown.
	unconfirmedHashes map[uint64]common.Hash
	// nextStepAt is when the transfers of the previous step have reached all nodes.
	nextStepAt time.Time
}

// FinishSweep has the transactions of all accounts mined, which empties the pools and
// frees the accounts. It fails if none is mined for the mining timeout. It stops when the next
// sweep starts, whose batches must stay pending. It waits for the sweep of another cluster that uses the same accounts.
func (w *Wallet) FinishSweep(ctx context.Context) error {
	sweepCount, knownEndNonces := w.sweepCount.Load(), map[uint32]uint64{}
	checkAccounts := func(accounts []accountState) error { return w.recordUnknownNonces(accounts, knownEndNonces) }
	for isExclusive := w.monitor.Load().wasExclusiveWithin(w.config.QuietTime + w.config.ClaimTime); ; isExclusive = false {
		if !isExclusive {
			if err := w.waitBeforeSettlement(ctx, sweepCount); err != nil {
				return err
			}
		}
		if err := w.runSettlement(ctx, sweepCount, w.spreadTime, checkAccounts); !errors.Is(err, errUnknownNonce) {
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

// waitBeforeSettlement returns once no other cluster sweeps. A settlement can release a batch beside those of that cluster,
// and would replace them if it has the same secret. It fails once this wallet starts a sweep.
func (w *Wallet) waitBeforeSettlement(ctx context.Context, sweepCount uint64) error {
	filter := new(batchFilter)
	poll := func(ctx context.Context) (clusterActivity, error) {
		activity, err := w.pollFilter(ctx, filter)
		if w.sweepCount.Load() != sweepCount {
			err = errors.New("the settlement is left to the next sweep, which has started")
		}
		return activity, err
	}
	return w.waitForOtherSweeps(ctx, poll, clusterActivity{claims: make([]claim, 1)}, time.Time{}) // a claim can precede filter
}

// runSettlement waits for an earlier settlement to end, and for spreadTime for releases that are still spreading.
// It ends once w.sweepCount differs from sweepCount, or with the error of checkAccounts, which precedes the transfers of each poll.
func (w *Wallet) runSettlement(ctx context.Context, sweepCount uint64, spreadTime time.Duration, checkAccounts func([]accountState) error) error {
	spreadAt := time.Now().Add(spreadTime)
	if err := w.settlementSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.settlementSlot.Release(1)
	s := settlement{Wallet: w, steps: map[uint32]*accountSteps{}, acceptedTransfers: map[transferKey]bool{}, progressAt: time.Now(), releasedAt: time.Now()}
	for {
		hasSpread := !time.Now().Before(spreadAt)
		node, err := w.openSession(ctx)
		isSuperseded := w.sweepCount.Load() != sweepCount
		if err == nil {
			if !isSuperseded {
				if err := checkAccounts(node.accounts); err != nil {
					node.Close()
					return err
				}
				err = s.settleAccounts(ctx, node)
			}
			node.Close()
		}
		switch {
		case isSuperseded || err == nil && hasSpread && s.pendingCount == 0:
			return nil
		case hasSpread && time.Since(s.progressAt) > w.miningTimeout:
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

// settleAccounts takes the next step of each account. After a third of the mining timeout without
// progress it repeats all steps, because the node can have lost a transfer.
func (s *settlement) settleAccounts(ctx context.Context, node *session) error {
	template, err := s.buildTransfer(ctx, node)
	if err != nil {
		return err
	}
	s.readMaxBaseFee(ctx, node)
	if min(time.Since(s.progressAt), time.Since(s.attemptedAt)) > max(s.miningTimeout/3, 2*(s.spreadTime+pollInterval)) {
		clear(s.steps)
		s.attemptedAt = time.Now()
	}
	var pendingCount uint64
	var failure error
	for _, account := range node.accounts {
		if !account.isUnsettled() {
			continue
		}
		pendingCount += account.endNonce - uint64(account.nonce)
		transfer := *template
		// The node accepts a lower fee cap if it holds a decoy, or has a lower price bump than the miners.
		prices := chain.Prices{MinTip: node.prices.MinTip, BaseFee: cmp.Or(s.maxBaseFee, node.prices.BaseFee)}
		if feeCap := prices.GetReplacementFeeCap(account.balance.ToInt()); feeCap.Cmp(transfer.GasFeeCap) > 0 {
			transfer.GasFeeCap = feeCap
		}
		if err := s.settleAccount(ctx, node, &account, transfer); err != nil {
			if failure = fmt.Errorf("settle account %d: %w", account.number, err); !isRejection(err) {
				return failure
			}
		}
	}
	if s.tipCap = template.GasTipCap; pendingCount != s.pendingCount {
		s.pendingCount, s.progressAt = pendingCount, time.Now()
	}
	return failure
}

// readMaxBaseFee sets s.maxBaseFee once. It bounds the base fee at which the versions to replace were signed.
// After an error the next poll tries again, so that a node without eth_feeHistory can still settle.
func (s *settlement) readMaxBaseFee(ctx context.Context, node *session) {
	if s.maxBaseFee != nil {
		return
	}
	history, err := callNode(ctx, s.callTimeout, func(ctx context.Context) (*ethereum.FeeHistory, error) {
		return node.FeeHistory(ctx, feeHistoryBlockCount, nil, []float64{}) // the node rejects null percentiles
	})
	if err == nil {
		s.maxBaseFee = slices.MaxFunc(append(history.BaseFee, node.prices.BaseFee), (*big.Int).Cmp)
	}
}

// settleAccount replaces the versions of a batch with transfers, and its release only after those have spread and the
// node has shown them. So no block contains a marked message, which nodes would relay again after a reorganization.
func (s *settlement) settleAccount(ctx context.Context, node *session, account *accountState, template types.DynamicFeeTx) error {
	steps := s.steps[account.number]
	if steps == nil || steps.isReleased && !account.hasPendingTransaction() { // the node has lost the release, and relays nothing behind it
		steps = &accountSteps{replacedNonces: map[uint64]bool{}, unconfirmedHashes: map[uint64]common.Hash{}}
	}
	s.steps[account.number], steps.isReleased, template.Nonce = steps, account.hasPendingTransaction(), uint64(account.nonce)
	switch {
	case steps.isReleaseReplaced, time.Now().Before(steps.nextStepAt), !steps.isReleased && time.Since(s.releasedAt) < s.releaseInterval:
		return nil
	case !steps.isReleased: // nodes relay no transfer behind a gap; closing it causes a burst, which counts against the budget
		release := template
		release.GasTipCap, release.GasFeeCap = node.prices.MinTip, node.prices.MinTip
		_, err := s.replaceNonce(ctx, node, account, release)
		if hasRejectionText(err, replacementText) { // the release has arrived since account was read
			err = nil
		} else if isPriceRejection(err) {
			_, err = s.replaceNonce(ctx, node, account, template)
		}
		if !isRejection(err) {
			s.releasedAt = time.Now()
		}
		return ignoreDuplicate(err)
	}
	if err := s.confirmTransfers(ctx, node, steps); err != nil {
		return err
	}
	if err := s.replaceVersions(ctx, node, account, steps, template); err != nil || time.Now().Before(steps.nextStepAt) {
		return err
	}
	_, err := s.replaceNonce(ctx, node, account, template)
	steps.isReleaseReplaced = ignoreDuplicate(err) == nil
	return ignoreDuplicate(err)
}

// confirmTransfers moves the nonces of the transfers that the node holds from steps.unconfirmedHashes to steps.replacedNonces.
// It discards the other hashes, so that replaceVersions sends those transfers again.
func (s *settlement) confirmTransfers(ctx context.Context, node *session, steps *accountSteps) error {
	for _, nonce := range slices.Sorted(maps.Keys(steps.unconfirmedHashes)) {
		isHeld, err := s.holdsTransaction(ctx, node, steps.unconfirmedHashes[nonce])
		if err != nil {
			return err
		}
		steps.replacedNonces[nonce] = isHeld
		delete(steps.unconfirmedHashes, nonce)
	}
	return nil
}

func (w *Wallet) holdsTransaction(ctx context.Context, node *session, hash common.Hash) (bool, error) {
	transaction, err := callNode(ctx, w.callTimeout, func(ctx context.Context) (transaction *struct{}, err error) {
		err = node.Client.Client().CallContext(ctx, &transaction, "eth_getTransactionByHash", hash)
		return transaction, err
	})
	return transaction != nil, err
}

// replaceVersions sends a transfer for each nonce behind the release that is not in steps.replacedNonces.
func (s *settlement) replaceVersions(ctx context.Context, node *session, account *accountState, steps *accountSteps, transfer types.DynamicFeeTx) error {
	for transfer.Nonce++; transfer.Nonce < account.endNonce; transfer.Nonce++ {
		if steps.replacedNonces[transfer.Nonce] {
			continue
		}
		hash, err := s.replaceNonce(ctx, node, account, transfer)
		steps.nextStepAt = time.Now().Add(s.spreadTime)
		switch {
		case err == nil:
			steps.unconfirmedHashes[transfer.Nonce] = hash
		case hasRejectionText(err, duplicateText, replacementText): // the node holds the transfer of an earlier attempt
			steps.replacedNonces[transfer.Nonce] = true
		default:
			return err
		}
	}
	return nil
}

// replaceNonce sends transfer, records the progress and waits for transferInterval, unless releases can soon be mined.
func (s *settlement) replaceNonce(ctx context.Context, node *session, account *accountState, transfer types.DynamicFeeTx) (common.Hash, error) {
	key := transferKey{account.number, transfer.Nonce, transfer.GasTipCap.Cmp(node.prices.MinTip) == 0}
	hash, err := s.sendTransfer(ctx, node, account, transfer, s.acceptedTransfers[key])
	if err != nil {
		return hash, err
	}
	if s.checkBaseFee(node.prices.BaseFee) == nil {
		err = waitFor(ctx, s.transferInterval)
	}
	if !s.acceptedTransfers[key] { // a repetition is no progress
		s.acceptedTransfers[key], s.progressAt = true, time.Now()
	}
	return hash, err
}

// sendTransfer tries the next offer while the node rejects the price. If it rejects all, the result is that of the first.
// go-ethereum returns no error for a price that its full pool rejects. So if isRepetition, an offer that the node does
// not show counts as rejected. The first attempt can have been lost instead, which is no reason for a higher price.
func (w *Wallet) sendTransfer(ctx context.Context, node *session, account *accountState, transfer types.DynamicFeeTx, isRepetition bool) (firstHash common.Hash, firstErr error) {
	gas := new(big.Int).SetUint64((account.endNonce - uint64(account.nonce)) * chain.GasPerKey)
	transfer.To = &w.addresses[account.number-1]
	for index, offer := range listOffers(transfer, new(big.Int).Div(account.balance.ToInt(), gas)) {
		signed := types.MustSignNewTx(w.keyring.GetKey(account.number), types.NewLondonSigner(transfer.ChainID), &offer)
		_, err := callNode(ctx, w.callTimeout, func(ctx context.Context) (any, error) { return nil, node.SendTransaction(ctx, signed) })
		isRejected := isPriceRejection(err)
		if err == nil && isRepetition {
			isHeld, lookupErr := w.holdsTransaction(ctx, node, signed.Hash())
			isRejected = !isHeld && lookupErr == nil
		}
		if !isRejected {
			return signed.Hash(), err
		}
		if index == 0 {
			firstHash, firstErr = signed.Hash(), err
		}
	}
	return firstHash, firstErr
}

// listOffers doubles the fee cap of transfer up to maxFeeCap, because the version to replace can date from a far
// higher base fee. That does not change the price paid. The last offer raises the tip instead, and so
// replaces only an earlier settlement whose fee cap has become too low.
func listOffers(transfer types.DynamicFeeTx, maxFeeCap *big.Int) (offers []types.DynamicFeeTx) {
	if transfer.GasTipCap.Cmp(maxFeeCap) > 0 {
		transfer.GasTipCap = maxFeeCap
	}
	for ; transfer.GasFeeCap.Cmp(maxFeeCap) < 0; transfer.GasFeeCap = new(big.Int).Lsh(transfer.GasFeeCap, 1) {
		offers = append(offers, transfer)
	}
	transfer.GasFeeCap = maxFeeCap
	offers = append(offers, transfer)
	transfer.GasFeeCap, transfer.GasTipCap = offers[0].GasFeeCap, new(big.Int).Add(transfer.GasTipCap, new(big.Int).Rsh(transfer.GasTipCap, 3))
	return append(offers, transfer)
}

// buildTransfer returns a transfer without a nonce or a recipient.
func (w *Wallet) buildTransfer(ctx context.Context, node *session) (*types.DynamicFeeTx, error) {
	chainID, err := callNode(ctx, w.callTimeout, node.ChainID)
	tip := new(big.Int).SetUint64(w.config.SettlementTip)
	if err == nil && tip.Sign() == 0 {
		tip, err = callNode(ctx, w.callTimeout, node.SuggestGasTipCap)
	}
	if err != nil {
		return nil, fmt.Errorf("read the chain ID and the suggested tip: %w", err)
	}
	tipCap, feeCap := node.prices.GetSettlementCaps(tip)
	return &types.DynamicFeeTx{ChainID: chainID, GasTipCap: tipCap, GasFeeCap: feeCap, Gas: chain.GasPerKey}, nil
}

func waitFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
