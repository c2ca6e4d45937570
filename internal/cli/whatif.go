package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"gossipmap/internal/serve/analysis"
	"gossipmap/internal/serve/finding"
)

func newWhatIfCommand() *cobra.Command {
	var flags analysisFlags
	var removed finding.Selection
	compute := func(ctx context.Context, a *analysis.Analyzer) (*finding.WhatIf, error) {
		return a.ComputeWhatIf(ctx, removed)
	}
	command := newFindingCommand("what-if", "Compare a map with and without some peers; --json lists the disconnected ones", &flags, compute, formatWhatIf)
	addSelectionFlags(command, &removed, "", "to remove")
	addAttributesFlag(command, &flags.attributesPath)
	flags.addSampleFlags(command, analysis.DefaultSourceCount)
	return command
}

func formatWhatIf(t *table, result *finding.WhatIf) {
	before, after := result.Before, result.After
	formatBasis(t, result.Basis)
	t.addRow("removed peers", result.RemovedPeerCount)
	t.addRow("disconnected peers", len(result.DisconnectedPeers))
	t.addRow()
	t.addRow("AMONG MEASURED PEERS", "BEFORE", "AFTER")
	t.addRow("components", before.Components.Count, after.Components.Count)
	t.addRow("largest component", before.Components.LargestSize, after.Components.LargestSize)
	t.addRow("isolated peers", before.Components.IsolatedPeerCount, after.Components.IsolatedPeerCount)
	for index, broadcast := range before.Broadcast {
		t.addRow(fmt.Sprintf("broadcast to %d%% (ms)", broadcast.ReachedPercent), formatBroadcast(broadcast), formatBroadcast(after.Broadcast[index]))
	}
}

func newRankCommand() *cobra.Command {
	var flags analysisFlags
	var attribute string
	compute := func(ctx context.Context, a *analysis.Analyzer) (*finding.Ranking, error) {
		return a.RankValues(ctx, attribute)
	}
	command := newFindingCommand("rank", "Rank an attribute's values by the damage of removing their peers", &flags, compute, formatRanking)
	command.Flags().StringVar(&attribute, "by", analysis.RegionAttribute, "name of the attribute")
	addAttributesFlag(command, &flags.attributesPath)
	flags.addSampleFlags(command, analysis.DefaultSeriesSourceCount)
	return command
}

func formatRanking(t *table, ranking *finding.Ranking) {
	formatBasis(t, ranking.Basis)
	t.addRow("attribute", fmt.Sprintf("%s (%d peers lack it)", ranking.Attribute, ranking.UnlabelledPeerCount))
	t.addRow()
	t.addRow("VALUE", "REMOVED", "DISCONNECTED", "LARGEST COMPONENT", headlineColumn)
	t.addRow("(no removal)", 0, 0, ranking.Before.Components.LargestSize, formatHeadlineBroadcast(ranking.Before.Broadcast))
	for _, damage := range ranking.Values {
		t.addRow(damage.Value, damage.RemovedPeerCount, damage.DisconnectedPeerCount, damage.LargestSize, formatHeadlineBroadcast(damage.Broadcast))
	}
}
