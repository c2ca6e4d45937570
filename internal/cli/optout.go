package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"gossipmap/internal/status"
)

func newOptOutCommand() *cobra.Command {
	return newParentCommand("opt-out", "List and remove the cluster's opt-out entries",
		newClientCommand("list", "Show each entry, the coordinators whose files have it, and whether it matches no peer", cobra.NoArgs, runOptOutList),
		newClientCommand("remove ENTRY", "Remove an entry that no file has any longer, so that its peers are dialed again", cobra.ExactArgs(1), runOptOutRemove),
	)
}

func runOptOutList(ctx context.Context, call *invocation) error {
	list, err := call.client.ListOptOuts(ctx)
	if err != nil {
		return err
	}
	return printResult(call, list, func(t *table, list status.OptOutList) {
		t.addRow("ENTRY", "IN THE FILE OF", "MATCHED NO PEER")
		for _, optOut := range list.Entries {
			t.addRow(optOut.Entry, cmp.Or(strings.Join(optOut.ListedBy, ","), "none"), optOut.Unmatched)
		}
		t.addRow()
		addFileErrorRows(t, list.FileErrors)
	})
}

func runOptOutRemove(ctx context.Context, call *invocation) error {
	if err := call.client.RemoveOptOut(ctx, call.arguments[0]); err != nil {
		return err
	}
	return call.printMessage("removed the opt-out entry %q", call.arguments[0])
}

func addOptOutRows(t *table, summary status.OptOutSummary) {
	t.addRow("opt-outs", fmt.Sprintf("%d entries, of which %d matched no peer", summary.EntryCount, summary.UnmatchedCount))
	for _, entry := range summary.UnmatchedEntries {
		t.addRow("matched no peer", entry)
	}
	addFileErrorRows(t, summary.FileErrors)
}

func addFileErrorRows(t *table, fileErrors map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(fileErrors)) {
		t.addRow("refusing sweeps", name+": "+fileErrors[name])
	}
}
