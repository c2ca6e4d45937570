package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"gossipmap/internal/dataset"
	"gossipmap/internal/directory/attribute"
	"gossipmap/internal/serve/query"
)

func newDatasetCommand() *cobra.Command {
	return newParentCommand("dataset", "Export maps under pseudonyms for publication, and verify such a data set", newDatasetExportCommand(), newDatasetVerifyCommand())
}

func newDatasetExportCommand() *cobra.Command {
	var options dataset.Options
	var outputPath, keyPath string
	run := func(ctx context.Context, call *invocation, period query.Period) error {
		references, err := listDatasetReferences(ctx, call, period)
		if err != nil {
			return err
		}
		if options.Key, err = loadDatasetKey(call, keyPath); err != nil {
			return err
		}
		for index, name := range options.Attributes {
			options.Attributes[index] = attribute.Fold(name)
		}
		writer, err := dataset.NewWriter(outputPath, options)
		if err != nil {
			return err
		}
		return errors.Join(exportDataset(ctx, call, writer, references), writer.Close())
	}
	command := newPeriodCommand("export [FIRST LAST | ARCHIVE...]", "Write a range of maps as Parquet with evidence, under keyed pseudonyms", cobra.ArbitraryArgs, run)
	flags := command.Flags()
	flags.StringVarP(&outputPath, "output", "o", "", "directory to create (required)")
	flags.StringVar(&keyPath, "key-file", "", "file with the secret key of the pseudonyms, which is created if it is missing (required)")
	flags.StringSliceVar(&options.Attributes, "keep-attributes", nil, "`NAMES` of the attributes to publish besides the region")
	flags.StringVar(&options.Title, "title", "", "title in the citation (default: from the network's name)")
	flags.StringArrayVar(&options.Creators, "creator", nil, "`NAME` of a creator in the citation; can be repeated")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("output"), command.MarkFlagRequired("key-file")))
	return command
}

// listDatasetReferences returns snapshot numbers, or the paths of evidence archives.
func listDatasetReferences(ctx context.Context, call *invocation, period query.Period) ([]string, error) {
	references, isRange, err := listRangeReferences(ctx, call, period)
	if isRange {
		return references, err
	}
	if period != (query.Period{}) {
		return nil, errors.New("--since and --until need a range of snapshot numbers, or no arguments")
	}
	return call.arguments, nil
}

func loadDatasetKey(call *invocation, path string) (dataset.Key, error) {
	err := dataset.CreateKeyFile(path)
	if err == nil {
		fmt.Fprintf(call.stderr, "Created the key %s. Keep it secret, and use it again to get the same pseudonyms.\n", path)
	} else if !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("--key-file: %w", err)
	}
	return dataset.ReadKeyFile(path)
}

func exportDataset(ctx context.Context, call *invocation, writer *dataset.Writer, references []string) error {
	for _, reference := range references {
		archive, err := openEvidence(ctx, call, reference)
		if err != nil {
			return err
		}
		if err := errors.Join(writer.AddMap(archive), archive.Close(), ctx.Err()); err != nil {
			return fmt.Errorf("%s: %w", reference, err)
		}
	}
	summary, err := writer.Finish()
	if err != nil {
		return err
	}
	if omitted := writer.ListOmittedAttributes(); len(omitted) > 0 {
		fmt.Fprintf(call.stderr, "The attributes %q are omitted. --keep-attributes publishes them.\n", omitted)
	}
	return printResult(call, summary, formatDatasetSummary)
}

// openEvidence downloads the archive of a snapshot number to a temporary file without a name.
func openEvidence(ctx context.Context, call *invocation, reference string) (*os.File, error) {
	number, isRemote := parseSnapshotNumber(reference)
	if !isRemote {
		return os.Open(reference)
	}
	file, err := os.CreateTemp("", "gossipmap-evidence-")
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.Remove(file.Name()), call.client.DownloadEvidence(ctx, number, file)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func newDatasetVerifyCommand() *cobra.Command {
	var expectedDigest string
	run := func(_ context.Context, call *invocation) error {
		summary, err := dataset.Verify(os.DirFS(call.arguments[0]))
		if err != nil {
			return err
		}
		if expectedDigest != "" && !strings.EqualFold(expectedDigest, summary.Digest) {
			return fmt.Errorf("the digest of the data set is %s, but --digest is %s", summary.Digest, expectedDigest)
		}
		return printResult(call, summary, formatDatasetSummary)
	}
	command := newClientCommand("verify DIRECTORY", "Check the checksums of a data set, and each map against its evidence, offline", cobra.ExactArgs(1), run)
	command.Flags().StringVar(&expectedDigest, "digest", "", "digest of the data set from a trusted source")
	return command
}

func formatDatasetSummary(t *table, summary dataset.Summary) {
	t.addRow("verified snapshots", len(summary.Snapshots))
	for _, manifest := range summary.Snapshots {
		if manifest.Withdrawal.Reason != "" {
			t.addRow("WITHDRAWN", fmt.Sprintf("snapshot %d: %s", manifest.Number, manifest.Withdrawal.Reason))
		}
	}
	t.addRow("citation", summary.Citation)
	t.addRow("digest", summary.Digest)
}
