package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"gossipmap/internal/serve/analysis"
	"gossipmap/internal/serve/finding"
)

func newAnalyzeCommand() *cobra.Command {
	var flags analysisFlags
	compute := func(ctx context.Context, a *analysis.Analyzer) (*finding.Report, error) { return a.ComputeReport(ctx) }
	command := newFindingCommand("analyze", "Compare a map's robustness with a random graph's; --json adds the curves", &flags, compute, formatAnalysis)
	flags.addSampleFlags(command, analysis.DefaultSourceCount)
	flags.addTrialFlag(command, analysis.DefaultTrialCount)
	return command
}

func formatAnalysis(t *table, report *finding.Report) {
	formatBasis(t, report.Basis)
	t.addRow()
	t.addRow("METRIC", "MAP", "RANDOM GRAPH")
	random := listMetrics(&report.Random)
	for i, measured := range listMetrics(&report.Map) {
		t.addRow(measured.name, measured.formatValue(), random[i].formatValue())
	}
	t.addRow()
	method := "exact"
	if centrality := report.Map.Betweenness; !centrality.Exact {
		method = fmt.Sprintf("estimate from %d of %d sources", centrality.SourceCount, report.PeerCount)
	}
	t.addRow("CENTRAL PEER", "REGION", "DEGREE", "BETWEENNESS ("+method+")")
	for _, peer := range report.Map.Betweenness.Top {
		t.addRow(peer.ID, peer.Region, peer.Degree, fmt.Sprintf("%.4g", peer.Betweenness))
	}
}

type metric struct {
	name  string
	value any
}

func (m metric) formatValue() string {
	if value, isFloat := m.value.(float64); isFloat {
		return fmt.Sprintf("%.4g", value)
	}
	return fmt.Sprint(m.value)
}

func listMetrics(m *finding.Metrics) []metric {
	var assortativity any = "undefined"
	if m.Assortativity != nil {
		assortativity = *m.Assortativity
	}
	metrics := []metric{
		{"degree min/median/max", fmt.Sprintf("%d/%d/%d", m.Degrees.Min, m.Degrees.Median, m.Degrees.Max)},
		{"mean degree", m.Degrees.Mean},
		{"components", m.Components.Count},
		{"largest component", m.Components.LargestSize},
		{"bridges among measured peers", len(m.Bridges)},
		{"articulation points among measured peers", len(m.ArticulationPoints)},
		{"max core number", m.Cores.MaxCoreNumber},
		{"average clustering", m.Clustering.Average},
		{"assortativity", assortativity},
		{"max betweenness", m.Betweenness.Max},
		{"robustness, random removal", m.Removal.Random.Robustness},
		{"robustness, removal by degree", m.Removal.ByDegree.Robustness},
		{"robustness, removal by region", m.Removal.ByRegion.Robustness},
	}
	for _, broadcast := range m.Broadcast {
		metrics = append(metrics, metric{fmt.Sprintf("broadcast to %d%% (ms)", broadcast.ReachedPercent), formatBroadcast(broadcast)})
	}
	return metrics
}
