package main

import (
	"encoding/json"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/internal/measurement"
)

func TestSecondClusterWaitsForRunningSweep(t *testing.T) {
	shared, err := chain.Generate([]byte(testSecret), userCount)
	require.NoError(t, err)
	other, err := chain.Generate([]byte(userSecret), userCount)
	require.NoError(t, err)
	maps.Copy(shared.Genesis.Alloc, other.Genesis.Alloc)
	genesis, err := json.Marshal(shared.Genesis)
	require.NoError(t, err)
	first := newDeployment(t, loadTinyScenario(t), writeTemporaryFile(t, string(genesis)), nil)
	first.startMapper(t)
	go func() { _, _ = first.runSweep() }() // the end of the test cancels it
	node := first.network.ListNodes()[0]
	waitForBatches(t, node, 1)

	second := &deployment{config: first.config, genesisPath: first.genesisPath, network: first.network}
	second.startCluster(t, userSecret)
	go func() { _, _ = second.runSweep() }()
	waitForBatches(t, node, 7)
	require.Zero(t, node.Pool.PoolNonce(other.Keyring.GetAddress(1)), "pending transactions of the second cluster")
}

func TestSweepIsRefusedWhenAccountsAreExhausted(t *testing.T) {
	d := newDeployment(t, loadTinyScenario(t), writeGenesis(t, testSecret, 2), nil)
	d.startMapper(t)
	result, err := d.runSweep()
	require.NoError(t, err)
	require.Equal(t, measurement.RefusalCost, result.Record.ReasonCode, result.Record.Reason)
}

func TestSweepIsRefusedWithoutRPCURL(t *testing.T) {
	d := newDeployment(t, loadTinyScenario(t), writeGenesis(t, testSecret, 1), nil)
	d.startMapper(t, "--rpc-url=")
	result, err := d.runSweep()
	require.NoError(t, err)
	require.Equal(t, errMissingRPCURL.Error(), result.Record.Reason)
	require.Zero(t, d.network.GetPeakMarkedCount())
}

func TestCoordinatorHasSafeDefaults(t *testing.T) {
	for name, expected := range map[string]string{"max-gas": "60000000", "max-link-stall": "30s", "min-receipt-layers": "64"} {
		require.Equal(t, expected, newCoordinatorCommand().Flag(name).DefValue, name)
	}
}
