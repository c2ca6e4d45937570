package main

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/geth/testnet"
	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/storage/archive"
)

func (d *deployment) downloadBackup(t *testing.T) []byte {
	t.Helper()
	api, err := client.New(d.api)
	require.NoError(t, err)
	defer api.Close()
	var backup bytes.Buffer
	require.NoError(t, api.DownloadBackup(d.ctx, &backup))
	return backup.Bytes()
}

// The backup precedes the sweep of the original cluster, which stops with an unsettled round. Both must use the same accounts.
func TestRestoredClusterRepeatsNoNonce(t *testing.T) {
	d := newTinyDeployment(t)
	d.startCluster(t, testSecret, "--accounts=3")
	backup := d.downloadBackup(t)
	d.startSweep()
	d.waitForRelease(t)
	d.processes.Stop()

	d.stateDirectory = t.TempDir()
	require.NoError(t, archive.Restore(filepath.Join(d.stateDirectory, "c0"), bytes.NewReader(backup)))
	d.startCluster(t, testSecret, "--accounts=3")
	d.checkCompleteMap(t, d.runSweep(t))
}

// Both chains have the same genesis and funding, so the accounts return to the nonces of the first sweep.
func TestChainResetRepeatsNoSettlement(t *testing.T) {
	d := newTinyDeployment(t)
	d.stateDirectory = t.TempDir()
	d.runSweepToGasLimit(t)
	for deadline := time.Now().Add(time.Minute); !bytes.Contains(d.downloadBackup(t), []byte(state.FinishedSweepKey)); time.Sleep(time.Second) {
		require.True(t, time.Now().Before(deadline), "no backup had the key %s within a minute", state.FinishedSweepKey)
	}
	d.processes.Stop()

	d.startNetwork(t)
	d.runSweepToGasLimit(t)
}

// The directory moves an entry to another node while all probers are down.
func TestRestartedProberDialsNoOtherNodeForEntry(t *testing.T) {
	config := loadTinyScenario(t)
	config.Faults = []scenario.Fault{{Action: scenario.ActionKill, Target: scenario.TargetProber, Count: config.Mapper.Probers}}
	d := newDeployment(t, testnet.Config{Scenario: config})
	other, err := testnet.StartNode(d.config.Genesis)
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
	d.startCluster(t, testSecret, "--directory-url", directory.URL)
	d.startSweep()
	d.waitForRelease(t)

	restart := d.processes.NewFault(0)
	_, err = restart.Apply(d.ctx, nil)
	require.NoError(t, err)
	isMoved.Store(true)
	require.NoError(t, restart.Revert(d.ctx))
	d.waitForRelease(t)
	require.Zero(t, other.GetPeakMarkedCount(), "marked transactions at the other node")
}
