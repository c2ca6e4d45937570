package wallet

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"gossipmap/geth/chain"
)

const (
	// defaultMinerTip is the lowest tip that go-ethereum puts in a block by default.
	defaultMinerTip = params.GWei / 1000
	// A transfer's tip is at least minSettlementTip and settlementTipFactor times Config.MinTip. It thus replaces
	// every message at a price bump of 1,000%, and a marker of parameters of version 1 at the default bump.
	minSettlementTip, settlementTipFactor = params.GWei, 40
	// balancePerFee is the ratio of an account's balance to the highest fee that a transfer offers. A layer leaves twice that fee free.
	balancePerFee = 20
	// maxFee is below the 1 ether above which go-ethereum's RPC API rejects a transaction by default.
	maxFee = params.Ether / 2
	// requiredTransferCount is the number of transfers that an account must be able to pay for at the start of a sweep.
	requiredTransferCount = 100
)

func getMax(values ...*big.Int) *big.Int { return slices.MaxFunc(values, (*big.Int).Cmp) }
func getMin(values ...*big.Int) *big.Int { return slices.MinFunc(values, (*big.Int).Cmp) }

func multiplyAmount(amount *big.Int, factor uint64) *big.Int {
	return new(big.Int).Mul(amount, new(big.Int).SetUint64(factor))
}

func divideAmount(amount *big.Int, divisor uint64) *big.Int {
	return new(big.Int).Div(amount, new(big.Int).SetUint64(divisor))
}

func (w *Wallet) getMinTip() *big.Int { return new(big.Int).SetUint64(w.config.MinTip) }

// getSettlementCaps returns the caps of a transfer that leaves a miner minerTip, also after baseFee has doubled.
func (w *Wallet) getSettlementCaps(baseFee, minerTip *big.Int) (tipCap, feeCap *big.Int) {
	tipCap = getMax(minerTip, big.NewInt(minSettlementTip), multiplyAmount(w.getMinTip(), settlementTipFactor))
	return tipCap, multiplyAmount(new(big.Int).Add(baseFee, tipCap), 2)
}

// getRequiredBalance returns the cost of transferCount transfers at their fee cap.
func (w *Wallet) getRequiredBalance(baseFee *big.Int, transferCount uint64) *big.Int {
	_, feeCap := w.getSettlementCaps(baseFee, new(big.Int).SetUint64(w.config.SettlementTip))
	return multiplyAmount(feeCap, transferCount*chain.GasPerKey)
}

// getMaxFeeCap returns the highest fee cap at which a pool accepts all transfers of the account beside its messages.
func (a *accountState) getMaxFeeCap() *big.Int {
	fee := divideAmount(a.balance.ToInt(), max(balancePerFee, a.endNonce-uint64(a.nonce)))
	return divideAmount(getMin(fee, big.NewInt(maxFee)), chain.GasPerKey)
}

// listOffers doubles the fee cap from a quarter of maxFeeCap, which does not change the price paid. The last offer raises
// the tip instead, and so replaces only an earlier settlement whose fee cap has become too low.
func listOffers(transfer types.DynamicFeeTx, maxFeeCap *big.Int) (offers []types.DynamicFeeTx) {
	transfer.GasTipCap, transfer.GasFeeCap = getMin(transfer.GasTipCap, maxFeeCap), getMax(transfer.GasFeeCap, divideAmount(maxFeeCap, 4))
	for ; transfer.GasFeeCap.Cmp(maxFeeCap) < 0; transfer.GasFeeCap = multiplyAmount(transfer.GasFeeCap, 2) {
		offers = append(offers, transfer)
	}
	transfer.GasFeeCap = maxFeeCap
	offers = append(offers, transfer)
	transfer.GasFeeCap, transfer.GasTipCap = offers[0].GasFeeCap, divideAmount(multiplyAmount(transfer.GasTipCap, 9), 8)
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
	tipCap, feeCap := w.getSettlementCaps(node.baseFee, tip)
	return &types.DynamicFeeTx{ChainID: chainID, GasTipCap: tipCap, GasFeeCap: feeCap, Gas: chain.GasPerKey}, nil
}
