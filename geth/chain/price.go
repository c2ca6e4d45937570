package chain

import (
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

const (
	// weiPerRank makes go-ethereum's replacement threshold, price*(100+bump)/100
	// rounded down, an exact quotient. Its rule then equals gossip.Rules.CanReplace.
	weiPerRank = 100
	// The mapper's ranks lie between minRank and maxRank. A marker has about half of maxRank.
	minRank = 1 << 16
	maxRank = 1 << 21
	// replacementRank replaces every marker at a price bump of 1,000%, the highest that calibration supports.
	replacementRank = maxRank / 2 * 11 * 101 / 100
	// fundedKeyCount transfers of replacementRank fit in the required balance. A batch has at most 10 nonces
	// under the default budget, and the largest batch of 33 still gets four times the prices of a marker.
	fundedKeyCount = 12

	// GasPerKey is the gas limit of a transfer without data. One version of each nonce is mined, and before Amsterdam uses all of it.
	GasPerKey = params.TxGas
)

// Prices are those of the network at the start of a sweep, in wei for each unit of gas.
type Prices struct {
	// MinTip is the lowest tip that every node's pool accepts.
	MinTip  *big.Int
	BaseFee *big.Int
}

// getFeeCaps returns caps that are proportional to rank. From minRank up they suffice for a block.
func (p Prices) getFeeCaps(rank uint32) (tipCap, feeCap *big.Int) {
	return scalePrice(p.MinTip, rank), scalePrice(new(big.Int).Add(p.MinTip, p.BaseFee), rank)
}

// MayBeVersion reports whether transaction can be the first version behind release: it has the next nonce,
// another recipient, and two caps that are proportional to the same rank.
func MayBeVersion(transaction, release *types.Transaction) bool {
	if transaction.Nonce() != release.Nonce()+1 || transaction.Gas() != GasPerKey || *transaction.To() == *release.To() {
		return false
	}
	rank, remainder := new(big.Int).QuoRem(transaction.GasTipCap(), scalePrice(release.GasTipCap(), 1), new(big.Int))
	return remainder.Sign() == 0 && rank.Cmp(big.NewInt(minRank)) >= 0 && rank.Cmp(big.NewInt(maxRank)) <= 0 &&
		remainder.Mod(transaction.GasFeeCap(), big.NewInt(rank.Int64()*weiPerRank)).Sign() == 0
}

// GetSettlementCaps returns caps that replace any version of a batch at these prices, and leave a miner
// at least minerTip above the base fee.
func (p Prices) GetSettlementCaps(minerTip *big.Int) (tipCap, feeCap *big.Int) {
	if tipCap, feeCap = p.getFeeCaps(replacementRank); minerTip.Cmp(tipCap) > 0 {
		tipCap = minerTip
	}
	return tipCap, feeCap.Add(feeCap, new(big.Int).Lsh(tipCap, 1))
}

// GetReplacementFeeCap returns the fee cap that replaces any marker, if its sweep started at these prices or
// lower ones, and its account had balance.
func (p Prices) GetReplacementFeeCap(balance *big.Int) *big.Int {
	if balance.Cmp(p.GetRequiredBalance()) < 0 { // a sweep at these prices would have omitted the account
		return new(big.Int).Div(balance, big.NewInt(fundedKeyCount*int64(GasPerKey)))
	}
	_, feeCap := p.getFeeCaps(replacementRank)
	return feeCap
}

// GetRequiredBalance returns the balance with which a pool accepts a batch and its settlement.
func (p Prices) GetRequiredBalance() *big.Int {
	_, feeCap := p.getFeeCaps(replacementRank)
	return feeCap.Mul(feeCap, big.NewInt(fundedKeyCount*int64(GasPerKey)))
}

// scalePrice returns the least multiple of rank*weiPerRank that exceeds price*rank/minRank.
func scalePrice(price *big.Int, rank uint32) *big.Int {
	factor := new(big.Int).Div(price, big.NewInt(minRank*weiPerRank))
	factor.Add(factor, big.NewInt(1))
	return factor.Mul(factor, big.NewInt(int64(rank)*weiPerRank))
}
