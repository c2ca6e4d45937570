package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/geth/testnet"
	"gossipmap/internal/platform/knownbug"
)

// waitForBatches returns once node holds batchCount released batches of the first accounts of testSecret.
func waitForBatches(t *testing.T, node *testnet.Node, batchCount uint32) {
	t.Helper()
	for number := range batchCount {
		address := newKeyring(t, testSecret).GetAddress(1 + number)
		require.Eventually(t, func() bool { return node.Pool.PoolNonce(address) > 1 }, 3*time.Minute, 100*time.Millisecond)
	}
}

// A restarted node has an empty pool, like a new one.
func TestKnownBugNewLinkFetchesAllPendingBatches(t *testing.T) {
	const batchCount = 4
	d := newDeployment(t, loadTinyScenario(t), writeGenesis(t, testSecret, defaultAccountCount), nil)
	d.startMapper(t)
	go func() { _, _ = d.runSweep() }() // the end of the test cancels it
	neighbor := d.network.ListNodes()[0]
	waitForBatches(t, neighbor, batchCount)

	privateChain, err := loadChain(d.genesisPath, []byte(testSecret))
	require.NoError(t, err)
	joiner, err := testnet.StartNode(privateChain.Genesis)
	require.NoError(t, err)
	defer joiner.Close()
	route, err := joiner.ConnectTo(t.Context(), neighbor, time.Millisecond)
	require.NoError(t, err)
	defer route.Close()
	waitForBatches(t, joiner, batchCount)
	peakCount := joiner.GetPeakMarkedCount()
	knownbug.RequireSymptom(t, "geth-1", peakCount > defaultBudget, "the new link has carried %d marked transactions in one second", peakCount)
}
