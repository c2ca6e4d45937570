package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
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
	run := func(ctx context.Context, call *invocation, period query.Period) error {
		references, err := listTrendReferences(ctx, call, period)
		if err != nil {
			return err
		}
		if len(references) < 2 {
			return errors.New("the arguments, --since and --until select fewer than 2 snapshots")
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
	command := newPeriodCommand("trend [FIRST LAST | FILE FILE...]", summary, cobra.ArbitraryArgs, run)
	flags.addSampleFlags(command)
	flags.addTrialFlag(command)
	return command
}

// listTrendReferences returns the snapshots of the arguments that are in period, in the order of publication.
func listTrendReferences(ctx context.Context, call *invocation, period query.Period) ([]string, error) {
	references, isRange, err := listRangeReferences(ctx, call, period)
	if isRange {
		return references, err
	}
	return selectFiles(call.arguments, period)
}

// listRangeReferences returns the numbers of the cluster's snapshots in period, if the arguments are FIRST and LAST, or none.
func listRangeReferences(ctx context.Context, call *invocation, period query.Period) (references []string, isRange bool, _ error) {
	arguments := call.arguments
	if len(arguments) == 0 {
		arguments = []string{"1", latestReference}
	}
	first, isFirstRemote := parseSnapshotNumber(arguments[0])
	last, isLastRemote := parseSnapshotNumber(arguments[len(arguments)-1])
	if !isFirstRemote || !isLastRemote || len(arguments) != 2 {
		return nil, false, nil
	}
	manifests, err := call.client.SelectSnapshots(ctx, client.ListOptions{Period: period})
	for _, manifest := range manifests {
		if first != client.Latest && manifest.Number >= first && (last == client.Latest || manifest.Number <= last) {
			references = append(references, strconv.FormatUint(manifest.Number, 10))
		}
	}
	return references, true, err
}

// selectFiles returns the paths whose snapshots are in period, ordered by snapshot number, because wrong clocks
// can misdate an instant. Duplicate numbers belong to different histories, which only the instants can order.
func selectFiles(paths []string, period query.Period) ([]string, error) {
	var selected []string
	instants, numbers := map[string]snapshot.Time{}, map[string]uint64{}
	for _, path := range paths {
		if _, isRemote := parseSnapshotNumber(path); isRemote {
			return nil, fmt.Errorf("argument %q is no file name: expected two snapshot numbers, or only files", path)
		}
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		var header bytes.Buffer
		window, windowErr := snapshot.ReadWindow(io.TeeReader(file, &header))
		number, numberErr := snapshot.ReadNumber(io.MultiReader(&header, file))
		if err := cmp.Or(windowErr, numberErr, file.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if period.Contains(window.Instant.Time()) {
			selected, instants[path], numbers[path] = append(selected, path), window.Instant, number
		}
	}
	if distinctNumbers := slices.Compact(slices.Sorted(maps.Values(numbers))); len(distinctNumbers) < len(numbers) {
		clear(numbers)
	}
	slices.SortFunc(selected, func(a, b string) int {
		return cmp.Or(cmp.Compare(numbers[a], numbers[b]), cmp.Compare(instants[a], instants[b]))
	})
	return selected, nil
}

func formatOptional(format string, value *float64, factor float64) string {
	if value == nil {
		return "undefined"
	}
	return fmt.Sprintf(format, *value*factor)
}

func formatLifetime(trend *finding.Trend) string {
	bounds := formatOptional("at least %.3g hours", trend.MinMeanLifetimeHours, 1)
	if trend.MinMeanLifetimeHours != nil && trend.MaxMeanLifetimeHours != nil {
		bounds = fmt.Sprintf("%.3g to %.3g hours", *trend.MinMeanLifetimeHours, *trend.MaxMeanLifetimeHours)
	}
	estimate := formatOptional("%.3g hours", trend.MeanLifetimeHours, 1)
	if trend.AreMapsTooFarApart {
		estimate = "unknown: the maps are too far apart to tell, because chance can explain all common links"
	}
	return fmt.Sprintf("%s (95%% interval: %s)", estimate, bounds)
}

func formatNotMeasured(losses finding.LinkLosses) string {
	if losses.PeerUnreachable == 0 {
		return strconv.Itoa(losses.NotMeasured)
	}
	return fmt.Sprintf("%d (%d peer unreachable)", losses.NotMeasured, losses.PeerUnreachable)
}

func formatTrend(t *table, trend *finding.Trend) {
	for _, withdrawn := range trend.Withdrawn {
		t.addRow("WITHDRAWN", fmt.Sprintf("snapshot %d is left out: %s", withdrawn.Snapshot, withdrawn.Reason))
	}
	t.addRow("churn", formatOptional("%.2f%% of links an hour", trend.ChurnPerHour, 100))
	t.addRow("without departed peers", formatOptional("%.2f%% of links an hour", trend.ClosurePerHour, 100))
	t.addRow("mean link lifetime", formatLifetime(trend))
	t.addRow("recurrence", fmt.Sprintf("%.2g%% of the links are in any two maps by chance, which the rates allow for", 100*trend.RecurrenceShare))
	t.addRow()
	t.addRow("SNAPSHOT", "INSTANT", "GRADE", "HIDDEN", "PEERS", "LINKS", "COMPONENTS", "BRIDGES AMONG MEASURED", headlineColumn, "NETWORK", "ASSUMPTION")
	for _, p := range trend.Points {
		formatCount := func(name string) string { return formatBounded(p.Bounds[name], int(p.Metrics[name])) }
		t.addRow(p.Snapshot, formatTime(p.Instant.Time()), formatGrade(p.Quality), p.HiddenRelayBounds.FormatEstimate(p.EstimatedHiddenRelays), p.MappedPeerCount, p.LinkCount,
			formatCount("component_count"), formatCount("bridge_count"), formatHeadlineBroadcast(p.Bounds, p.Broadcast), describeNetwork(p.Provenance),
			cmp.Or(snapshot.ShortenAssumption(p.Assumption), "-"))
	}
	t.addRow()
	t.addRow("FROM", "TO", "COMMON", "GONE", "NOT MEASURED", "PEER LEFT", "NEW", "NEWLY MEASURED", "PEER JOINED", "CHURN AN HOUR")
	for _, s := range trend.Steps {
		t.addRow(s.From, s.To, s.Common, s.Gone, formatNotMeasured(s.LinkLosses), s.PeerLeft, s.New, s.NewlyMeasured, s.PeerJoined,
			formatOptional("%.2f%%", s.ChurnPerHour, 100))
	}
	if len(trend.Lifetimes) > 0 {
		t.addRow()
		t.addRow("AGE OF NEW LINKS", "LINKED", "GONE", "NOT MEASURED", "PEER LEFT", "SURVIVAL")
	}
	for _, row := range trend.Lifetimes {
		t.addRow(fmt.Sprintf("%.2f hours", row.AgeHours), row.Linked, row.Gone, formatNotMeasured(row.LinkLosses), row.PeerLeft,
			formatOptional("%.1f%%", row.Survival, 100))
	}
}
