package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"gossipmap/internal/serve/analysis"
	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
)

func newWhatIfCommand() *cobra.Command {
	var flags analysisFlags
	var removed finding.Selection
	compute := func(ctx context.Context, a *analysis.Analyzer) (*finding.WhatIf, error) {
		return a.ComputeWhatIf(ctx, removed)
	}
	command := newFindingCommand("what-if", "Compare a map with and without some peers; --json lists the disconnected ones", &flags, compute, formatWhatIf)
	addSelectionFlags(command, &removed, "", "to remove")
	flags.attributes.addFlags(command)
	flags.addSampleFlags(command)
	return command
}

func formatWhatIf(t *table, result *finding.WhatIf) {
	formatBasis(t, result.Basis)
	t.addRow("removed peers", result.RemovedPeerCount)
	t.addRow("disconnected peers", formatDisconnection(result.Bounds,
		finding.Disconnection{DisconnectedPeerCount: len(result.DisconnectedPeers), PossiblyDisconnectedPeerCount: len(result.PossiblyDisconnectedPeers)}))
	t.addRow()
	t.addRow("AMONG MEASURED PEERS", "BEFORE", "AFTER")
	listColumn := func(c finding.Connectivity) []metric {
		return append(listComponentMetrics(c.Components, result.Bounds), listBroadcastMetrics(c.Broadcast, result.Bounds)...)
	}
	after := listColumn(result.After)
	for index, before := range listColumn(result.Before) {
		t.addRow(before.name, before.text, after[index].text)
	}
}

func formatDisconnection(bounds map[string]finding.Bound, d finding.Disconnection) string {
	text := formatBounded(bounds["disconnection"], d.CountAll())
	if d.PossiblyDisconnectedPeerCount > 0 {
		text += fmt.Sprintf(" (undecided pairs may connect %d)", d.PossiblyDisconnectedPeerCount)
	}
	return text
}

func newRankCommand() *cobra.Command {
	var flags analysisFlags
	var attribute string
	compute := func(ctx context.Context, a *analysis.Analyzer) (*finding.Ranking, error) {
		return a.RankValues(ctx, attribute)
	}
	command := newFindingCommand("rank", "Rank an attribute's values by the damage of removing their peers", &flags, compute, formatRanking)
	command.Flags().StringVar(&attribute, "by", query.RegionAttribute, "name of the attribute")
	flags.attributes.addFlags(command)
	flags.addSampleFlags(command)
	return command
}

func formatRanking(t *table, ranking *finding.Ranking) {
	formatBasis(t, ranking.Basis)
	t.addRow("attribute", fmt.Sprintf("%s (%d peers lack it)", ranking.Attribute, ranking.UnlabelledPeerCount))
	t.addRow()
	t.addRow("VALUE", "REMOVED", "DISCONNECTED", "LARGEST COMPONENT", headlineColumn)
	bounds, before := ranking.Bounds, ranking.Before
	t.addRow("(no removal)", 0, 0, formatBounded(bounds["largest_component_size"], before.Components.LargestSize), formatHeadlineBroadcast(bounds, before.Broadcast))
	for _, damage := range ranking.Values {
		t.addRow(damage.Value, damage.RemovedPeerCount, formatDisconnection(bounds, damage.Disconnection),
			formatBounded(bounds["largest_component_size"], damage.LargestSize), formatHeadlineBroadcast(bounds, damage.Broadcast))
	}
}
