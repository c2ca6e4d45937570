package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"gossipmap/client"
	"gossipmap/internal/serve/analysis"
	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

func newTrendCommand() *cobra.Command {
	var flags analysisFlags
	run := func(ctx context.Context, call *invocation) error {
		references, err := listTrendReferences(ctx, call)
		if err != nil {
			return err
		}
		trend, err := analysis.ComputeTrend(ctx, references, func(ctx context.Context, reference string) (*query.Index, error) {
			return call.decodeIndex(ctx, reference, snapshot.DecodeWithoutEvidence)
		}, flags.options)
		if err != nil {
			return err
		}
		return printResult(call, trend, formatTrend)
	}
	const summary = "Follow metrics, churn and link lifetimes over a range of maps; --json adds all metrics"
	command := newClientCommand("trend {FIRST LAST | FILE FILE...}", summary, cobra.MinimumNArgs(2), run)
	flags.addSampleFlags(command, analysis.DefaultSeriesSourceCount)
	flags.addTrialFlag(command, analysis.DefaultSeriesTrialCount)
	return command
}

// listTrendReferences returns the snapshots of the arguments in chronological order.
func listTrendReferences(ctx context.Context, call *invocation) ([]string, error) {
	first, isFirstRemote := parseSnapshotNumber(call.arguments[0])
	last, isLastRemote := parseSnapshotNumber(call.arguments[1])
	if !isFirstRemote || !isLastRemote || len(call.arguments) > 2 {
		return sortFilesByInstant(call.arguments)
	}
	manifests, err := call.client.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	var references []string
	for _, manifest := range manifests {
		if first != client.Latest && manifest.Number >= first && (last == client.Latest || manifest.Number <= last) {
			references = append(references, strconv.FormatUint(manifest.Number, 10))
		}
	}
	if len(references) < 2 {
		return nil, fmt.Errorf("the range from %s to %s has fewer than 2 snapshots", call.arguments[0], call.arguments[1])
	}
	return references, nil
}

func sortFilesByInstant(paths []string) ([]string, error) {
	instants := map[string]snapshot.Time{}
	for _, path := range paths {
		if _, isRemote := parseSnapshotNumber(path); isRemote {
			return nil, fmt.Errorf("argument %q is no file name: expected two snapshot numbers, or only files", path)
		}
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		window, err := snapshot.ReadWindow(file)
		if err := cmp.Or(err, file.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		instants[path] = window.Instant
	}
	return slices.SortedFunc(slices.Values(paths), func(a, b string) int { return cmp.Compare(instants[a], instants[b]) }), nil
}

func formatOptional(format string, value *float64, factor float64) string {
	if value == nil {
		return "undefined"
	}
	return fmt.Sprintf(format, *value*factor)
}

func formatTrend(t *table, trend *finding.Trend) {
	for _, withdrawn := range trend.Withdrawn {
		t.addRow("WITHDRAWN", fmt.Sprintf("snapshot %d is left out: %s", withdrawn.Snapshot, withdrawn.Reason))
	}
	t.addRow("churn", formatOptional("%.2f%% of links an hour", trend.ChurnPerHour, 100))
	t.addRow("mean link lifetime", formatOptional("%.2f hours", trend.MeanLifetimeHours, 1))
	t.addRow()
	t.addRow("SNAPSHOT", "INSTANT", "GRADE", "HIDDEN", "PEERS", "LINKS", "COMPONENTS", "BRIDGES AMONG MEASURED", headlineColumn, "NETWORK")
	for _, p := range trend.Points {
		t.addRow(p.Snapshot, formatTime(p.Instant.Time()), formatGrade(p.Quality), fmt.Sprintf("%.0f", p.EstimatedHiddenRelays), p.PeerCount, p.LinkCount,
			p.Metrics["component_count"], p.Metrics["bridge_count"], formatHeadlineBroadcast(p.Broadcast), describeNetwork(p.Provenance))
	}
	t.addRow()
	t.addRow("FROM", "TO", "COMMON", "GONE", "NOT MEASURED", "PEER LEFT", "NEW", "NEWLY MEASURED", "PEER JOINED", "CHURN AN HOUR")
	for _, s := range trend.Steps {
		t.addRow(s.From, s.To, s.Common, s.Gone, s.NotMeasured, s.PeerLeft, s.New, s.NewlyMeasured, s.PeerJoined, formatOptional("%.2f%%", s.ChurnPerHour, 100))
	}
	if len(trend.Lifetimes) > 0 {
		t.addRow()
		t.addRow("AGE OF NEW LINKS", "LINKED", "GONE", "NOT MEASURED", "PEER LEFT", "SURVIVAL")
	}
	for _, row := range trend.Lifetimes {
		t.addRow(fmt.Sprintf("%.2f hours", row.AgeHours), row.Linked, row.Gone, row.NotMeasured, row.PeerLeft, formatOptional("%.1f%%", row.Survival, 100))
	}
}
