package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/archive"
)

// twoBatchGas admits two batches of the largest size.
const twoBatchGas = 20 * chain.GasPerKey

// runSweepToGasLimit returns the gas of a sweep that has released a batch before --max-gas refused it.
func (d *deployment) runSweepToGasLimit(t *testing.T) uint64 {
	t.Helper()
	result, err := d.runSweep()
	require.NoError(t, err)
	require.Equal(t, measurement.RefusalCost, result.Record.ReasonCode, result.Record.Reason)
	return result.Record.Cost
}

func (d *deployment) downloadBackup(t *testing.T) []byte {
	t.Helper()
	api, err := client.New(d.api)
	require.NoError(t, err)
	defer api.Close()
	var backup bytes.Buffer
	require.NoError(t, api.DownloadBackup(d.ctx, &backup))
	return backup.Bytes()
}

// The backup precedes the sweep of the original cluster, which stops with unsettled batches.
func TestRestoredClusterRepeatsNoNonce(t *testing.T) {
	d := newDeployment(t, loadTinyScenario(t), writeGenesis(t, userSecret, userCount), nil)
	d.fundAccounts(t, fundedAccountCount)
	d.startMapper(t)
	d.startTraffic(t)
	backup := d.downloadBackup(t)
	original, node := *d, d.network.ListNodes()[0]
	go func() { _, _ = original.runSweep() }()
	keyring := newKeyring(t, testSecret)
	require.Eventually(t, func() bool { // account 3 is staged after the release of account 2
		_, queued := node.Pool.ContentFrom(keyring.GetAddress(3))
		return len(queued) > 0
	}, 3*time.Minute, 100*time.Millisecond)
	d.processes.Stop()

	d.stateDirectory = t.TempDir()
	require.NoError(t, archive.Restore(filepath.Join(d.stateDirectory, "c0"), bytes.NewReader(backup)))
	d.startCluster(t, testSecret)
	result, err := d.runSweep()
	require.NoError(t, err)
	require.Equal(t, measurement.OutcomePublished, result.Record.Outcome, result.Record.Reason)
	report := d.scoreSnapshot(t, result.Record.Snapshot)
	require.Empty(t, report.ListBrokenPromises())
	require.Equal(t, d.config.Network.Links, report.Recall.Stable.Count)
}

// Both chains have the same genesis and funding, so the accounts return to the nonces of the first sweep.
func TestChainResetRepeatsNoSettlement(t *testing.T) {
	first := newDeployment(t, loadTinyScenario(t), writeGenesis(t, userSecret, userCount), nil)
	first.stateDirectory = t.TempDir()
	runSettledSweep := func(d *deployment) {
		d.fundAccounts(t, 20)
		d.startMapper(t, "--max-gas", fmt.Sprint(twoBatchGas))
		d.startTraffic(t)
		d.checkSettlement(t, d.runSweepToGasLimit(t))
	}
	runSettledSweep(first)
	for deadline := time.Now().Add(time.Minute); !bytes.Contains(first.downloadBackup(t), []byte(state.FinishedSweepKey)); time.Sleep(time.Second) {
		require.True(t, time.Now().Before(deadline), "no backup had the key %s within a minute", state.FinishedSweepKey)
	}
	first.processes.Stop()

	privateChain, err := loadChain(first.genesisPath, []byte(testSecret))
	require.NoError(t, err)
	network, err := testnet.Start(testnet.Config{Scenario: first.config, Genesis: privateChain.Genesis})
	require.NoError(t, err)
	t.Cleanup(network.Close)
	runSettledSweep(&deployment{config: first.config, genesisPath: first.genesisPath, network: network, stateDirectory: first.stateDirectory})
}

// The directory moves an entry to another node while all probers are down.
func TestRestartedProberDialsNoOtherNodeForEntry(t *testing.T) {
	config := loadTinyScenario(t)
	config.Faults = []scenario.Fault{{Action: scenario.ActionKill, Target: scenario.TargetProber, Count: config.Mapper.Probers}}
	d := newDeployment(t, config, writeGenesis(t, testSecret, defaultAccountCount), nil)
	privateChain, err := loadChain(d.genesisPath, []byte(testSecret))
	require.NoError(t, err)
	other, err := testnet.StartNode(privateChain.Genesis)
	require.NoError(t, err)
	defer other.Close()
	var isMoved atomic.Bool
	directory := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		d.network.ServeHTTP(recorder, request)
		var listing gossip.Directory
		if json.Unmarshal(recorder.Body.Bytes(), &listing) == nil && isMoved.Load() {
			listing.Peers[1].Address = other.GetURL()
		}
		_ = json.NewEncoder(writer).Encode(listing) // the client detects a truncated document
	}))
	defer directory.Close()
	d.startMapper(t, "--directory-url", directory.URL)
	go func() { _, _ = d.runSweep() }() // the end of the test cancels it
	node := d.network.ListNodes()[0]
	waitForBatches(t, node, 1)

	restart := d.processes.NewFault(0)
	_, err = restart.Apply(d.ctx, nil)
	require.NoError(t, err)
	isMoved.Store(true)
	require.NoError(t, restart.Revert(d.ctx))
	laterAddress := newKeyring(t, testSecret).GetAddress(5) // at most 2 batches were queued at the restart
	require.Eventually(t, func() bool { return node.Pool.PoolNonce(laterAddress) > 1 || other.GetPeakMarkedCount() > 0 }, 5*time.Minute, 100*time.Millisecond)
	require.Zero(t, other.GetPeakMarkedCount(), "marked transactions at the other node")
}
