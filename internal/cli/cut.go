package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"gossipmap/internal/serve/analysis"
	"gossipmap/internal/serve/finding"
)

// maxListedCount is the number of a cut's peers, and of its links, that a table shows.
const maxListedCount = 50

func newCutCommand() *cobra.Command {
	var flags analysisFlags
	var from, to finding.Selection
	compute := func(ctx context.Context, a *analysis.Analyzer) (*finding.Cut, error) {
		return a.FindCut(ctx, from, to)
	}
	command := newFindingCommand("cut", "Find the fewest peers, and the fewest links, that separate two peers or groups", &flags, compute, formatCut)
	addSelectionFlags(command, &from, "from-", "in the first group")
	addSelectionFlags(command, &to, "to-", "in the second group")
	flags.attributes.addFlags(command)
	return command
}

func formatCut(t *table, cut *finding.Cut) {
	peerCut := formatBounded(cut.Bounds["cut"], len(cut.Peers))
	if cut.DirectLinkCount > 0 {
		peerCut = fmt.Sprintf("none: the groups have %d direct links", cut.DirectLinkCount)
	}
	formatBasis(t, cut.Basis)
	t.addRow()
	t.addRow("group sizes", fmt.Sprintf("%d and %d", cut.FromPeerCount, cut.ToPeerCount))
	t.addRow("peer cut among measured peers", peerCut)
	t.addRow("link cut among measured peers", formatBounded(cut.Bounds["cut"], len(cut.Links)))
	t.addRow()
	for _, id := range cut.Peers[:min(maxListedCount, len(cut.Peers))] {
		t.addRow("peer", id)
	}
	for _, ends := range cut.Links[:min(maxListedCount, len(cut.Links))] {
		t.addRow("link", ends[0], ends[1])
	}
	if len(cut.Links) > maxListedCount {
		t.addRow(fmt.Sprintf("Each list shows at most %d entries; --json lists all.", maxListedCount))
	}
}
