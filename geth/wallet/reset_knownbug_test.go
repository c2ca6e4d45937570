package wallet

import (
	"testing"

	"gossipmap/internal/platform/knownbug"
)

func TestKnownBugChainResetLeavesOldBatchUnsettled(t *testing.T) {
	// The saved batch was mined on the old chain. The reset returns its account to nonce 0.
	account := accountState{endNonce: usedNonces{1: {First: 0, End: keyCount}}.getEndNonce(1, 0)}
	knownbug.RequireSymptom(t, "geth-18", account.isUnsettled(), "the account at nonce 0 has endNonce %d", account.endNonce)
}
