package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/internal/platform/knownbug"
)

// waitForBatches returns once node holds batchCount released batches of the first accounts of secret.
func waitForBatches(t *testing.T, node *testnet.Node, secret string, batchCount uint32) {
	t.Helper()
	for number := range batchCount {
		address := newKeyring(t, secret).GetAddress(1 + number)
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
	waitForBatches(t, neighbor, testSecret, batchCount)

	privateChain, err := loadChain(d.genesisPath, []byte(testSecret))
	require.NoError(t, err)
	joiner, err := testnet.StartNode(privateChain.Genesis)
	require.NoError(t, err)
	defer joiner.Close()
	route, err := joiner.ConnectTo(t.Context(), neighbor, time.Millisecond)
	require.NoError(t, err)
	defer route.Close()
	waitForBatches(t, joiner, testSecret, batchCount)
	peakCount := joiner.GetPeakMarkedCount()
	knownbug.RequireSymptom(t, "geth-1", peakCount > defaultBudget, "the new link has carried %d marked transactions in one second", peakCount)
}

func TestKnownBugTwoClustersSweepTogether(t *testing.T) {
	shared, err := chain.Generate([]byte(testSecret), userCount)
	require.NoError(t, err)
	other, err := chain.Generate([]byte(userSecret), userCount)
	require.NoError(t, err)
	maps.Copy(shared.Genesis.Alloc, other.Genesis.Alloc)
	genesis, err := json.Marshal(shared.Genesis)
	require.NoError(t, err)
	first := newUnmeteredDeployment(t, loadTinyScenario(t), writeTemporaryFile(t, string(genesis)), nil)
	first.startMapper(t)
	go func() { _, _ = first.runSweep() }() // the end of the test cancels it
	node := first.network.ListNodes()[0]
	waitForBatches(t, node, testSecret, 1)

	second := &deployment{config: first.config, genesisPath: first.genesisPath, network: first.network}
	second.startCluster(t, userSecret)
	go func() { _, _ = second.runSweep() }()
	waitForBatches(t, node, userSecret, 1)
	countAccounts := func(secret string) (count uint32) {
		for keyring := newKeyring(t, secret); node.Pool.PoolNonce(keyring.GetAddress(1+count)) > 0; {
			count++
		}
		return count
	}
	earlierCount := countAccounts(testSecret)
	waitForBatches(t, node, userSecret, 4)
	laterCount := countAccounts(testSecret)
	knownbug.RequireSymptom(t, "geth-9", laterCount > earlierCount, "while the second cluster released 3 batches, the first went from %d to %d", earlierCount, laterCount)
}

// The sweep should be refused instead.
func TestKnownBugProbersExitWithoutAccounts(t *testing.T) {
	d := newDeployment(t, loadTinyScenario(t), writeGenesis(t, testSecret, 1), nil)
	d.startMapper(t)
	_, err := d.runSweep()
	knownbug.RequireSymptom(t, "geth-9", d.ctx.Err() != nil && strings.Contains(fmt.Sprint(err), "no funded account for batch 2"), "a process has exited: %t", d.ctx.Err() != nil)
}

func TestKnownBugGasHasNoDefaultLimit(t *testing.T) {
	limit := newCoordinatorCommand().Flags().Lookup("max-gas").DefValue
	knownbug.RequireSymptom(t, "geth-9", limit == "0", "--max-gas defaults to %s", limit)
}
