package main

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/internal/evidence"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
	"gossipmap/snapshot"
)

const (
	smallScenarioPath  = "testdata/small.yaml"
	fundedAccountCount = 300
)

var (
	scenarioPath    = flag.String("scenario", smallScenarioPath, "scenario of TestSweepMapsNetwork")
	seed            = flag.Uint64("seed", 1, "seed of that scenario")
	hiddenNodeCount = flag.Int("hidden-nodes", 3, "further nodes of the scenario's topology that are not listed")
	relayCount      = flag.Int("relays", 1, "hidden nodes with two links, each between two nodes without a link")
	relayPairCount  = flag.Int("relay-pairs", 2, "pairs of such nodes in parallel, each of which is close to a different end")
	relayDelay      = flag.Duration("relay-delay", 700*time.Millisecond, "delay of the slow links of all such pairs but the first")
	smallPoolCount  = flag.Int("small-pools", 0, "nodes whose pools hold 200 transactions, and so overflow during the sweep")
	emptyBlockCount = flag.Int("empty-blocks", 60, "blocks before the sweep, each of which lowers the base fee by 12.5%")

	dropsPeers          = flag.Bool("drop-peers", false, "let go-ethereum's dropper close links that are over 10 minutes old")
	transfersPerSecond  = flag.Float64("transfers-per-second", 10, "transactions of other users")
	usesDefaultSettings = flag.Bool("default-settings", false, "keep the defaults of --max-link-stall and --min-receipt-layers, with which a map takes over an hour")
)

// loadScenario adds the hidden nodes at the scenario's mean degree.
func loadScenario(t *testing.T) *scenario.Scenario {
	t.Helper()
	config, err := scenario.Load(*scenarioPath, fmt.Sprint("seed=", *seed))
	require.NoError(t, err)
	network := &config.Network
	network.Links += network.Links * *hiddenNodeCount / network.Peers
	network.Peers += *hiddenNodeCount
	network.UnreachableFraction = float64(*hiddenNodeCount) / float64(network.Peers)
	return config
}

func listRelayGroups() [][]testnet.Relay {
	const shortDelay = 5 * time.Millisecond
	groups := slices.Repeat([][]testnet.Relay{{{shortDelay, 4 * shortDelay}}}, *relayCount)
	for index := range *relayPairCount {
		longDelay := *relayDelay
		if index == 0 {
			longDelay = 50 * time.Millisecond
		}
		groups = append(groups, []testnet.Relay{{shortDelay, longDelay}, {longDelay, shortDelay}})
	}
	return groups
}

func TestSweepMapsNetwork(t *testing.T) {
	shrinkPool := func(_ *p2p.Config, config *ethconfig.Config) {
		config.TxPool.GlobalSlots, config.TxPool.GlobalQueue = 100, 100
	}
	options := slices.Repeat([]testnet.Option{shrinkPool}, *smallPoolCount)
	d := newDeployment(t, loadScenario(t), writeGenesis(t, userSecret, userCount), listRelayGroups(), options...)
	d.fundAccounts(t, fundedAccountCount)
	d.startMapper(t)
	d.startTraffic(t)

	result, err := d.runSweep()
	require.NoError(t, err)
	record := result.Record
	require.Equal(t, measurement.OutcomePublished, record.Outcome, record.Reason)
	t.Logf("seed %d: %d nodes mapped in %.0f s, with %d batches, %d layers and %d gas", *seed, len(d.network.ListNodes()),
		result.EndedAt.Sub(result.RequestedAt).Seconds(), record.BatchCount, record.LayerCount, record.Cost)

	d.verifyEvidence(t, record.Snapshot)
	report := d.scoreSnapshot(t, record.Snapshot)
	t.Logf("false links %d, false absences %d, recall %s, delay coverage %s, median error %.1f ms, median half-width %.1f ms",
		report.FalseLinks.Count, report.FalseAbsences.Count, report.Recall.Stable,
		report.Delay.Coverage, report.Delay.MedianErrorMs, report.Delay.MedianHalfWidthMs)
	assert.Zero(t, report.FalseLinks)
	assert.Zero(t, report.FalseAbsences)
	assert.Empty(t, report.ListBrokenPromises())
	assert.Greater(t, d.network.GetPeakMarkedCount(), defaultBudget/2, "the meter must count the sweep's transactions")
	if *scenarioPath == smallScenarioPath && *relayCount+*relayPairCount > 1 {
		published, _ := d.downloadSnapshot(t, record.Snapshot)
		assert.Contains(t, strings.Join(published.Quality.Reasons, "; "), "candidate links are undecided", "pairs that fail the receipt test count")
	}
	if *smallPoolCount > 0 {
		return // the pairs of those nodes are undecided
	}
	assert.GreaterOrEqual(t, report.Recall.Stable.GetFraction(), 0.99, "recall")
	if *scenarioPath == smallScenarioPath {
		assert.Equal(t, report.Recall.Stable.Total, report.Recall.Stable.Count, "links found")
	}
	assert.GreaterOrEqual(t, report.Delay.Coverage.GetFraction(), 0.95, "delay coverage")
	d.checkSettlement(t, record.Cost)
}

