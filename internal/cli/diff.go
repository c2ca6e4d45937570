package cli

import (
	"context"

	"github.com/spf13/cobra"

	"gossipmap/internal/serve/query"
)

func newDiffCommand() *cobra.Command {
	run := func(ctx context.Context, call *invocation) error {
		diff, err := compareSnapshots(ctx, call, call.arguments[0], call.arguments[1])
		if err != nil {
			return err
		}
		return printResult(call, diff, formatDiff)
	}
	return newClientCommand("diff FROM TO", "Count the changes between two snapshots or files; --json lists them", cobra.ExactArgs(2), run)
}

func compareSnapshots(ctx context.Context, call *invocation, from, to string) (query.Diff, error) {
	fromNumber, isFromRemote := parseSnapshotNumber(from)
	toNumber, isToRemote := parseSnapshotNumber(to)
	if isFromRemote && isToRemote {
		return call.client.GetDiff(ctx, fromNumber, toNumber)
	}
	fromIndex, err := call.loadIndex(ctx, from)
	if err != nil {
		return query.Diff{}, err
	}
	toIndex, err := call.loadIndex(ctx, to)
	if err != nil {
		return query.Diff{}, err
	}
	return query.Compare(fromIndex, toIndex)
}

func formatDiff(t *table, diff query.Diff) {
	t.addRow("from snapshot", diff.From)
	formatQuality(t, diff.FromQuality)
	formatAssumption(t, diff.FromAssumption)
	t.addRow("to snapshot", diff.To)
	formatQuality(t, diff.ToQuality)
	formatAssumption(t, diff.ToAssumption)
	t.addRow("peers left", len(diff.LeftPeers))
	t.addRow("peers joined", len(diff.JoinedPeers))
	t.addRow("peers not measured", len(diff.NotMeasuredPeers))
	t.addRow("peers newly measured", len(diff.NewlyMeasuredPeers))
	t.addRow()
	t.addRow("LINKS", "COUNT", "FROM", "TO")
	t.addRow("common", diff.CommonLinkCount, query.StateLinked, query.StateLinked)
	t.addRow("gone", len(diff.Gone), query.StateLinked, query.StateAbsent)
	t.addRow("not measured", len(diff.NotMeasured), query.StateLinked, query.StateUndecided)
	t.addRow("peer left", len(diff.PeerLeft), query.StateLinked, query.StateUnlisted)
	t.addRow("new", len(diff.New), query.StateAbsent, query.StateLinked)
	t.addRow("newly measured", len(diff.NewlyMeasured), query.StateUndecided, query.StateLinked)
	t.addRow("peer joined", len(diff.PeerJoined), query.StateUnlisted, query.StateLinked)
}
