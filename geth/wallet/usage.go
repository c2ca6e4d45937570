package wallet

import (
	"encoding/json"
	"fmt"

	"gossipmap/geth/chain"
	"gossipmap/gossip"
	"gossipmap/protocol"
)

// nonceRange holds the nonces of a batch, from First up to but excluding End. Until its account has reached End,
// any node can hold its versions, also behind a nonce gap, where the eth API does not show them.
type nonceRange struct{ First, End uint64 }

// usedNonces maps an account number to its latest batch.
type usedNonces map[uint32]nonceRange

// getEndNonce returns 0 if the account's nonce is below the range, which then belongs to a chain that was reset.
func (u usedNonces) getEndNonce(number uint32, nonce uint64) uint64 {
	if nonce < u[number].First {
		return 0
	}
	return u[number].End
}

// RecordUsage implements protocol.UsageRecorder.
func (w *Wallet) RecordUsage(preparation protocol.Preparation, keyCounts map[uint64]int) error {
	nonces := usedNonces{}
	if len(preparation.State) > 0 {
		if err := json.Unmarshal(preparation.State, &nonces); err != nil {
			return fmt.Errorf("decode the unsettled accounts: %w", err)
		}
	}
	signer, err := (&chain.Chain{Keyring: w.keyring}).NewSigner(preparation.Parameters)
	if err != nil {
		return err
	}
	for channel, keyCount := range keyCounts {
		account, err := signer.FindAccount(gossip.Message{Channel: channel})
		if err != nil {
			return err
		}
		nonces[account.Number] = nonceRange{account.Nonce, account.Nonce + uint64(keyCount)}
	}
	w.usedNonces.Store(&nonces)
	return nil
}
