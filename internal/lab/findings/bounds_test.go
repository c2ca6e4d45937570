package findings

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

func TestBoundsHoldDespiteHiddenPeers(t *testing.T) {
	for _, network := range []string{
		"peers: 300, links: 1200, unreachable_fraction: 0.7",
		"peers: 150, links: 300, unreachable_fraction: 0.2, topology: {model: power_law, max_degree: 30}, directory: {dead_fraction: 0.3}",
	} {
		t.Run(network, func(t *testing.T) {
			t.Parallel()
			text := fmt.Sprintf("network: {%s, churn: {links_per_hour: 0}}\nmapper: {probers: 4}", network)
			snapshots, history := simulateSweeps(t, text, simulator.Options{})
			assert.Greater(t, checkBounds(t, snapshots[0], history), 10, "findings that differ from the truth")
		})
	}
}

// checkBounds checks each statement of the findings on mapped against the whole true network.
// A quantity without a bound is stated as exact.
func checkBounds(t *testing.T, mapped *snapshot.Snapshot, history *truth.Truth) (differenceCount int) {
	stated, bounds := listQuantities(t, mapped, mapped)
	trueValues, _ := listQuantities(t, buildTrueSnapshot(history, mapped.Window.Instant), mapped)
	for name, value := range stated {
		switch quantity := strings.Fields(name)[0]; {
		case bounds[quantity] == finding.BoundAtMost, quantity == "broadcast":
			assert.LessOrEqual(t, trueValues[name], value, name)
		case bounds[quantity] == finding.BoundAtLeast:
			assert.GreaterOrEqual(t, trueValues[name], value, name)
		case bounds[quantity] != finding.BoundMapOnly:
			assert.InDelta(t, trueValues[name], value, 1e-9, name)
		}
		if trueValues[name] != value {
			differenceCount++
		}
	}
	return differenceCount
}

// listQuantities analyzes source, and counts only the peers and links of mapped. The first word of each key is a key of the bounds.
func listQuantities(t *testing.T, source, mapped *snapshot.Snapshot) (map[string]float64, map[string]finding.Bound) {
	analyzer, metrics := analyzeSnapshot(t, source)
	sourceIndex, mappedIndex, values := query.NewIndex(source), query.NewIndex(mapped), metrics.ListScalars()
	peers := slices.DeleteFunc(slices.Clone(mapped.Peers), func(peer snapshot.Peer) bool { return peer.Status != snapshot.StatusMeasured })
	countLinkedPeers := func(ids []string) float64 {
		return float64(len(slices.DeleteFunc(ids, func(id string) bool {
			neighborhood, _ := mappedIndex.GetNeighborhood(id)
			return len(neighborhood.Neighbors) == 0
		})))
	}
	values["articulation_point_count"] = countLinkedPeers(metrics.ArticulationPoints)
	values["bridge_count"] = float64(len(slices.DeleteFunc(metrics.Bridges, func(ends [2]string) bool {
		pair, _ := mappedIndex.GetPair(ends[0], ends[1])
		return pair.State != query.StateLinked
	})))
	for _, broadcast := range metrics.Broadcast[:3] { // the last peer can be a hidden one
		values[fmt.Sprint("broadcast to ", broadcast.ReachedPercent)] = max(broadcast.MeanMilliseconds, broadcast.MeanUpperMilliseconds)
	}
	for index, peer := range peers[:8] {
		neighborhood, err := sourceIndex.GetNeighborhood(peer.ID)
		require.NoError(t, err)
		values["mean_degree of "+peer.ID] = float64(len(neighborhood.Neighbors))
		cut, err := analyzer.FindCut(t.Context(), finding.Selection{Peers: []string{peer.ID}}, finding.Selection{Peers: []string{peers[index+1].ID}})
		require.NoError(t, err)
		values["cut of links from "+peer.ID], values["cut of peers from "+peer.ID] = float64(len(cut.Links)), float64(len(cut.Peers))
		if _, isComputed := values["disconnection without "+peer.Region]; !isComputed {
			whatIf, err := analyzer.ComputeWhatIf(t.Context(), finding.Selection{Attributes: []string{"region=" + peer.Region}})
			require.NoError(t, err)
			values["disconnection without "+peer.Region] = countLinkedPeers(append(whatIf.DisconnectedPeers, whatIf.PossiblyDisconnectedPeers...))
			values["largest_component_size without "+peer.Region] = float64(whatIf.After.Components.LargestSize)
		}
	}
	return values, analyzer.GetBasis().Bounds
}
