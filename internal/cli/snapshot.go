package cli

import (
	"cmp"
	"context"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"gossipmap/internal/serve/export"
	"gossipmap/snapshot"
)

func newSnapshotCommand() *cobra.Command {
	command := newParentCommand("snapshot", "List, download and convert published maps",
		newClientCommand("list", "List every snapshot", cobra.NoArgs, runSnapshotList),
		newSnapshotDownloadCommand(),
	)
	command.SuggestFor = []string{"download", "export", "map"}
	return command
}

func runSnapshotList(ctx context.Context, call *invocation) error {
	manifests, err := call.client.ListSnapshots(ctx)
	if err != nil {
		return err
	}
	return printResult(call, manifests, formatManifests)
}

func formatManifests(t *table, manifests []snapshot.Manifest) {
	t.addRow("SNAPSHOT", "INSTANT", "WINDOW", "PEERS", "LINKS", "UNDECIDED", "SHA256")
	for _, m := range manifests {
		window := m.Window.End.Time().Sub(m.Window.Start.Time()).Round(time.Second)
		t.addRow(m.Number, formatTime(m.Window.Instant.Time()), window, m.PeerCount, m.LinkCount, m.Coverage.UndecidedPairCount, m.SHA256)
	}
}

func newSnapshotDownloadCommand() *cobra.Command {
	var format, tableName, path string
	run := func(ctx context.Context, call *invocation) error {
		options, err := export.ParseOptions(cmp.Or(format, inferFormat(path)), tableName)
		if err != nil {
			return err
		}
		if number, isRemote := parseSnapshotNumber(call.getOptionalArgument()); isRemote {
			return downloadSnapshot(ctx, call, number, options, path)
		}
		return convertSnapshot(ctx, call, options, path)
	}
	command := newClientCommand("download [NUMBER|latest|FILE]", "Save a snapshot, or convert a JSON file, in any format", cobra.MaximumNArgs(1), run)
	command.Aliases = []string{"export"}
	command.Flags().StringVar(&format, "format", "", "json, csv, graphml or parquet (default: the extension of --output, or json)")
	command.Flags().StringVar(&tableName, "table", "", "rows of a csv or parquet file: links (default), peers, evidence or undecided")
	addOutputFlag(command, &path, "snapshot-NUMBER[-TABLE].FORMAT")
	return command
}

// inferFormat returns the format that the extension of path names, or "".
func inferFormat(path string) string {
	extension := strings.ToLower(strings.TrimPrefix(filepath.Ext(path), "."))
	if export.Format(extension).GetContentType() == "" {
		return ""
	}
	return extension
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

func convertSnapshot(ctx context.Context, call *invocation, options export.Options, path string) error {
	index, err := call.loadIndex(ctx, call.getOptionalArgument())
	if err != nil {
		return err
	}
	return call.saveOutput(cmp.Or(path, options.GetFileName(index.Snapshot.Number)), sharedFileMode, func(w io.Writer) error {
		return export.Write(w, index.Snapshot, options)
	})
}
