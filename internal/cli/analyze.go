package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"gossipmap/internal/serve/analysis"
)

func newAnalyzeCommand() *cobra.Command {
	var options analysis.Options
	run := func(ctx context.Context, call *invocation) error {
		// A coordinator gives an analysis a quarter of its cores, so a download is faster.
		index, err := call.loadIndex(ctx, call.getOptionalArgument())
		if err != nil {
			return err
		}
		report, err := analysis.Analyze(ctx, index.Snapshot, options)
		if err != nil {
			return err
		}
		return printResult(call, report, formatAnalysis)
	}
	command := newClientCommand("analyze [NUMBER|latest|FILE]", "Compare a map's robustness with a random graph's; --json adds the curves", cobra.MaximumNArgs(1), run)
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the samples and of the random graph")
	flags.IntVar(&options.SourceCount, "source-count", analysis.DefaultSourceCount, "peers sampled for betweenness and broadcast time")
	flags.IntVar(&options.TrialCount, "trial-count", analysis.DefaultTrialCount, "random removal orders to average")
	return command
}

func formatAnalysis(t *table, report *analysis.Report) {
	t.addRow("snapshot", report.Snapshot)
	t.addRow("peers", fmt.Sprintf("%d (%d partial; %d unmeasured peers excluded)", report.PeerCount, report.PartialPeerCount, report.ExcludedPeerCount))
	t.addRow("links", fmt.Sprintf("%d (%d pairs undecided)", report.LinkCount, report.UndecidedPairCount))
	t.addRow()
	t.addRow("METRIC", "MAP", "RANDOM GRAPH")
	random := listMetrics(&report.Random)
	for i, measured := range listMetrics(&report.Map) {
		t.addRow(measured.name, measured.formatValue(), random[i].formatValue())
	}
	t.addRow()
	t.addRow("CENTRAL PEER", "REGION", "DEGREE", "BETWEENNESS")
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

func listMetrics(m *analysis.Metrics) []metric {
	var assortativity any = "undefined"
	if m.Assortativity != nil {
		assortativity = *m.Assortativity
	}
	metrics := []metric{
		{"degree min/median/max", fmt.Sprintf("%d/%d/%d", m.Degrees.Min, m.Degrees.Median, m.Degrees.Max)},
		{"mean degree", m.Degrees.Mean},
		{"components", m.Components.Count},
		{"largest component", m.Components.LargestSize},
		{"bridges", len(m.Bridges)},
		{"articulation points", len(m.ArticulationPoints)},
		{"max core number", m.Cores.MaxCoreNumber},
		{"average clustering", m.Clustering.Average},
		{"assortativity", assortativity},
		{"max betweenness", m.Betweenness.Max},
		{"robustness, random removal", m.Removal.Random.Robustness},
		{"robustness, removal by degree", m.Removal.ByDegree.Robustness},
		{"robustness, removal by region", m.Removal.ByRegion.Robustness},
	}
	for _, broadcast := range m.Broadcast {
		metrics = append(metrics, metric{fmt.Sprintf("broadcast to %d%% (ms)", broadcast.ReachedPercent), broadcast.MeanMilliseconds})
	}
	return metrics
}
