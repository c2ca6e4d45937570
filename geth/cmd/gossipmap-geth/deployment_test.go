package main

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/gossip"
	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/harness/measure"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/status"
)

const (
	scenarioPath       = "testdata/network.yaml"
	userSecret         = "secret of the other users"
	userCount          = 100
	fundedAccountCount = 20
	// emptyBlockCount blocks before a sweep lower the base fee by 12.5% each.
	emptyBlockCount = 20
	// defaultBudget is the default of --budget.
	defaultBudget = 10
	// roundTimeout covers the start of a sweep, or one round, on a loaded machine.
	roundTimeout = 6 * time.Minute
)

func loadTinyScenario(t *testing.T) *scenario.Scenario {
	t.Helper()
	config, err := scenario.Load(scenarioPath, "network.peers=6", "network.links=8", "mapper.coordinators=1", "mapper.probers=3")
	require.NoError(t, err)
	return config
}

// deployment is a go-ethereum network with blocks and traffic, and with coordinator and prober processes.
type deployment struct {
	config      testnet.Config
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

// newDeployment runs the test beside the others, and asserts the budget on every connection at its end. It sets config.Genesis.
func newDeployment(t *testing.T, config testnet.Config) *deployment {
	t.Helper()
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	t.Parallel()
	d := &deployment{config: config, genesisPath: writeGenesis(t, userSecret, userCount)}
	d.config.Genesis = d.loadChain(t).Genesis
	d.startNetwork(t)
	return d
}

func newTinyDeployment(t *testing.T) *deployment {
	t.Helper()
	return newDeployment(t, testnet.Config{Scenario: loadTinyScenario(t)})
}

func (d *deployment) loadChain(t *testing.T) *chain.Chain {
	t.Helper()
	privateChain, err := loadChain(d.genesisPath, []byte(testSecret))
	require.NoError(t, err)
	return privateChain
}

// startNetwork starts a chain at its genesis.
func (d *deployment) startNetwork(t *testing.T) {
	t.Helper()
	network, err := testnet.Start(d.config)
	require.NoError(t, err)
	t.Cleanup(func() {
		network.Close()
		require.LessOrEqual(t, network.GetPeakMarkedCount(), defaultBudget, "marked transactions in one second on one connection")
	})
	d.network = network
	d.fundingGas = d.fundAccounts(t, testSecret)
	require.NoError(t, network.OpenLinks(t.Context()))

	users, senders := newKeyring(t, userSecret), make([]*ecdsa.PrivateKey, userCount-1)
	for index := range senders {
		senders[index] = users.GetKey(uint32(2 + index))
	}
	failure := make(chan error)
	go func() {
		failure <- network.RunTraffic(t.Context(), senders, *transfersPerSecond, d.config.Scenario.Seed)
	}()
	t.Cleanup(func() { require.NoError(t, <-failure) })
}

// getRPCNode returns the first node with default settings.
func (d *deployment) getRPCNode() *testnet.Node { return d.network.GetNode(len(d.config.Options)) }

// fundAccounts funds the accounts of secret from the first one of userSecret, and returns the gas with which it gives them different nonces.
func (d *deployment) fundAccounts(t *testing.T, secret string) (gas uint64) {
	t.Helper()
	users, mapper, node := newKeyring(t, userSecret), newKeyring(t, secret), d.getRPCNode()
	for index := range uint32(fundedAccountCount) {
		require.NoError(t, node.Transfer(users.GetKey(1), mapper.GetAddress(1+index), params.Ether/50))
	}
	require.NoError(t, d.network.ProduceBlock(t.Context(), len(d.config.Options)))
	for index := range uint32(fundedAccountCount) {
		for range index % 3 {
			require.NoError(t, node.Transfer(mapper.GetKey(1+index), users.GetAddress(1), 1))
			gas += chain.GasPerKey
		}
	}
	for range 1 + emptyBlockCount {
		require.NoError(t, d.network.ProduceBlock(t.Context(), len(d.config.Options)))
	}
	return gas
}

func newKeyring(t *testing.T, secret string) *chain.Keyring {
	t.Helper()
	keyring, err := chain.NewKeyring([]byte(secret))
	require.NoError(t, err)
	return keyring
}

func listFundedAddresses(t *testing.T, secret string) []common.Address {
	t.Helper()
	addresses, err := newKeyring(t, secret).ListAddresses(fundedAccountCount)
	require.NoError(t, err)
	return addresses
}

func (d *deployment) startCluster(t *testing.T, secret string, coordinatorFlags ...string) {
	t.Helper()
	directory := httptest.NewServer(d.network)
	t.Cleanup(directory.Close)
	endpoint := httptest.NewServer(d.getRPCNode())
	t.Cleanup(endpoint.Close)
	flags := []string{"--directory-url", directory.URL, "--rpc-url", endpoint.URL}
	if !*usesDefaultSettings {
		flags = append(flags, "--max-link-stall=0")
	}
	processes, ctx, err := cluster.New(t.Context(), cluster.Config{
		Scenario: d.config.Scenario, LogDirectory: t.ArtifactDir(), StateDirectory: cmp.Or(d.stateDirectory, t.TempDir()), OmitsProxies: true,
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
	err = session.WaitForProbers(ctx, d.config.Scenario.Mapper.Probers)
	require.NoError(t, cmp.Or(context.Cause(ctx), err))
	d.session, d.api, d.processes, d.ctx = session, api, processes, ctx
}

// startSweep returns the function that waits for the end of the sweep. The end of the test cancels it.
func (d *deployment) startSweep() (waitForResult func(*testing.T) measure.SweepResult) {
	var result measure.SweepResult
	session, ctx, failure := d.session, d.ctx, make(chan error, 1)
	go func() {
		var err error
		result, err = session.RunSweep(ctx, measure.SweepOptions{ExtraTimeout: roundTimeout, HandleProgress: func(status.Sweep) {}})
		failure <- cmp.Or(context.Cause(ctx), err)
	}()
	return func(t *testing.T) measure.SweepResult {
		t.Helper()
		require.NoError(t, <-failure)
		return result
	}
}

func (d *deployment) runSweep(t *testing.T) measure.SweepResult {
	t.Helper()
	return d.startSweep()(t)
}

// listLayerLengths returns the number of pending transactions in each layer of each of nodes.
func listLayerLengths(nodes ...*testnet.Node) (lengths []int) {
	for _, node := range nodes {
		pending, _ := node.Pool.Content()
		for _, transactions := range pending {
			if chain.IsLayerStart(transactions[0]) {
				lengths = append(lengths, len(transactions))
			}
		}
	}
	return lengths
}

// waitForRelease returns once an origin has released a layer of the next round.
func (d *deployment) waitForRelease(t *testing.T) {
	t.Helper()
	const pollInterval = 200 * time.Millisecond
	require.Eventually(t, func() bool { return len(listLayerLengths(d.network.ListNodes()...)) == 0 }, roundTimeout, pollInterval, "the end of the round")
	require.Eventually(t, func() bool {
		return slices.Contains(listLayerLengths(d.network.ListNodes()...), gossip.CutSequenceCount)
	}, roundTimeout, pollInterval, "the release of an origin")
}