func TestSweepWithGenesisAccountsAndInboundLimit(t *testing.T) {
	d := newDeployment(t, loadTinyScenario(t), writeGenesis(t, testSecret, defaultAccountCount), nil)
	require.NoError(t, d.network.LimitInboundConnections())
	d.startMapper(t, "--relay-model", "push-or-announce")
	result, err := d.runSweep()
	require.NoError(t, err)
	require.Equal(t, measurement.OutcomePublished, result.Record.Outcome, result.Record.Reason)
	report := d.scoreSnapshot(t, result.Record.Snapshot)
	assert.Empty(t, report.ListBrokenPromises())
	assert.Equal(t, d.config.Network.Links, report.Recall.Stable.Count)
}

func TestSweepStopsAtGasLimit(t *testing.T) {
	const maxGas = 20 * chain.GasPerKey
	d := newDeployment(t, loadTinyScenario(t), writeGenesis(t, userSecret, userCount), nil)
	d.fundAccounts(t, 20)
	d.startMapper(t, "--max-gas", fmt.Sprint(maxGas))
	result, err := d.runSweep()
	require.NoError(t, err)
	require.Equal(t, measurement.OutcomeRefused, result.Record.Outcome)
	require.Contains(t, result.Record.Reason, "gas")
	require.LessOrEqual(t, result.Record.Cost, maxGas)
	d.checkSettlement(t, result.Record.Cost)
}

func TestProbersConnectWithPrintedKeys(t *testing.T) {
	d := newDeployment(t, loadTinyScenario(t), writeGenesis(t, testSecret, defaultAccountCount), nil)
	d.startMapper(t)
	output, err := runCommand(t, newEnodesCommand(), "--account-secret-file", writeTemporaryFile(t, testSecret), "p0")
	require.NoError(t, err)
	go func() { _, _ = d.runSweep() }() // the end of the test cancels it
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(d.network.ListNodes(), func(node *testnet.Node) bool { return node.HasPeer(strings.TrimSpace(output)) })
	}, time.Minute, 100*time.Millisecond)
}

func TestSweepRefusesNodeThatRelaysStagedVersions(t *testing.T) {
	checkStagingRefusal(t, testnet.MockConfig{})
}

// geth-28: the pool reaches 10 transactions with the flood frame, which therefore has no witness.
func TestSweepRefusesRelayingNodeWithALateWitness(t *testing.T) {
	checkStagingRefusal(t, testnet.MockConfig{SinglePeerPoolSize: 10})
}

