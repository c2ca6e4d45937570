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
	command := newFindingCommand("analyze", "Compare a map's robustness with that of random graphs; --json adds the curves and every peer's centrality", &flags, compute, formatAnalysis)
	flags.addSampleFlags(command)
	flags.addTrialFlag(command)
	command.Flags().IntVar(&flags.options.RandomGraphCount, "random-graph-count", analysis.DefaultRandomGraphCount, "random graphs with the same degrees to compare with")
	return command
}

func formatAnalysis(t *table, report *finding.Report) {
	formatBasis(t, report.Basis)
	t.addRow()
	t.addRow("METRIC", "MAP", fmt.Sprintf("%d RANDOM GRAPHS: MEAN (95%% INTERVAL)", report.Options.RandomGraphCount), "MAP IS")
	for _, row := range listMetrics(&report.Map, report.Bounds) {
		if random, isCompared := report.Ensemble.Metrics[row.key]; isCompared {
			t.addRow(row.name, row.text, fmt.Sprintf("%s (%s to %s)", formatFloat(random.Mean), formatFloat(random.Lower), formatFloat(random.Upper)), random.Relation)
		} else {
			t.addRow(row.name, row.text, "-", "-")
		}
	}
	t.addRow()
	method := "exact"
	if centrality := report.Map.Betweenness; !centrality.Exact {
		method = fmt.Sprintf("estimate from %d of %d sources", centrality.SourceCount, report.PeerCount)
	}
	if len(report.Bounds) > 0 {
		method += ", map only"
	}
	t.addRow("CENTRAL PEER", "REGION", "DEGREE", "CORE", "ECCENTRICITY", "CLOSENESS", "BETWEENNESS ("+method+")")
	for _, peer := range report.Map.Betweenness.Top {
		t.addRow(peer.ID, peer.Region, peer.Degree, peer.CoreNumber, peer.Eccentricity, fmt.Sprintf("%.4g", peer.Closeness), fmt.Sprintf("%.4g", peer.Betweenness))
	}
}

// metric is a row of a table. key selects its bound and its comparison with random graphs.
type metric struct{ key, name, text string }

func newMetric(bounds map[string]finding.Bound, key, name string, value any) metric {
	return metric{key, name, formatBounded(bounds[key], value)}
}

func listMetrics(m *finding.Metrics, bounds map[string]finding.Bound) []metric {
	assortativity := metric{"assortativity", "assortativity", "undefined"}
	if m.Assortativity != nil {
		assortativity.text = formatBounded(bounds["assortativity"], *m.Assortativity)
	}
	unit := "(hops)"
	if !m.Distances.Exact {
		unit = "(hops, from sampled sources)"
	}
	return slices.Concat([]metric{
		newMetric(bounds, "max_degree", "degree min/median/max", fmt.Sprintf("%d/%d/%d", m.Degrees.Min, m.Degrees.Median, m.Degrees.Max)),
		newMetric(bounds, "mean_degree", "mean degree", m.Degrees.Mean),
	}, listComponentMetrics(m.Components, bounds), []metric{
		newMetric(bounds, "bridge_count", "bridges among measured peers", len(m.Bridges)),
		newMetric(bounds, "articulation_point_count", "articulation points among measured peers", len(m.ArticulationPoints)),
		newMetric(bounds, "max_core_number", "max core number", m.Cores.MaxCoreNumber),
		newMetric(bounds, "diameter", "diameter "+unit, m.Distances.Diameter),
		newMetric(bounds, "radius", "radius "+unit, m.Distances.Radius),
		newMetric(bounds, "mean_hop_count", "mean distance "+unit, m.Distances.MeanHopCount),
		newMetric(bounds, "average_clustering", "average clustering", m.Clustering.Average),
		newMetric(bounds, "modularity", "modularity", m.Communities.Modularity),
		assortativity,
		newMetric(bounds, "mean_betweenness", "mean betweenness", m.Betweenness.Mean),
		newMetric(bounds, "centrality", "max betweenness", m.Betweenness.Max),
		newMetric(bounds, "robustness_random", "robustness, random removal", m.Removal.Random.Robustness),
		newMetric(bounds, "robustness_by_degree", "robustness, removal by degree", m.Removal.ByDegree.Robustness),
		newMetric(bounds, "robustness_by_region", "robustness, removal by region", m.Removal.ByRegion.Robustness),
	}, listBroadcastMetrics(m.Broadcast, bounds))
}

func listComponentMetrics(components finding.Components, bounds map[string]finding.Bound) []metric {
	return []metric{
		newMetric(bounds, "component_count", "components", components.Count),
		newMetric(bounds, "largest_component_size", "largest component", components.LargestSize),
		newMetric(bounds, "isolated_peer_count", "isolated peers", components.IsolatedPeerCount),
	}
}

func listBroadcastMetrics(times []finding.Broadcast, bounds map[string]finding.Bound) (metrics []metric) {
	for _, broadcast := range times {
		percent := broadcast.ReachedPercent
		metrics = append(metrics, metric{fmt.Sprintf("broadcast_%d_ms", percent), fmt.Sprintf("broadcast to %d%% (ms)", percent), formatBroadcast(bounds, broadcast)})
	}
	return metrics
}
