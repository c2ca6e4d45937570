package chain

import (
	"crypto/ecdsa"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

const (
	minSecretLength = 16
	maxAccountCount = 100_000
)

// Keyring derives accounts, numbered from 1, from a secret. It is safe for concurrent use.
type Keyring struct {
	secret []byte
	// keys maps an account number, a uint32, to its *ecdsa.PrivateKey.
	keys sync.Map
}

// NewKeyring returns the keyring of secret.
func NewKeyring(secret []byte) (*Keyring, error) {
	if len(secret) < minSecretLength {
		return nil, fmt.Errorf("account secret has %d bytes, expected at least %d", len(secret), minSecretLength)
	}
	return &Keyring{secret: secret}, nil
}

// GetKey returns the key of an account.
func (k *Keyring) GetKey(number uint32) *ecdsa.PrivateKey {
	if key, found := k.keys.Load(number); found {
		return key.(*ecdsa.PrivateKey)
	}
	// A hash is outside the range of keys with a chance of 2^-127.
	key := crypto.ToECDSAUnsafe(crypto.Keccak256(k.secret, binary.BigEndian.AppendUint32(nil, number)))
	k.keys.Store(number, key)
	return key
}

// GetNodeKey returns the devp2p key of the prober with the given name.
func (k *Keyring) GetNodeKey(proberName string) *ecdsa.PrivateKey {
	return crypto.ToECDSAUnsafe(crypto.Keccak256(k.secret, []byte("node key of "+proberName))) // longer than an account number
}

// GetAddress returns the address of an account.
func (k *Keyring) GetAddress(number uint32) common.Address {
	return crypto.PubkeyToAddress(k.GetKey(number).PublicKey)
}

// ListAddresses returns the addresses of the accounts 1 to accountCount.
func (k *Keyring) ListAddresses(accountCount int) ([]common.Address, error) {
	if accountCount < 1 || accountCount > maxAccountCount {
		return nil, fmt.Errorf("account count is %d, expected 1 to %d", accountCount, maxAccountCount)
	}
	addresses := make([]common.Address, accountCount)
	for index := range addresses {
		addresses[index] = k.GetAddress(uint32(index + 1))
	}
	return addresses, nil
}
