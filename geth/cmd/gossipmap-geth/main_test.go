package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/params"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/harness/measure"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/status"
)

const (
	testSecret = "secret of the test accounts"
	userSecret = "secret of the other users"
	userCount  = 100
	// defaultBudget is the default of --budget.
	defaultBudget = 10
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

func writeGenesis(t *testing.T, secret string, accountCount int) string {
	t.Helper()
	genesis, err := runCommand(t, newGenesisCommand(),
		"--account-secret-file", writeTemporaryFile(t, secret), "--accounts", fmt.Sprint(accountCount))
	require.NoError(t, err)
	return writeTemporaryFile(t, genesis)
}

// writeProgram returns a script that runs gossipmap-geth with the prober's two additional settings.
func writeProgram(t *testing.T, genesisPath, secret string) string {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	return writeTemporaryFile(t, fmt.Sprintf("#!/bin/sh\nexport %s=1 GOSSIPMAP_GENESIS=%q GOSSIPMAP_ACCOUNT_SECRET_FILE=%q\nexec %q \"$@\"\n",
		mainVariable, genesisPath, writeTemporaryFile(t, secret), executable))
}

func loadTinyScenario(t *testing.T) *scenario.Scenario {
	t.Helper()
	config, err := scenario.Load(smallScenarioPath, "network.peers=6", "network.links=8", "network.unreachable_fraction=0", "mapper.coordinators=1")
	require.NoError(t, err)
	return config
}

// deployment is a go-ethereum network with coordinator and prober processes.
type deployment struct {
	config      *scenario.Scenario
	genesisPath string
	// fundingGas is what the mapper's accounts have used before the sweep.
	fundingGas uint64
	network    *testnet.Network
	session    *measure.Session
	api        client.Config
	processes  *cluster.Cluster
	// stateDirectory, unless empty, holds the disks of the next cluster.
	stateDirectory string
	// ctx is cancelled, with the end of its log as the cause, if a process exits.
	ctx context.Context
}

// newDeployment asserts the budget on every connection at the end of the test.
func newDeployment(t *testing.T, config *scenario.Scenario, genesisPath string, relayGroups [][]testnet.Relay, options ...testnet.Option) *deployment {
	t.Helper()
	d := newUnmeteredDeployment(t, config, genesisPath, relayGroups, options...)
	t.Cleanup(func() {
		require.LessOrEqual(t, d.network.GetPeakMarkedCount(), defaultBudget, "marked transactions in one second on one connection")
	})
	return d
}

func newUnmeteredDeployment(t *testing.T, config *scenario.Scenario, genesisPath string, relayGroups [][]testnet.Relay, options ...testnet.Option) *deployment {
	t.Helper()
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	t.Parallel()
	privateChain, err := loadChain(genesisPath, []byte(testSecret))
	require.NoError(t, err)
	network, err := testnet.Start(testnet.Config{Scenario: config, Genesis: privateChain.Genesis, RelayGroups: relayGroups, DropsPeers: *dropsPeers, Options: options})
	require.NoError(t, err)
	t.Cleanup(network.Close)
	return &deployment{config: config, genesisPath: genesisPath, network: network}
}

// fundAccounts funds the mapper's accounts from those of userSecret, which the genesis must
// fund, and gives them different nonces.
func (d *deployment) fundAccounts(t *testing.T, accountCount int) {
	t.Helper()
	users, mapper, node := newKeyring(t, userSecret), newKeyring(t, testSecret), d.network.ListNodes()[*smallPoolCount]
	for index := range uint32(accountCount) {
		require.NoError(t, node.Transfer(users.GetKey(1+index%userCount), mapper.GetAddress(1+index), params.Ether/20))
	}
	require.NoError(t, d.network.ProduceBlock(t.Context(), *smallPoolCount))
	for index := range uint32(accountCount) {
		for range index % 3 {
			require.NoError(t, node.Transfer(mapper.GetKey(1+index), users.GetAddress(1), 1))
			d.fundingGas += chain.GasPerKey
		}
	}
	for range 1 + *emptyBlockCount {
		require.NoError(t, d.network.ProduceBlock(t.Context(), *smallPoolCount))
	}
}

func newKeyring(t *testing.T, secret string) *chain.Keyring {
	t.Helper()
	keyring, err := chain.NewKeyring([]byte(secret))
	require.NoError(t, err)
	return keyring
}

// startTraffic produces blocks and the transactions of all users until the test ends.
func (d *deployment) startTraffic(t *testing.T) {
	t.Helper()
	users, senders := newKeyring(t, userSecret), make([]*ecdsa.PrivateKey, userCount)
	for index := range senders {
		senders[index] = users.GetKey(uint32(1 + index))
	}
	failure := make(chan error)
	go func() { failure <- d.network.RunTraffic(t.Context(), senders, *transfersPerSecond, d.config.Seed) }()
	t.Cleanup(func() { require.NoError(t, <-failure) })
}

func (d *deployment) startMapper(t *testing.T, coordinatorFlags ...string) {
	t.Helper()
	require.NoError(t, d.network.OpenLinks(t.Context()))
	d.startCluster(t, testSecret, coordinatorFlags...)
}

func (d *deployment) startCluster(t *testing.T, secret string, coordinatorFlags ...string) {
	t.Helper()
	directory := httptest.NewServer(d.network)
	t.Cleanup(directory.Close)
	endpoint := httptest.NewServer(d.network.ListNodes()[*smallPoolCount])
	t.Cleanup(endpoint.Close)
	flags := []string{"--directory-url", directory.URL, "--rpc-url", endpoint.URL}
	if !*usesDefaultSettings {
		flags = append(flags, "--max-link-stall=0", "--min-receipt-layers=16")
	}
	processes, ctx, err := cluster.New(t.Context(), cluster.Config{
		Scenario: d.config, LogDirectory: t.ArtifactDir(), StateDirectory: cmp.Or(d.stateDirectory, t.TempDir()),
		Launch: cluster.Launch{
			Programs:         cluster.Programs{Mapper: writeProgram(t, d.genesisPath, secret)},
			CoordinatorFlags: append(flags, coordinatorFlags...),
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
	err = session.WaitForProbers(ctx, d.config.Mapper.Probers)
	require.NoError(t, cmp.Or(context.Cause(ctx), err))
	d.session, d.api, d.processes, d.ctx = session, api, processes, ctx
}

func (d *deployment) runSweep() (measure.SweepResult, error) {
	result, err := d.session.RunSweep(d.ctx, measure.SweepOptions{HandleProgress: func(status.Sweep) {}})
	return result, cmp.Or(context.Cause(d.ctx), err)
}
