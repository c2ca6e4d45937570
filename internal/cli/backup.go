package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"gossipmap/client"
	"gossipmap/internal/storage/archive"
)

func newBackupCommand() *cobra.Command {
	var path, basePath string
	run := func(ctx context.Context, call *invocation) error {
		path := cmp.Or(path, "gossipmap-"+time.Now().UTC().Format("20060102T150405Z")+".backup")
		base, err := readBaseSegments(basePath, path)
		if err != nil {
			return fmt.Errorf("--base %s: %w", basePath, err)
		}
		return call.saveOutput(path, privateFileMode, func(w io.Writer) error {
			return call.client.DownloadIncrementalBackup(ctx, w, base)
		})
	}
	command := newClientCommand("backup", "Save a consistent copy of a running cluster's data", cobra.NoArgs, run)
	addOutputFlag(command, &path, "gossipmap-TIME.backup")
	command.Flags().StringVar(&basePath, "base", "", "earlier backup, full or incremental; only the changes since then are saved")
	return command
}

// readBaseSegments returns nil for an empty basePath. An incremental backup needs the backups before
// it, and any existing file can be one of those, so outputPath must not be a regular file.
func readBaseSegments(basePath, outputPath string) ([]client.BackupSegment, error) {
	if basePath == "" {
		return nil, nil
	}
	info, err := os.Stat(outputPath)
	if err == nil && info.Mode().IsRegular() && outputPath != os.Stdout.Name() {
		return nil, fmt.Errorf("--output %s exists, and an incremental backup replaces no file, because a restore may need it", outputPath)
	}
	file, err := os.Open(basePath)
	if err != nil {
		return nil, err
	}
	segments, err := archive.ListBackupSegments(file)
	return segments, errors.Join(err, file.Close())
}
