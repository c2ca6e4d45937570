package testnet

import (
	"context"
	"crypto/ecdsa"
	"flag"
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	listedCount        = flag.Int("listed-nodes", 0, "listed nodes of TestLargeNetwork, which adds a tenth as many hidden ones; 0 skips the test")
	seed               = flag.Uint64("seed", 1, "seed of that network")
	transfersPerSecond = flag.Float64("transfers-per-second", 0.25, "transactions of its users")
)

// newUsageLogger returns a function that logs the time and the CPU time since its previous call, and the peak memory.
func newUsageLogger(t *testing.T) func(step string) {
	previousAt, previousCPUTime := time.Now(), time.Duration(0)
	return func(step string) {
		var usage syscall.Rusage
		require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		t.Logf("%s: %.1f s, %.1f CPU-s, peak memory %.1f GiB, %d goroutines", step,
			time.Since(previousAt).Seconds(), (cpuTime - previousCPUTime).Seconds(), float64(usage.Maxrss)/(1<<20), runtime.NumGoroutine())
		previousAt, previousCPUTime = time.Now(), cpuTime
	}
}

// TestLargeNetwork runs a network of mean degree 30 with blocks and traffic, until the droppers have closed links.
func TestLargeNetwork(t *testing.T) {
	if *listedCount == 0 {
		t.Skip("takes over 12 minutes; needs -listed-nodes")
	}
	const meanDegree, dropperTime = 30, 2 * time.Minute
	logUsage, nodeCount := newUsageLogger(t), *listedCount*11/10
	linkCount := nodeCount * meanDegree / 2
	f := startNetwork(t, true, fmt.Sprint("seed=", *seed), fmt.Sprint("network.peers=", nodeCount), fmt.Sprint("network.links=", linkCount),
		fmt.Sprint("network.unreachable_fraction=", 1.0/11), "network.topology.max_degree=100")
	require.Len(t, f.directory.Peers, *listedCount)
	logUsage(fmt.Sprint(nodeCount, " nodes"))
	require.NoError(t, f.OpenLinks(t.Context()))
	openedAt := time.Now()
	logUsage(fmt.Sprint(linkCount, " links"))
	f.waitForSpread(t, f.addMarked(t, f.GetNode(0), f.chain.Keyring.GetKey(1), 1))
	logUsage("one transaction at all nodes")
	require.NoError(t, f.ProduceBlock(t.Context(), 0))
	logUsage("one block at all nodes")

	var senders []*ecdsa.PrivateKey
	for number := range uint32(accountCount / 2) {
		senders = append(senders, f.chain.Keyring.GetKey(accountCount-number))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var traffic errgroup.Group
	traffic.Go(func() error { return f.RunTraffic(ctx, senders, *transfersPerSecond, *seed) })
	defer func() { cancel(); require.NoError(t, traffic.Wait()) }()
	time.Sleep(time.Minute)
	logUsage("traffic")
	require.NoError(t, f.RestartNode(t.Context(), nodeCount-1, 5*time.Second))
	f.waitForSpread(t, f.addMarked(t, f.GetNode(0), f.chain.Keyring.GetKey(2), 9))
	_, closedBefore := f.listLinks()
	logUsage(fmt.Sprintf("a restart that closed %d links, and 9 transactions at all nodes", len(closedBefore)))

	time.Sleep(time.Until(openedAt.Add(DropperStartTime)))
	_, closedBefore = f.listLinks()
	logUsage(fmt.Sprintf("traffic until all links are 10 minutes old, with %d closed links", len(closedBefore)))
	time.Sleep(dropperTime)
	open, closed := f.listLinks()
	logUsage(fmt.Sprintf("traffic with %d further closed links, and %d open ones", len(closed)-len(closedBefore), len(open)))
	t.Logf("%d blocks, at most %d marked transactions in a second", len(f.GetNode(0).listBlocks()), f.GetPeakMarkedCount())
	// A node drops a peer every 5 minutes on average.
	require.InEpsilon(t, float64(nodeCount)*dropperTime.Minutes()/5, len(closed)-len(closedBefore), 0.5, "dropped links")
	require.InEpsilon(t, linkCount, len(open), 0.01, "open links")
}
