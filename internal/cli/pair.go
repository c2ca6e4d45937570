package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"gossipmap/internal/serve/query"
)

func newPairCommand() *cobra.Command {
	var reference string
	run := func(ctx context.Context, call *invocation) error {
		a, b := call.arguments[0], call.arguments[1]
		pair, err := runQuery(ctx, call, reference,
			func(number uint64) (query.Pair, error) { return call.client.GetPair(ctx, number, a, b) },
			func(index *query.Index) (query.Pair, error) { return index.GetPair(a, b) })
		if err != nil {
			return err
		}
		return printResult(call, pair, formatPair)
	}
	command := newClientCommand("pair A B", "Show whether two peers are linked, absent or undecided, with the evidence", cobra.ExactArgs(2), run)
	addSnapshotFlag(command, &reference)
	return command
}

func formatPair(t *table, pair query.Pair) {
	t.addRow("snapshot", pair.Snapshot)
	t.addRow("instant", formatTime(pair.Instant.Time()))
	t.addRow("state", pair.State)
	formatAssumption(t, pair.Assumption)
	link := cmp.Or(pair.Link, pair.UncertainLink)
	if link == nil {
		return
	}
	if pair.UncertainLink != nil {
		t.addRow("uncertain link", "it has two proofs, but may have been closed at the instant and reopened")
	}
	t.addRow("delay", formatDelay(link.Delay))
	t.addRow()
	t.addRow("OBSERVATION", "PROOF", "LAYER", "SOURCE", "RELEASED", "OBSERVED")
	for _, proof := range link.Evidence {
		t.addRow(proof.ObservationID, proof.Kind, proof.Layer, proof.Source, proof.ReleasedAt, proof.ObservedAt)
	}
}
