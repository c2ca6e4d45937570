package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/geth/testnet"
	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/harness/measure"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/serve/status"
	"gossipmap/internal/sweep/delay"
)

const (
	testSecret = "secret of the test accounts"
	// mainVariable makes the test binary run as gossipmap-geth.
	mainVariable = "RUN_GOSSIPMAP_GETH"
)

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		main()
	}
	m.Run()
}

func runCommand(t *testing.T, command *cobra.Command, arguments ...string) (string, error) {
	t.Helper()
	var output bytes.Buffer
	command.SetOut(&output)
	command.SetErr(&output)
	command.SetArgs(arguments)
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func writeTemporaryFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o700))
	return path
}

func writeGenesis(t *testing.T, accountCount int) string {
	t.Helper()
	genesis, err := runCommand(t, newGenesisCommand(),
		"--account-secret-file", writeTemporaryFile(t, testSecret), "--accounts", fmt.Sprint(accountCount))
	require.NoError(t, err)
	return writeTemporaryFile(t, genesis)
}

// writeProgram returns a script that runs gossipmap-geth with the prober's two additional settings.
func writeProgram(t *testing.T, genesisPath string) string {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	return writeTemporaryFile(t, fmt.Sprintf("#!/bin/sh\nexport %s=1 GOSSIPMAP_GENESIS=%q GOSSIPMAP_ACCOUNT_SECRET_FILE=%q\nexec %q \"$@\"\n",
		mainVariable, genesisPath, writeTemporaryFile(t, testSecret), executable))
}

// deployment is a go-ethereum network with coordinator and prober processes.
type deployment struct {
	network *testnet.Network
	session *measure.Session
	api     client.Config
	// ctx is cancelled, with the end of its log as the cause, if a process exits.
	ctx context.Context
}

func startDeployment(t *testing.T, config *scenario.Scenario, accountCount int) *deployment {
	t.Helper()
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	t.Parallel()
	genesisPath := writeGenesis(t, accountCount)
	privateChain, err := loadChain(genesisPath, []byte(testSecret))
	require.NoError(t, err)
	network, err := testnet.Start(t.Context(), config, privateChain.Genesis)
	require.NoError(t, err)
	t.Cleanup(network.Close)
	directory := httptest.NewServer(network)
	t.Cleanup(directory.Close)

	processes, ctx, err := cluster.New(t.Context(), cluster.Config{
		Scenario: config, LogDirectory: t.ArtifactDir(), StateDirectory: t.TempDir(),
		Launch: cluster.Launch{
			Programs:         cluster.Programs{Mapper: writeProgram(t, genesisPath)},
			CoordinatorFlags: []string{"--directory-url", directory.URL, "--relay-model", delay.RelayPushOrAnnounce},
		},
	})
	require.NoError(t, err)
	t.Cleanup(processes.Stop)
	require.NoError(t, processes.StartCoordinators())
	require.NoError(t, processes.StartProbers())
	api := client.Config{URLs: processes.APIURLs}
	session, err := measure.NewSession(api)
	require.NoError(t, err)
	t.Cleanup(session.Close)
	err = session.WaitForProbers(ctx, config.Mapper.Probers)
	require.NoError(t, cmp.Or(context.Cause(ctx), err))
	return &deployment{network: network, session: session, api: api, ctx: ctx}
}

func (d *deployment) runSweep() (measure.SweepResult, error) {
	result, err := d.session.RunSweep(d.ctx, measure.SweepOptions{HandleProgress: func(status.Sweep) {}})
	return result, cmp.Or(context.Cause(d.ctx), err)
}
