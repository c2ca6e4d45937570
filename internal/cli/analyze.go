package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"gossipmap/internal/serve/analysis"
	"gossipmap/internal/serve/finding"
)

func newAnalyzeCommand() *cobra.Command {
	var flags analysisFlags
	compute := func(ctx context.Context, a *analysis.Analyzer) (*finding.Report, error) { return a.ComputeReport(ctx) }
	command := newFindingCommand("analyze", "Compare a map's robustness with a random graph's; --json adds the curves", &flags, compute, formatAnalysis)
	flags.addSampleFlags(command)
	flags.addTrialFlag(command)
	return command
}

func formatAnalysis(t *table, report *finding.Report) {
	formatBasis(t, report.Basis)
	t.addRow()
	t.addRow("METRIC", "MAP", "RANDOM GRAPH")
	random := listMetrics(&report.Random, nil)
	for i, measured := range listMetrics(&report.Map, report.Bounds) {
		t.addRow(measured.name, measured.text, random[i].text)
	}
	t.addRow()
	method := "exact"
	if centrality := report.Map.Betweenness; !centrality.Exact {
		method = fmt.Sprintf("estimate from %d of %d sources", centrality.SourceCount, report.PeerCount)
	}
	if len(report.Bounds) > 0 {
		method += ", map only"
	}
	t.addRow("CENTRAL PEER", "REGION", "DEGREE", "BETWEENNESS ("+method+")")
	for _, peer := range report.Map.Betweenness.Top {
		t.addRow(peer.ID, peer.Region, peer.Degree, fmt.Sprintf("%.4g", peer.Betweenness))
	}
}

type metric struct{ name, text string }

func listMetrics(m *finding.Metrics, bounds map[string]finding.Bound) []metric {
	assortativity := "undefined"
	if m.Assortativity != nil {
		assortativity = formatBounded(bounds["assortativity"], *m.Assortativity)
	}
	return slices.Concat([]metric{
		{"degree min/median/max", formatBounded(bounds["max_degree"], fmt.Sprintf("%d/%d/%d", m.Degrees.Min, m.Degrees.Median, m.Degrees.Max))},
		{"mean degree", formatBounded(bounds["mean_degree"], m.Degrees.Mean)},
	}, listComponentMetrics(m.Components, bounds), []metric{
		{"bridges among measured peers", formatBounded(bounds["bridge_count"], len(m.Bridges))},
		{"articulation points among measured peers", formatBounded(bounds["articulation_point_count"], len(m.ArticulationPoints))},
		{"max core number", formatBounded(bounds["max_core_number"], m.Cores.MaxCoreNumber)},
		{"average clustering", formatBounded(bounds["average_clustering"], m.Clustering.Average)},
		{"assortativity", assortativity},
		{"max betweenness", formatBounded(bounds["mean_betweenness"], m.Betweenness.Max)},
		{"robustness, random removal", formatBounded(bounds["robustness_random"], m.Removal.Random.Robustness)},
		{"robustness, removal by degree", formatBounded(bounds["robustness_by_degree"], m.Removal.ByDegree.Robustness)},
		{"robustness, removal by region", formatBounded(bounds["robustness_by_region"], m.Removal.ByRegion.Robustness)},
	}, listBroadcastMetrics(m.Broadcast, bounds))
}

func listComponentMetrics(components finding.Components, bounds map[string]finding.Bound) []metric {
	return []metric{
		{"components", formatBounded(bounds["component_count"], components.Count)},
		{"largest component", formatBounded(bounds["largest_component_size"], components.LargestSize)},
		{"isolated peers", formatBounded(bounds["isolated_peer_count"], components.IsolatedPeerCount)},
	}
}

func listBroadcastMetrics(times []finding.Broadcast, bounds map[string]finding.Bound) (metrics []metric) {
	for _, broadcast := range times {
		metrics = append(metrics, metric{fmt.Sprintf("broadcast to %d%% (ms)", broadcast.ReachedPercent), formatBroadcast(bounds, broadcast)})
	}
	return metrics
}
