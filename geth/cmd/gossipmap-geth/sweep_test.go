package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/testnet"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
	"gossipmap/snapshot"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of the network of TestSweepMapsNetwork")
	listedNodeCount = flag.Int("listed-nodes", 24, "its listed nodes")
	hiddenNodeCount = flag.Int("hidden-nodes", 3, "further nodes of its topology that are not listed")
	meanDegree      = flag.Int("mean-degree", 10, "mean degree of those nodes")
	relayCount      = flag.Int("relays", 1, "hidden nodes with two links, each between two nodes without a link")
	relayPairCount  = flag.Int("relay-pairs", 2, "pairs of such nodes in parallel, each of which is close to a different end")
	relayDelay      = flag.Duration("relay-delay", 1400*time.Millisecond, "delay of the slow links of all such pairs but the first")
	smallPoolCount  = flag.Int("small-pools", 0, "nodes whose pools hold 40 transactions, and so overflow during the sweep")

	dropsPeers          = flag.Bool("drop-peers", false, "let go-ethereum's dropper close links, and wait until they are old enough for that")
	injectsFaults       = flag.Bool("faults", false, "restart a node, and kill the leader and a prober")
	transfersPerSecond  = flag.Float64("transfers-per-second", 2, "transactions of other users")
	usesDefaultSettings = flag.Bool("default-settings", false, "keep the default of --max-link-stall instead of 0")
)

// loadScenario has the faults of injectFaults.
func loadScenario(t *testing.T, listedCount, hiddenCount, degree int) *scenario.Scenario {
	t.Helper()
	nodeCount := listedCount + hiddenCount
	config, err := scenario.Load(scenarioPath, fmt.Sprint("seed=", *seed), fmt.Sprint("network.peers=", nodeCount), fmt.Sprint("network.links=", nodeCount*degree/2),
		fmt.Sprint("network.unreachable_fraction=", float64(hiddenCount)/float64(nodeCount)), fmt.Sprint("network.topology.max_degree=", min(nodeCount*2/3, degree*10/3)),
		fmt.Sprint("mapper.probers=", max(4, listedCount/100)))
	require.NoError(t, err)
	config.Faults = []scenario.Fault{
		{Action: scenario.ActionKill, Target: scenario.TargetProber, Count: 1}, {Action: scenario.ActionKill, Target: scenario.TargetLeader, Count: 1},
	}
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

// injectFaults restarts a listed node and kills a prober in the first round, and kills the leader in the second.
func (d *deployment) injectFaults(t *testing.T) {
	t.Helper()
	listedIndex := slices.IndexFunc(d.network.BuildTruth().Peers[1+len(d.config.Options):], func(peer truth.Peer) bool { return peer.Kind == truth.KindNormal })
	d.waitForRelease(t)
	_, err := d.processes.NewFault(0).Apply(d.ctx, d.session.FindLeader)
	require.NoError(t, err)
	require.NoError(t, d.network.RestartNode(t.Context(), 1+len(d.config.Options)+listedIndex, 5*time.Second))
	d.waitForRelease(t)
	_, err = d.processes.NewFault(1).Apply(d.ctx, d.session.FindLeader)
	require.NoError(t, err)
}

func TestSweepMapsNetwork(t *testing.T) {
	shrinkPool := func(_ *p2p.Config, config *ethconfig.Config) {
		config.TxPool.GlobalSlots, config.TxPool.GlobalQueue = 20, 20
	}
	d := newDeployment(t, testnet.Config{
		Scenario: loadScenario(t, *listedNodeCount, *hiddenNodeCount, *meanDegree), RelayGroups: listRelayGroups(), DropsPeers: *dropsPeers,
		Options: slices.Repeat([]testnet.Option{shrinkPool}, *smallPoolCount),
	})
	d.startCluster(t, testSecret)
	if *dropsPeers {
		time.Sleep(testnet.DropperStartTime - baseQuietTime)
	}
	waitForResult := d.startSweep()
	if *injectsFaults {
		d.injectFaults(t)
	}
	result := waitForResult(t)
	_, report := d.checkMap(t, result)
	if *smallPoolCount == 0 { // the pairs of those nodes are undecided
		assert.GreaterOrEqual(t, report.Recall.Stable.GetFraction(), 0.99, "recall")
	}
	if !*dropsPeers && *smallPoolCount == 0 {
		assert.Equal(t, report.Recall.Stable.Total, report.Recall.Stable.Count, "links found")
	}
	assert.GreaterOrEqual(t, report.Delay.Coverage.GetFraction(), 0.95, "delay coverage")
	if *usesDefaultSettings { // beside other tests, the lag of the nodes can exceed that
		assert.LessOrEqual(t, report.Delay.MedianErrorMs, 25.0, "median delay error in ms")
	}
	d.checkSettlement(t, result.Record.Cost)
}

// A link closes every 30 s, and its dialer opens another, which fetches all pending transactions.
func TestSweepMapsNetworkUnderFaultsAndChurn(t *testing.T) {
	d := newDeployment(t, testnet.Config{Scenario: loadScenario(t, 12, 2, 4), DropsPeers: true})
	d.startCluster(t, testSecret)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for random := rand.New(rand.NewPCG(*seed, 0)); ctx.Err() == nil; time.Sleep(30 * time.Second) {
			assert.NoError(t, d.network.DropLink(random))
		}
	}()
	waitForResult := d.startSweep()
	d.injectFaults(t)
	result := waitForResult(t)
	_, report := d.checkMap(t, result)
	assert.Positive(t, report.Recall.Stable.Total)
	assert.Equal(t, report.Recall.Stable.Total, report.Recall.Stable.Count, "stable links found")
	d.checkSettlement(t, result.Record.Cost)
}

func TestSweepMapsNodesWithInboundLimit(t *testing.T) {
	d := newTinyDeployment(t)
	require.NoError(t, d.network.LimitInboundConnections())
	d.startCluster(t, testSecret)
	d.checkCompleteMap(t, d.runSweep(t))
}

// Each mock is listed, and has a link to every node.
func TestOtherClientsAreUnknownAndFakeNoLink(t *testing.T) {
	d := newTinyDeployment(t)
	mocks := map[string]*testnet.MockNode{}
	for id, config := range map[string]testnet.MockConfig{"min-fee-cap": {MinFeeCap: 7}, "relays-behind-gap": {}, "rejects-gap": {RejectsGaps: true}} {
		config.State = d.getRPCNode()
		mock, err := testnet.StartMockNode(d.config.Genesis, config)
		require.NoError(t, err)
		defer mock.Close()
		mocks[id] = mock
		d.network.AddEntry(id, mock.GetURL())
		for _, node := range d.network.ListNodes() {
			require.NoError(t, mock.ConnectFrom(node))
			require.Eventually(t, func() bool { return node.HasPeer(mock.GetURL()) }, time.Minute, 50*time.Millisecond)
		}
	}
	d.startCluster(t, testSecret)
	published := d.checkCompleteMap(t, d.runSweep(t))
	for id, mock := range mocks {
		index := slices.IndexFunc(published.Peers, func(peer snapshot.Peer) bool { return peer.ID == id })
		require.GreaterOrEqual(t, index, 0, id)
		assert.Equal(t, snapshot.StatusUnknown, published.Peers[index].Status, id)
		assert.WithinRange(t, mock.GetLastWriteTime(), published.Window.Start.Time(), published.Window.Instant.Time(), "the last write to %s", id)
	}
}
