package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"gossipmap/internal/evidence"
)

func newEvidenceCommand() *cobra.Command {
	var path string
	run := func(ctx context.Context, call *invocation) error {
		number, isRemote := parseSnapshotNumber(call.getOptionalArgument())
		if !isRemote {
			return fmt.Errorf("snapshot %q is not a positive integer or latest", call.getOptionalArgument())
		}
		manifest, err := call.client.GetManifest(ctx, number)
		if err != nil {
			return err
		}
		return call.saveOutput(cmp.Or(path, evidence.GetFileName(manifest.Number)), sharedFileMode, func(w io.Writer) error {
			return call.client.DownloadEvidence(ctx, manifest.Number, w)
		})
	}
	command := newClientCommand("evidence [NUMBER|latest]", "Save a snapshot with its observations, for offline verification", cobra.MaximumNArgs(1), run)
	addOutputFlag(command, &path, "snapshot-NUMBER-evidence.tar.zst")
	return command
}
