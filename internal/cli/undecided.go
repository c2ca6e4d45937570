package cli

import (
	"context"

	"github.com/spf13/cobra"

	"gossipmap/internal/serve/query"
)

func newUndecidedCommand() *cobra.Command {
	run := func(ctx context.Context, call *invocation) error {
		undecided, err := runQuery(ctx, call, call.getOptionalArgument(),
			func(number uint64) (query.Undecided, error) { return call.client.ListUndecided(ctx, number) },
			func(index *query.Index) (query.Undecided, error) { return index.ListUndecided(), nil })
		if err != nil {
			return err
		}
		return printResult(call, undecided, formatUndecided)
	}
	return newClientCommand("undecided [NUMBER|latest|FILE]", "List the undecided pairs and uncertain links of mapped peers", cobra.MaximumNArgs(1), run)
}

func formatUndecided(t *table, undecided query.Undecided) {
	t.addRow("snapshot", undecided.Snapshot)
	formatAssumption(t, undecided.Assumption)
	t.addRow("undecided pairs", undecided.PairCount)
	t.addRow()
	for _, id := range undecided.DefaultPeers {
		t.addRow("all unlinked pairs of", id)
	}
	for _, pair := range undecided.Pairs {
		t.addRow("pair", pair[0], pair[1])
	}
	for _, pair := range undecided.UncertainLinks {
		t.addRow("uncertain link", pair[0], pair[1])
	}
}
