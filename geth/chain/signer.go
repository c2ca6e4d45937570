package chain

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"gossipmap/gossip"
)

const (
	// GasPerKey is the gas limit of a transfer without data. One transaction of each nonce is mined, and before Amsterdam uses all of it.
	GasPerKey = params.TxGas
	// largeDataSize makes a transaction larger than the 4,096 bytes up to which a node pushes it. Neighbors must then fetch it.
	largeDataSize = 4096
	// largeDataPrefix lets other clusters recognize a layer.
	largeDataPrefix = "gossipmap"
	// ReplacementPriceFactor is the ratio of the price of gossip.CutDelayReplacement to that of all other messages.
	ReplacementPriceFactor = 2
)

// The values of transactions, in percent of the account's balance. A pool rejects a transaction if the balance does not
// cover it together with the account's pending ones. So it accepts no two of largeShare, and beside either
// smallShare+largeShare or delayShare it accepts no first transaction of the account's next layer.
const (
	smallShare = 35
	largeShare = 55
	delayShare = 70
)

// ErrAccountNotFunded means that the prober's secret does not give the accounts of a sweep.
var ErrAccountNotFunded = errors.New("no funded account")

// Signer converts the messages of one round. It is safe for concurrent use.
type Signer struct {
	*Parameters
	chain *Chain
}

// NewSigner returns the signer for encoded Parameters.
func (c *Chain) NewSigner(encoded []byte) (*Signer, error) {
	parameters, err := DecodeParameters(encoded)
	if err != nil {
		return nil, err
	}
	address := c.Keyring.GetAddress(1)
	if address != parameters.FirstAddress {
		return nil, fmt.Errorf("%w: account 1 is %s, but the coordinator's secret gives %s", ErrAccountNotFunded, address, parameters.FirstAddress)
	}
	return &Signer{Parameters: parameters, chain: c}, nil
}

// SignMessage returns message as a transaction at the lowest price that pools accept, which no block can include. Only
// a transfer to the sender has a value. Signatures are deterministic (RFC 6979), so all probers compute the same hash.
func (s *Signer) SignMessage(message gossip.Message) (*types.Transaction, error) {
	cut := gossip.DecodeCutMessage(message)
	if int(cut.Layer) >= len(s.Accounts) {
		return nil, fmt.Errorf("message has layer %d, but the round has %d accounts", cut.Layer, len(s.Accounts))
	}
	account, chainID := s.Accounts[cut.Layer], s.chain.Genesis.Config.ChainID
	content := &types.DynamicFeeTx{
		ChainID: chainID, Nonce: account.Nonce + uint64(message.Sequence), GasTipCap: s.MinTip, Gas: GasPerKey, To: new(s.chain.Keyring.GetAddress(account.Number)),
	}
	var share int64
	switch cut.Kind {
	case gossip.CutOriginClass, gossip.CutDelayedRelease:
		share = smallShare
	case gossip.CutDelayedClass, gossip.CutOriginRelease:
		share = largeShare
	case gossip.CutDelayVersion:
		share = delayShare
	case gossip.CutDelayReplacement:
		share, content.GasTipCap = delayShare, new(big.Int).Mul(s.MinTip, big.NewInt(ReplacementPriceFactor))
	case gossip.CutVersion:
		content.To = getRecipient(cut.Number)
	case gossip.CutTest, gossip.CutTrigger:
		content.To, content.Nonce = getRecipient(cut.Number), s.FarNonce+uint64(message.Sequence)
	default:
		return nil, fmt.Errorf("message has the unknown kind %d", cut.Kind)
	}
	if message.Sequence == 0 && cut.Kind != gossip.CutDelayReplacement {
		content.Data, content.Gas = BuildLargeData(cut.Number), s.LargeGas
	}
	content.GasFeeCap, content.Value = content.GasTipCap, new(big.Int).Mul(account.Balance, big.NewInt(share))
	content.Value.Div(content.Value, big.NewInt(100))
	return types.SignNewTx(s.chain.Keyring.GetKey(account.Number), types.NewLondonSigner(chainID), content)
}

func getRecipient(number uint32) *common.Address {
	return new(common.BytesToAddress(crypto.Keccak256(binary.BigEndian.AppendUint32(nil, number))))
}

// BuildLargeData returns the data of a class, or of the delay version with the given number.
func BuildLargeData(number uint32) []byte {
	data := make([]byte, largeDataSize)
	binary.BigEndian.PutUint32(data[copy(data, largeDataPrefix):], number)
	return data
}

// IsLayerStart reports whether transaction is a class or a delay version, of any secret.
func IsLayerStart(transaction *types.Transaction) bool {
	return len(transaction.Data()) == largeDataSize && bytes.HasPrefix(transaction.Data(), []byte(largeDataPrefix))
}
