package chain

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"gossipmap/gossip"
	"gossipmap/protocol"
)

const (
	// A message at minFarSequence or above tests a single node, and is never released.
	minFarSequence = 1 << 16
	// parametersVersion is the first byte of encoded Parameters.
	parametersVersion = 1
	// DelayableDataSize makes a release larger than the 4,096 bytes up to which a node pushes a
	// transaction. The settlement replaces a release, so the data normally costs no gas.
	DelayableDataSize = 4096
	// defaultDelayableGas suffices for that data under every fork up to Amsterdam.
	defaultDelayableGas = 400_000
)

// ErrAccountNotFunded means that the secret gives no funded account for a message.
var ErrAccountNotFunded = errors.New("no funded account")

// Account is a funded account without a pending transaction.
type Account struct {
	Number uint32
	Nonce  uint64
}

// Parameters is the state of the chain from which all probers of a sweep derive the same transactions.
type Parameters struct {
	Prices   Prices
	Accounts []Account
	// FirstAddress is that of account 1. It identifies the secret.
	FirstAddress common.Address
	// DelayableGas is the gas limit of a release with protocol.DelayableRank, or 0 for defaultDelayableGas.
	DelayableGas uint64 `rlp:"optional"`
}

// Encode returns the argument of Chain.NewSigner.
func (p *Parameters) Encode() ([]byte, error) {
	encoded, err := rlp.EncodeToBytes(p)
	return append([]byte{parametersVersion}, encoded...), err
}

// Signer converts the messages of one sweep. It is safe for concurrent use.
type Signer struct {
	Parameters
	chain *Chain
	// reusesAccounts is false if the nonces are those of the genesis.
	reusesAccounts bool
}

// NewGenesisSigner returns a signer that uses each account of the genesis once.
func (c *Chain) NewGenesisSigner() *Signer {
	return &Signer{chain: c, Parameters: Parameters{Prices: Prices{MinTip: big.NewInt(1), BaseFee: new(big.Int)}, Accounts: c.listGenesisAccounts()}}
}

// NewSigner returns the signer for encoded Parameters, or that of the genesis if there are none.
func (c *Chain) NewSigner(encoded []byte) (*Signer, error) {
	if len(encoded) == 0 {
		return c.NewGenesisSigner(), nil
	}
	if encoded[0] != parametersVersion {
		return nil, fmt.Errorf("sweep parameters have version %d, expected %d", encoded[0], parametersVersion)
	}
	s := &Signer{chain: c, reusesAccounts: true}
	if err := rlp.DecodeBytes(encoded[1:], &s.Parameters); err != nil {
		return nil, fmt.Errorf("decode sweep parameters: %w", err)
	}
	if address := c.Keyring.GetAddress(1); address != s.FirstAddress {
		return nil, fmt.Errorf("%w: account 1 is %s, but the coordinator's secret gives %s", ErrAccountNotFunded, address, s.FirstAddress)
	}
	return s, nil
}

// IsFar reports whether message tests a single node, and so never becomes pending.
func IsFar(message gossip.Message) bool { return message.Sequence >= minFarSequence }

// IsSentinel reports whether message is the staged version that a full pool evicts first.
func IsSentinel(message gossip.Message) bool {
	return IsFar(message) && message.Rank == protocol.SentinelRank
}

// FindAccount returns the account of message, with the nonce of its channel's sequence 0.
func (s *Signer) FindAccount(message gossip.Message) (Account, error) {
	batchNumber, count, isFar := uint64(uint32(message.Channel)), uint64(len(s.Accounts)), IsFar(message)
	if count == 0 || !s.reusesAccounts && !isFar && batchNumber > count {
		return Account{}, fmt.Errorf("%w for batch %d: the genesis funds %d accounts of this secret; a coordinator with --rpc-url can use others",
			ErrAccountNotFunded, batchNumber, count)
	}
	if !isFar {
		return s.Accounts[(batchNumber+count-1)%count], nil
	}
	// Nodes queue such versions for hours, so each channel gets its own range of nonces.
	digest := binary.BigEndian.Uint64(crypto.Keccak256(binary.BigEndian.AppendUint64(nil, message.Channel)))
	return Account{Number: s.Accounts[digest%count].Number, Nonce: 1<<62 | digest>>2}, nil
}

// SignMessage returns message as a transfer of no value to an address that derives from its
// channel and tag. Signatures are deterministic (RFC 6979), so all probers compute the same hash.
//
// A release has the lowest price that pools accept, whatever its rank. No block can include
// it, and so none can include the versions behind it before they have been checked. A sentinel has
// that price too, and among equal prices a pool evicts the highest nonce first.
func (s *Signer) SignMessage(message gossip.Message) (*types.Transaction, error) {
	account, err := s.FindAccount(message)
	if err != nil {
		return nil, err
	}
	tipCap, feeCap := s.Prices.MinTip, s.Prices.MinTip
	if message.Sequence > 0 && !IsSentinel(message) {
		tipCap, feeCap = s.Prices.getFeeCaps(message.Rank)
	}
	recipient := common.BytesToAddress(crypto.Keccak256(binary.BigEndian.AppendUint64(nil, message.Channel), message.Tag.Bytes()))
	chainID := s.chain.Genesis.Config.ChainID
	content := &types.DynamicFeeTx{
		ChainID: chainID, Nonce: account.Nonce + uint64(message.Sequence), GasTipCap: tipCap, GasFeeCap: feeCap, Gas: GasPerKey, To: &recipient,
	}
	if message.Sequence == 0 && message.Rank == protocol.DelayableRank {
		content.Data, content.Gas = make([]byte, DelayableDataSize), cmp.Or(s.DelayableGas, defaultDelayableGas)
	}
	return types.SignNewTx(s.chain.Keyring.GetKey(account.Number), types.NewLondonSigner(chainID), content)
}
