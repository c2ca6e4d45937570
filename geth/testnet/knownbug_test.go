package testnet

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/knownbug"
)

// The pushed releases and versions of two rounds are one default period apart, behind a backlog of other transactions.
func TestKnownBugCongestedLinkDeliversTwoBurstsTogether(t *testing.T) {
	const burstSize, budget, period = 6, 10, 110 * time.Second
	if testing.Short() {
		t.Skip("waits for one period of rounds")
	}
	f := startLinkedNetwork(t, false, 2, 1)
	f.CongestLinks(8 * time.Second)
	for range 18 {
		require.NoError(t, f.GetNode(0).Transfer(f.chain.Keyring.GetKey(3), common.Address{1}, 1))
		time.Sleep(200 * time.Millisecond) // each transfer needs its own frame
	}
	f.addMarked(t, f.GetNode(0), f.chain.Keyring.GetKey(1), burstSize)
	time.Sleep(period)
	last := f.addMarked(t, f.GetNode(0), f.chain.Keyring.GetKey(2), burstSize)
	f.CongestLinks(0)
	f.waitForSpread(t, last)
	_, closed := f.listLinks()
	require.Empty(t, closed)
	peakCount := f.GetPeakMarkedCount()
	knownbug.RequireSymptom(t, "geth-33", peakCount > budget, "the link has carried %d marked transactions in one second", peakCount)
}
