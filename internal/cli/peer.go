package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

func newPeerCommand() *cobra.Command {
	var reference string
	command := newClientCommand("peer ID", "Show the status and neighbors of a peer or a hidden peer", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		id := call.arguments[0]
		neighborhood, err := runQuery(ctx, call, reference,
			func(number uint64) (query.Neighborhood, error) { return call.client.GetNeighborhood(ctx, number, id) },
			func(index *query.Index) (query.Neighborhood, error) { return index.GetNeighborhood(id) })
		if err != nil {
			return err
		}
		return printResult(call, neighborhood, formatNeighborhood)
	})
	addSnapshotFlag(command, &reference)
	return command
}

func formatNeighborhood(t *table, n query.Neighborhood) {
	t.addRow("SNAPSHOT", "PEER", "REGION", "STATUS", "PROVED LINKS")
	t.addRow(n.Snapshot, n.Peer.ID, n.Peer.Region, n.Peer.Status, len(n.Neighbors))
	t.addRow()
	t.addRow("instant", formatTime(n.Instant.Time()))
	formatQuality(t, n.Quality)
	formatAssumption(t, n.Assumption)
	t.addRow("hidden peers", n.HiddenRelayBounds.FormatEstimate(n.EstimatedHiddenRelays))
	t.addRow("inferred peers", n.HiddenPeerInference.Describe())
	if n.Peer.Status == snapshot.StatusInferred {
		t.addRow("scope", "the peer and its links are inferred, and its id holds only for this map")
	} else {
		t.addRow("scope", fmt.Sprintf("the degree is at least %d: links to hidden or unmeasured peers are not proved", len(n.Neighbors)))
	}
	for _, alias := range n.Peer.Aliases {
		t.addRow("alias", alias)
	}
	for _, name := range slices.Sorted(maps.Keys(n.Peer.Attributes)) {
		t.addRow("attribute", name+"="+n.Peer.Attributes[name])
	}
	if n.Peer.Status != snapshot.StatusInferred {
		formatNeighbors(t, "NEIGHBOR", n.Neighbors)
	}
	if len(n.InferredNeighbors) > 0 {
		formatNeighbors(t, "INFERRED NEIGHBOR", n.InferredNeighbors)
	}
}

func formatNeighbors(t *table, heading string, neighbors []query.Neighbor) {
	t.addRow()
	t.addRow(heading, "REGION", "DELAY (95% INTERVAL)")
	for _, neighbor := range neighbors {
		t.addRow(neighbor.ID, neighbor.Region, formatDelay(neighbor.Delay))
	}
}

func formatDelay(delay snapshot.Delay) string {
	return fmt.Sprintf("%.1f ms (%.1f to %.1f)", delay.Estimate, delay.Lower, delay.Upper)
}
