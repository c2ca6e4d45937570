package wallet

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"gossipmap/geth/chain"
)

const (
	// settlementInterval spaces the transactions of a settlement, which every node relays.
	settlementInterval = 200 * time.Millisecond
	// maxSpreadTime is the time in which a sweep's last release reaches the node.
	maxSpreadTime = 10 * time.Second
	pollInterval  = 2 * time.Second
	// defaultMiningTimeout is 10 blocks of 12 s.
	defaultMiningTimeout = 2 * time.Minute
)

// settlement is one call of Wallet.FinishSweep.
type settlement struct {
	*Wallet
	// nextNonces maps an account number to the nonce after its last replaced transaction.
	nextNonces map[uint32]uint64
	// pendingCount is the number of pending transactions, which last changed at progressAt.
	pendingCount uint64
	progressAt   time.Time
	tipCap       *big.Int
}

// FinishSweep has the pending transactions of all accounts mined, which empties the pools and
// frees the accounts. It fails if none is mined for the mining timeout. It stops when the next
// sweep starts, whose batches must stay pending.
func (w *Wallet) FinishSweep(ctx context.Context) error {
	sweepCount, spreadAt := w.sweepCount.Load(), time.Now().Add(w.spreadTime)
	s := settlement{Wallet: w, nextNonces: map[uint32]uint64{}, progressAt: time.Now()}
	for {
		hasSpread := time.Now().After(spreadAt)
		node, err := w.openSession(ctx)
		isSuperseded := w.sweepCount.Load() != sweepCount
		if err == nil {
			if !isSuperseded {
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

// settleAccounts replaces the first transaction of each account, its release, with a transfer at the
// current price. If that is mined without the versions behind it, their tips are too low, and
// the next call replaces them all.
func (s *settlement) settleAccounts(ctx context.Context, node *session) error {
	template, err := s.buildTransfer(ctx, node)
	if err != nil {
		return err
	}
	var pendingCount uint64
	var failure error
	for index, account := range node.accounts {
		if !account.hasPendingTransaction() {
			continue
		}
		first, end := uint64(account.nonce), uint64(account.pendingNonce)
		pendingCount += end - first
		if next, isStarted := s.nextNonces[account.number]; !isStarted {
			end = first + 1
		} else if first < next {
			continue
		}
		for template.Nonce, template.To = first, &s.addresses[index]; template.Nonce < end; template.Nonce++ {
			transfer := types.MustSignNewTx(s.keyring.GetKey(account.number), types.NewLondonSigner(template.ChainID), template)
			if err := errors.Join(removeURL(node.SendTransaction(ctx, transfer)), waitFor(ctx, settlementInterval)); err != nil {
				failure = fmt.Errorf("settle account %d: %w", account.number, err)
				break
			}
			s.nextNonces[account.number], s.progressAt = template.Nonce+1, time.Now()
		}
	}
	if s.tipCap = template.GasTipCap; pendingCount != s.pendingCount {
		s.pendingCount, s.progressAt = pendingCount, time.Now()
	}
	return failure
}

// buildTransfer returns a transfer without a nonce or a recipient.
func (w *Wallet) buildTransfer(ctx context.Context, node *session) (*types.DynamicFeeTx, error) {
	chainID, err := node.ChainID(ctx)
	tip := new(big.Int).SetUint64(w.config.SettlementTip)
	if err == nil && tip.Sign() == 0 {
		tip, err = node.SuggestGasTipCap(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("read the chain ID and the suggested tip: %w", removeURL(err))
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
