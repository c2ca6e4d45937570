package wallet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"gossipmap/geth/chain"
)

// settlementInterval spaces the transactions of a settlement, which every node relays.
const settlementInterval = 200 * time.Millisecond

// FinishSweep replaces the release of every account with a transfer that pays the current base
// fee. The versions behind it are then mined too, which empties the pools and frees the account.
func (w *Wallet) FinishSweep(ctx context.Context) error {
	node, err := w.openSession(ctx)
	if err != nil {
		return err
	}
	defer node.Close()
	chainID, err := node.ChainID(ctx)
	if err != nil {
		return fmt.Errorf("read the chain ID: %w", removeURL(err))
	}
	tipCap, feeCap := node.prices.GetSettlementCaps()
	var failures []error
	for index, account := range node.accounts {
		if !account.hasPendingTransaction() {
			continue
		}
		transfer := types.MustSignNewTx(w.keyring.GetKey(account.number), types.NewLondonSigner(chainID), &types.DynamicFeeTx{
			ChainID: chainID, Nonce: uint64(account.nonce), GasTipCap: tipCap, GasFeeCap: feeCap, Gas: chain.GasPerKey, To: &w.addresses[index],
		})
		if err := node.SendTransaction(ctx, transfer); err != nil {
			failures = append(failures, fmt.Errorf("settle account %d: %w", account.number, removeURL(err)))
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(settlementInterval):
		}
	}
	return errors.Join(failures...)
}
