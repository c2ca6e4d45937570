package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"gossipmap/client"
	"gossipmap/internal/serve/export"
	"gossipmap/internal/serve/export/convert"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

func newSnapshotCommand() *cobra.Command {
	command := newParentCommand("snapshot", "List, download, convert and withdraw published maps",
		newPeriodCommand("list", "List the snapshots", cobra.NoArgs, runSnapshotList),
		newClientCommand("show [NUMBER|latest|FILE]", "Show a snapshot's provenance, grade and coverage", cobra.MaximumNArgs(1), runSnapshotShow),
		newSnapshotDownloadCommand(),
		newSnapshotWithdrawCommand(),
	)
	command.SuggestFor = []string{"download", "export", "map"}
	return command
}

func runSnapshotList(ctx context.Context, call *invocation, period query.Period) error {
	manifests, err := call.client.SelectSnapshots(ctx, client.ListOptions{Period: period})
	if err != nil {
		return err
	}
	return printResult(call, manifests, formatManifests)
}

func formatManifests(t *table, manifests []snapshot.Manifest) {
	t.addRow("SNAPSHOT", "INSTANT", "WINDOW", "PEERS", "LINKS", "GRADE", "SHA256", "NETWORK", "WITHDRAWN", "ASSUMPTION")
	for _, m := range manifests {
		window := m.Window.End.Time().Sub(m.Window.Start.Time()).Round(time.Second)
		peerCount := cmp.Or(m.MappedPeerCount, m.PeerCount) // earlier releases recorded only the latter
		t.addRow(m.Number, formatTime(m.Window.Instant.Time()), window, peerCount, m.LinkCount, formatGrade(m.Quality), m.SHA256,
			describeNetwork(m.Provenance), cmp.Or(m.Withdrawal.Reason, "-"), cmp.Or(snapshot.ShortenAssumption(m.Assumption), "-"))
	}
}

func runSnapshotShow(ctx context.Context, call *invocation) error {
	analyzer, err := new(analysisFlags).loadAnalyzer(ctx, call)
	if err != nil {
		return err
	}
	return printResult(call, analyzer.GetBasis(), formatBasis)
}

func newSnapshotWithdrawCommand() *cobra.Command {
	var reason string
	run := func(ctx context.Context, call *invocation) error {
		number, isRemote := parseSnapshotNumber(call.arguments[0])
		if !isRemote || number == client.Latest {
			return fmt.Errorf("snapshot %q is not a positive integer", call.arguments[0])
		}
		if err := call.client.WithdrawSnapshot(ctx, number, reason); err != nil {
			return err
		}
		return call.printMessage("snapshot %d is withdrawn", number)
	}
	command := newClientCommand("withdraw NUMBER", "Mark a snapshot as unreliable, permanently; its bytes stay", cobra.ExactArgs(1), run)
	command.Flags().StringVar(&reason, "reason", "", "text that every reader of the snapshot sees (required)")
	cobra.CheckErr(command.MarkFlagRequired("reason"))
	return command
}

func newSnapshotDownloadCommand() *cobra.Command {
	var format, tableName, path string
	var attributes attributeFlags
	run := func(ctx context.Context, call *invocation) error {
		options, err := parseExportOptions(format, tableName, path)
		if err != nil {
			return err
		}
		if attributes.path != "" && options.Format != export.FormatGraphML && options.Table != export.TablePeers {
			return errors.New("--attributes-file requires --format graphml or --table peers")
		}
		if number, isRemote := parseSnapshotNumber(call.getOptionalArgument()); isRemote && attributes.path == "" {
			return downloadSnapshot(ctx, call, number, options, path)
		}
		return convertSnapshot(ctx, call, options, path, attributes)
	}
	command := newClientCommand("download [NUMBER|latest|FILE]", "Save a snapshot, or convert a JSON file, in any format", cobra.MaximumNArgs(1), run)
	command.Aliases = []string{"export"}
	command.Flags().StringVar(&format, "format", "", "json, csv, graphml or parquet (default: the extension of --output, or json)")
	command.Flags().StringVar(&tableName, "table", "", "rows of a csv or parquet file: links (default), peers, evidence, undecided, inferred-links, inferred-evidence or all-links, which also adds the hidden peers to graphml")
	attributes.addFlags(command)
	addOutputFlag(command, &path, "snapshot-NUMBER[-TABLE].FORMAT")
	return command
}

// parseExportOptions takes an empty format from the extension of path.
func parseExportOptions(format, tableName, path string) (export.Options, error) {
	extension := strings.ToLower(strings.TrimPrefix(filepath.Ext(path), "."))
	if format == "" && extension != "" && export.Format(extension).GetContentType() == "" {
		return export.Options{}, fmt.Errorf("the extension of --output %q is not json, csv, graphml or parquet: change it or pass --format", path)
	}
	return export.ParseOptions(cmp.Or(format, extension), tableName)
}

func downloadSnapshot(ctx context.Context, call *invocation, number uint64, options export.Options, path string) error {
	manifest, err := call.client.GetManifest(ctx, number)
	if err != nil {
		return err
	}
	return call.saveOutput(cmp.Or(path, options.GetFileName(manifest.Number)), sharedFileMode, func(w io.Writer) error {
		return call.client.DownloadExport(ctx, manifest.Number, options, w)
	})
}

func convertSnapshot(ctx context.Context, call *invocation, options export.Options, path string, attributes attributeFlags) error {
	index, err := call.loadIndex(ctx, call.getOptionalArgument())
	if err == nil {
		index, err = attributes.applyFile(call, index)
	}
	if err != nil {
		return err
	}
	return call.saveOutput(cmp.Or(path, options.GetFileName(index.Snapshot.Number)), sharedFileMode, func(w io.Writer) error {
		return convert.Write(w, index.Snapshot, index.Withdrawal, options)
	})
}
