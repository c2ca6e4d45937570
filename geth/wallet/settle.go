package wallet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"gossipmap/geth/chain"
)

const (
	// settlementInterval spaces the transactions of a settlement, which every node relays.
	settlementInterval = 200 * time.Millisecond
	// maxSpreadTime is the time in which a sweep's last release reaches the node.
	maxSpreadTime = 10 * time.Second
)

// FinishSweep replaces the release of every account with a transfer that pays the current base
// fee. The versions behind it are then mined too, which empties the pools and frees the account.
func (w *Wallet) FinishSweep(ctx context.Context) error {
	sweepCount, isSettled, spreadAt := w.sweepCount.Load(), map[uint32]bool{}, time.Now().Add(maxSpreadTime)
	err := w.settleAccounts(ctx, sweepCount, isSettled)
	if err := waitUntil(ctx, spreadAt); err != nil {
		return err
	}
	return errors.Join(err, w.settleAccounts(ctx, sweepCount, isSettled))
}

// settleAccounts adds to isSettled. It does nothing once a sweep after sweepCount has started,
// whose batches must stay pending.
func (w *Wallet) settleAccounts(ctx context.Context, sweepCount uint64, isSettled map[uint32]bool) error {
	node, err := w.openSession(ctx)
	if err != nil {
		return err
	}
	defer node.Close()
	if w.sweepCount.Load() != sweepCount {
		return nil
	}
	chainID, err := node.ChainID(ctx)
	if err != nil {
		return fmt.Errorf("read the chain ID: %w", removeURL(err))
	}
	tipCap, feeCap := node.prices.GetSettlementCaps()
	var failures []error
	for index, account := range node.accounts {
		if !account.hasPendingTransaction() || isSettled[account.number] {
			continue
		}
		isSettled[account.number] = true
		transfer := types.MustSignNewTx(w.keyring.GetKey(account.number), types.NewLondonSigner(chainID), &types.DynamicFeeTx{
			ChainID: chainID, Nonce: uint64(account.nonce), GasTipCap: tipCap, GasFeeCap: feeCap, Gas: chain.GasPerKey, To: &w.addresses[index],
		})
		if err := node.SendTransaction(ctx, transfer); err != nil {
			failures = append(failures, fmt.Errorf("settle account %d: %w", account.number, removeURL(err)))
		}
		if err := waitUntil(ctx, time.Now().Add(settlementInterval)); err != nil {
			return err
		}
	}
	return errors.Join(failures...)
}

func waitUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(time.Until(deadline)):
		return nil
	}
}
