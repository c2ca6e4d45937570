package wallet

import (
	"encoding/json"
	"fmt"
	"slices"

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

// omitRecordedUsage returns activity without the sweep's own batches, and without what was pending at the end of its
// preparation, which includes its claim. A restarted node fetches all of those again.
func (w *Wallet) omitRecordedUsage(activity clusterActivity) clusterActivity {
	used := *w.usedNonces.Load()
	isRecorded := func(key accountNonce) bool {
		nonces := used[uint32(slices.Index(w.addresses, key.sender)+1)] // no account has the number 0
		return nonces.First <= key.nonce && key.nonce < nonces.End
	}
	activity.batches = slices.DeleteFunc(slices.Clone(activity.batches), isRecorded)
	activity.claims = slices.DeleteFunc(slices.Clone(activity.claims), func(c claim) bool { return isRecorded(c.accountNonce) })
	return activity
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
