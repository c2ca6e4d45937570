package findings

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
)

// A hidden peer with one link relays nothing, so no sweep can detect it.
func TestFindingsAreBoundsWithoutDetectedHiddenPeer(t *testing.T) {
	t.Parallel()
	undetectedCount := 0
	for seed := 1; seed <= 6; seed++ {
		text := fmt.Sprintf("seed: %d\nnetwork: {peers: 30, links: 36, unreachable_fraction: 0.04, churn: {links_per_hour: 0}}\nmapper: {probers: 3}", seed)
		snapshots, history := simulateSweeps(t, text, simulator.Options{})
		if snapshots[0].Coverage.EstimatedHiddenRelays > 0 {
			continue
		}
		analyzer, stated := analyzeSnapshot(t, snapshots[0])
		if _, actual := analyzeSnapshot(t, buildTrueSnapshot(history, snapshots[0].Window.Instant)); actual.Components.LargestSize > stated.Components.LargestSize {
			undetectedCount++
			require.EqualValues(t, "at_least", analyzer.GetBasis().Bounds["largest_component_size"], "seed %d", seed)
		}
	}
	require.Positive(t, undetectedCount)
}