func checkStagingRefusal(t *testing.T, config testnet.MockConfig) {
	t.Helper()
	d := newDeployment(t, loadTinyScenario(t), writeGenesis(t, testSecret, defaultAccountCount), nil)
	privateChain, err := loadChain(d.genesisPath, []byte(testSecret))
	require.NoError(t, err)
	mock, err := testnet.StartMockNode(privateChain.Genesis, config)
	require.NoError(t, err)
	defer mock.Close()
	d.network.AddEntry("other-client", mock.GetURL())
	d.startMapper(t)
	result, err := d.runSweep()
	require.NoError(t, err)
	require.Equal(t, calibrate.RefusalStaging, result.Record.ReasonCode, result.Record.Reason)
	require.Contains(t, result.Record.Reason, "other-client")
}

// checkSettlement produces blocks until the mapper has no pending transaction, and compares their gas with reportedGas.
func (d *deployment) checkSettlement(t *testing.T, reportedGas uint64) {
	t.Helper()
	addresses, err := newKeyring(t, testSecret).ListAddresses(fundedAccountCount)
	require.NoError(t, err)
	node := d.network.ListNodes()[0]
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.NoError(c, d.network.ProduceBlock(t.Context(), 0))
		for _, address := range addresses {
			require.Equal(c, node.Pool.Nonce(address), node.Pool.PoolNonce(address))
		}
	}, 2*time.Minute, 2*time.Second)
	minedGas := node.SumGas(addresses) - d.fundingGas
	t.Logf("mined %d gas", minedGas)
	assert.LessOrEqual(t, minedGas, reportedGas)
	const maxBatchGas = 10 * chain.GasPerKey
	assert.LessOrEqual(t, reportedGas-minedGas, min(reportedGas/2, 2*maxBatchGas), "only the two queued batches can cost nothing")
}

func (d *deployment) downloadSnapshot(t *testing.T, number uint64) (*snapshot.Snapshot, []byte) {
	t.Helper()
	document, err := d.session.DownloadSnapshot(d.ctx, number)
	require.NoError(t, err)
	published, err := snapshot.Decode(document)
	require.NoError(t, err)
	return published, document
}

func (d *deployment) scoreSnapshot(t *testing.T, number uint64) *score.Report {
	t.Helper()
	published, document := d.downloadSnapshot(t, number)
	actual := d.network.BuildTruth()
	require.True(t, *dropsPeers || !slices.ContainsFunc(actual.Links, func(link truth.Link) bool { return !link.Down.IsZero() }), "a link has closed")
	var rows bytes.Buffer
	require.NoError(t, actual.Write(&rows))
	writeArtifact(t, "snapshot.json", document)
	writeArtifact(t, "truth.jsonl", rows.Bytes())
	t.Logf("expected false links %.2g, quality %+v", published.Coverage.ExpectedFalseLinks, published.Quality)
	report := score.Evaluate(published, actual, score.Options{Scenario: d.config})
	actual.Links = slices.DeleteFunc(actual.Links, func(link truth.Link) bool { return link.DelayMs <= 400 })
	slow := score.Evaluate(published, actual, score.Options{})
	t.Logf("links slower than 400 ms: recall %s, delay coverage %s, median error %.1f ms", slow.Recall.Stable, slow.Delay.Coverage, slow.Delay.MedianErrorMs)
	return report
}

func (d *deployment) verifyEvidence(t *testing.T, number uint64) {
	t.Helper()
	api, err := client.New(d.api)
	require.NoError(t, err)
	defer api.Close()
	var archive bytes.Buffer
	require.NoError(t, api.DownloadEvidence(d.ctx, number, &archive))
	writeArtifact(t, evidence.GetFileName(number), archive.Bytes())
	report, err := evidence.VerifyArchive(&archive)
	require.NoError(t, err)
	assert.True(t, report.Verified, report.Reason)
}

func writeArtifact(t *testing.T, name string, content []byte) {
	t.Helper()
	require.NoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), name), content, 0o644))
}
