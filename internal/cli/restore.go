package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"gossipmap/internal/storage/archive"
)

const restoreWarning = "Warning: a restore undoes everything after the backup: sweeps, snapshots, drains and withdrawals. " +
	"A map that was withdrawn since then is served as good until you repeat `gossipmap snapshot withdraw`."

func newRestoreCommand() *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{
		Use:   "restore BACKUP [INCREMENTAL...] --data-directory DIRECTORY",
		Short: "Create a coordinator's data directory from a backup",
		Long: "Create a coordinator's data directory from a backup. Each incremental one must follow its base.\n\n" +
			"Restore the same backup on one or more coordinators of a new cluster before starting any.\n" +
			"Its schedule is paused until you start a sweep, and its snapshot numbers continue from the Unix time.\n" +
			"A single coordinator that lost its disk needs no restore: it catches up from the others.\n\n" + restoreWarning,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if dataDirectory == "" {
				return errors.New("--data-directory is required")
			}
			paths := strings.Join(arguments, ", ")
			err := restoreFiles(dataDirectory, arguments)
			if err != nil {
				return fmt.Errorf("restore %s: %w", paths, err)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "restored %s into %s\n"+
				"a restored cluster schedules no sweep until `gossipmap sweep start`: first stop the original cluster\n"+
				restoreWarning+"\n", paths, dataDirectory)
			return err
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-directory", "", "new or empty data directory")
	return command
}

func restoreFiles(dataDirectory string, paths []string) error {
	var backups []io.Reader
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }() // it is only read
		backups = append(backups, file)
	}
	return archive.Restore(dataDirectory, backups...)
}
