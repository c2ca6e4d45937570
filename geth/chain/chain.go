// Package chain represents marked messages as transactions of a private Ethereum
// chain: a layer is an account, and a sequence a nonce.
package chain

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

const blockGasLimit = 30_000_000

// Chain is a genesis and the accounts of the mapper.
type Chain struct {
	Genesis *core.Genesis
	Keyring *Keyring
}

// New returns the chain of genesis, which must not be that of a public network.
func New(genesis *core.Genesis, secret []byte) (*Chain, error) {
	keyring, err := NewKeyring(secret)
	if err != nil {
		return nil, err
	}
	if genesis.Config == nil || genesis.Config.ChainID == nil || genesis.Config.ChainID.Sign() <= 0 {
		return nil, errors.New("genesis has no positive config.chainId")
	}
	switch hash := genesis.ToBlock().Hash(); hash {
	case params.MainnetGenesisHash, params.SepoliaGenesisHash, params.HoodiGenesisHash:
		return nil, fmt.Errorf("genesis %s belongs to a public network, expected a private one", hash)
	}
	return &Chain{Genesis: genesis, Keyring: keyring}, nil
}

// Generate returns a new chain whose genesis funds the accounts 1 to accountCount. Its latest fork is Osaka,
// because the rules of later ones differ between releases of go-ethereum.
func Generate(secret []byte, accountCount int) (*Chain, error) {
	genesis := core.DeveloperGenesisBlock(blockGasLimit, nil)
	genesis.Config.AmsterdamTime, genesis.Config.BogotaTime = nil, nil
	c, err := New(genesis, secret)
	if err != nil {
		return nil, err
	}
	addresses, err := c.Keyring.ListAddresses(accountCount)
	if err != nil {
		return nil, err
	}
	for _, address := range addresses {
		c.Genesis.Alloc[address] = types.Account{Balance: big.NewInt(params.Ether)}
	}
	return c, nil
}
