package chain

import (
	"crypto/ecdsa"
	"encoding/binary"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"gossipmap/gossip"
)

const (
	// weiPerRank makes go-ethereum's replacement threshold, price*(100+bump)/100
	// rounded down, an exact quotient. Its rule then equals gossip.Rules.CanReplace.
	weiPerRank = 100
	// gasLimit covers a transfer with a channel and the longest tag as data.
	gasLimit = 30_000
)

// Account signs the messages of one channel. It is safe for concurrent use.
type Account struct {
	channel uint64
	key     *ecdsa.PrivateKey
	address common.Address
	signer  types.Signer
}

// SignMessage returns message, which must be on the account's channel, as a
// transfer of no value to the account itself. Signatures are deterministic
// (RFC 6979), so all probers compute the same hash.
func (a *Account) SignMessage(message gossip.Message) *types.Transaction {
	price := big.NewInt(int64(message.Rank) * weiPerRank)
	return types.MustSignNewTx(a.key, a.signer, &types.DynamicFeeTx{
		ChainID: a.signer.ChainID(), Nonce: uint64(message.Sequence), GasTipCap: price, GasFeeCap: price, Gas: gasLimit,
		To: &a.address, Data: append(binary.BigEndian.AppendUint64(nil, a.channel), message.Tag.Bytes()...),
	})
}
