package chain

import (
	"bytes"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
)

// parametersVersion is the first byte of encoded Parameters.
const parametersVersion = 2

// Account is a funded account without a pending transaction.
type Account struct {
	Number  uint32
	Nonce   uint64
	Balance *big.Int
}

// Parameters is the state of the chain from which all probers derive the same transactions in a round.
type Parameters struct {
	// MinTip is the lowest tip that every node's pool accepts, in wei.
	MinTip *big.Int
	// Accounts holds the account of each layer.
	Accounts []Account
	// FirstAddress is that of account 1. It identifies the secret.
	FirstAddress common.Address
	// LargeGas is the gas limit of a transaction with BuildLargeData.
	LargeGas uint64
	// FarNonce precedes the nonces of the messages that never become pending.
	FarNonce uint64
}

// GetFarNonce returns a Parameters.FarNonce that decreases with now. Pools keep such messages for hours, and drop those
// with the highest nonces once an account has 64.
func GetFarNonce(now time.Time) uint64 { return 1<<63 - uint64(now.UnixMilli())<<20 }

// Encode returns the argument of DecodeParameters.
func (p *Parameters) Encode() ([]byte, error) {
	encoded, err := rlp.EncodeToBytes(p)
	return append([]byte{parametersVersion}, encoded...), err
}

// DecodeParameters is the inverse of Parameters.Encode.
func DecodeParameters(encoded []byte) (*Parameters, error) {
	content, isCurrent := bytes.CutPrefix(encoded, []byte{parametersVersion})
	if !isCurrent {
		return nil, fmt.Errorf("sweep parameters begin with %#x, expected version %d", encoded[:min(1, len(encoded))], parametersVersion)
	}
	parameters := new(Parameters)
	err := rlp.DecodeBytes(content, parameters)
	if err != nil {
		return nil, fmt.Errorf("decode sweep parameters: %w", err)
	}
	return parameters, nil
}
