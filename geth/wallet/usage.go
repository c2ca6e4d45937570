package wallet

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"gossipmap/protocol"
)

// nonceRange holds the nonces that an account has used in a sweep, from First up to but excluding End. Until the account
// has reached End, any node can hold its versions, also behind a nonce gap, where the eth API does not show them.
type nonceRange struct{ First, End uint64 }

// usedNonces maps an account number to its nonces. It is saved as protocol.Preparation.State.
type usedNonces map[uint32]nonceRange

// getEndNonce returns 0 if the account's nonce is below the range, which then belongs to a chain that was reset.
func (u usedNonces) getEndNonce(number uint32, nonce uint64) uint64 {
	if nonce < u[number].First {
		return 0
	}
	return u[number].End
}

// omitRecordedUsage returns activity without the sweep's own layers, and without what was pending at the end of its
// preparation, which includes its claim. A restarted node fetches all of those again.
func (w *Wallet) omitRecordedUsage(activity clusterActivity) clusterActivity {
	used := *w.usedNonces.Load()
	isRecorded := func(key accountNonce) bool {
		nonces := used[uint32(slices.Index(w.addresses, key.sender)+1)] // no account has the number 0
		return nonces.First <= key.nonce && key.nonce < nonces.End
	}
	activity.layers = slices.DeleteFunc(slices.Clone(activity.layers), isRecorded)
	activity.claims = slices.DeleteFunc(slices.Clone(activity.claims), func(c claim) bool { return isRecorded(c.accountNonce) })
	return activity
}

func decodeUsedNonces(state []byte) (usedNonces, error) {
	nonces := usedNonces{}
	if len(state) == 0 {
		return nonces, nil
	}
	err := json.Unmarshal(state, &nonces)
	if err != nil {
		return nil, fmt.Errorf("decode the unsettled accounts: %w", err)
	}
	return nonces, nil
}

// RecordUsage implements protocol.UsageRecorder. Only a sweep with parameters of version 1 has keyCounts.
func (w *Wallet) RecordUsage(preparation protocol.Preparation, keyCounts map[uint64]int) error {
	nonces, err := decodeUsedNonces(preparation.State)
	if err != nil {
		return err
	}
	err = nonces.addBatches(preparation.Parameters, keyCounts)
	w.usedNonces.Store(&nonces)
	return err
}

// addBatches adds the nonces of a sweep with parameters of version 1, which used one account for each channel.
func (u usedNonces) addBatches(encoded []byte, keyCounts map[uint64]int) error {
	content, isVersion1 := bytes.CutPrefix(encoded, []byte{1})
	if !isVersion1 {
		return nil
	}
	var parameters struct {
		Prices   rlp.RawValue
		Accounts []struct {
			Number uint32
			Nonce  uint64
		}
		Rest []rlp.RawValue `rlp:"tail"`
	}
	err := rlp.DecodeBytes(content, &parameters)
	if err != nil {
		return fmt.Errorf("decode sweep parameters of version 1: %w", err)
	}
	for channel, keyCount := range keyCounts {
		index := int(uint32(channel)) - 1
		if 0 <= index && index < len(parameters.Accounts) {
			account := parameters.Accounts[index]
			u[account.Number] = nonceRange{account.Nonce, account.Nonce + uint64(keyCount)}
		}
	}
	return nil
}
