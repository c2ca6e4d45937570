package findings

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/truth"
)

var (
	sweptNetworkCount = flag.Int("swept-network-count", 20, "number of networks in TestHiddenPeerIntervalsCoverTruth")
	maxPeerCount      = flag.Int("max-peer-count", 150, "size of the largest network in TestHiddenPeerIntervalsCoverTruth")
	hasDefaultSweeps  = flag.Bool("default-sweeps", false, "use reused channels for half of those networks, which is slower")
)

// drawHiddenNetwork returns a scenario with up to 75% hidden peers, which have the degrees of the others or are behind NAT.
func drawHiddenNetwork(seed int) string {
	random := rand.New(rand.NewPCG(uint64(seed), 1))
	peerCount, degree, model := 60+random.IntN(*maxPeerCount-60), drawChoice(random, 4, 6, 8, 12), drawChoice(random, append(topologyModels, "power_law")...)
	hiddenShare, linkCount, outboundCount := drawChoice(random, 0, 0, 0.02, 0.05, 0.15, 0.3, 0.5, 0.6, 0.75), peerCount*degree/2, 0
	if hiddenCount := int(hiddenShare * float64(peerCount)); hiddenCount > 0 && model != "small_world" && random.IntN(3) == 0 {
		outboundCount = drawChoice(random, 2, 4, 8)
		linkCount = hiddenCount*outboundCount + (peerCount-hiddenCount)*degree/3
	}
	// Only the default sweep excludes hidden peers that never expire a channel.
	hasReusedChannels, peerClasses := *hasDefaultSweeps && random.IntN(2) == 0, ""
	if hasReusedChannels && hiddenShare > 0 {
		peerClasses = drawChoice(random, "", "{share: 0.5, unreachable_only: true, channel_expiry: 0s}")
	}
	return fmt.Sprintf("seed: %d\nnetwork: {peers: %d, links: %d, topology: {model: %s, max_degree: %d}, unreachable_fraction: %g, unreachable_outbound_links: %d, "+
		"peer_classes: [%s], churn: {links_per_hour: %g, peers_per_hour: %g}}\nmapper: {probers: 4, reused_channels: %t}",
		seed, peerCount, linkCount, model, peerCount/2, hiddenShare, outboundCount,
		peerClasses, drawChoice(random, 0, 0.05, 0.5), drawChoice(random, 0, 0.05, 0.25), hasReusedChannels)
}

func TestHiddenPeerIntervalsCoverTruth(t *testing.T) {
	t.Parallel()
	var missCount, boundedCount int
	var lowerRatios, estimateRatios, upperRatios, upperWithoutHidden []float64
	for seed := *firstSeed; seed < *firstSeed+*sweptNetworkCount; seed++ {
		text := drawHiddenNetwork(seed)
		config, err := scenario.Parse([]byte(text), "")
		require.NoError(t, err, text)
		result, err := simulator.Run(t.Context(), config, simulator.Options{})
		require.NoError(t, err, text)
		mapped := result.Sweeps[0].Snapshot
		if mapped == nil {
			t.Logf("seed %d is refused: %s", seed, result.Sweeps[0].Reason)
			continue
		}
		hiddenCount := len(slices.DeleteFunc(result.Truth.Peers, func(peer truth.Peer) bool {
			return peer.Kind != truth.KindUnreachable || !isPresent(&peer, mapped.Window.Instant.Time())
		}))
		bounds := mapped.Coverage.HiddenRelayBounds
		if hiddenCount < bounds.Lower || bounds.Upper != nil && hiddenCount > *bounds.Upper {
			missCount++
			t.Logf("%d hidden peers are outside the interval from %d, with the estimate %.1f, in %q", hiddenCount, bounds.Lower, mapped.Coverage.EstimatedHiddenRelays, text)
		}
		if bounds.Upper == nil {
			continue
		}
		if boundedCount++; hiddenCount == 0 {
			upperWithoutHidden = append(upperWithoutHidden, float64(*bounds.Upper))
		} else if count := float64(hiddenCount); hiddenCount >= 10 {
			lowerRatios, upperRatios = append(lowerRatios, float64(bounds.Lower)/count), append(upperRatios, float64(*bounds.Upper)/count)
			estimateRatios = append(estimateRatios, mapped.Coverage.EstimatedHiddenRelays/count)
		}
	}
	getMedian := func(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
	t.Logf("%d misses, %d upper bounds; medians relative to the truth: %.2f, %.2f, %.2f; median upper bound without hidden peers: %.0f",
		missCount, boundedCount, getMedian(lowerRatios), getMedian(estimateRatios), getMedian(upperRatios), getMedian(upperWithoutHidden))
	assert.LessOrEqual(t, missCount, *sweptNetworkCount/20)
	assert.GreaterOrEqual(t, boundedCount, *sweptNetworkCount*4/5)
	assert.IsIncreasing(t, []float64{0.1, getMedian(lowerRatios), getMedian(upperRatios), 6})
	assert.Less(t, getMedian(upperWithoutHidden), 30.0)
}

func TestHiddenPeersHaveNoUpperBoundWithoutExclusiveBatches(t *testing.T) {
	t.Parallel()
	snapshots, _ := simulateSweeps(t, "network: {peers: 60, links: 240}\nmapper: {probers: 3, exclusive_channels: false}", simulator.Options{})
	assert.Nil(t, snapshots[0].Coverage.HiddenRelayBounds.Upper)
}

func TestDefaultSweepBoundsHiddenPeers(t *testing.T) {
	t.Parallel()
	config, err := scenario.Parse([]byte("network: {peers: 120, links: 600, unreachable_fraction: 0.25}\nmapper: {probers: 4}"), "")
	require.NoError(t, err)
	result, err := simulator.Run(t.Context(), config, simulator.Options{})
	require.NoError(t, err)
	require.NotNil(t, result.Sweeps[0].Snapshot, result.Sweeps[0].Reason)
	bounds := result.Sweeps[0].Snapshot.Coverage.HiddenRelayBounds
	require.NotNil(t, bounds.Upper)
	assert.IsIncreasing(t, []int{0, bounds.Lower, 30, *bounds.Upper})
}
