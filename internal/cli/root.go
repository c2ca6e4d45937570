// Package cli holds the client and administration commands of gossipmap.
package cli

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"gossipmap/internal/cli/environment"
)

// version is set by the Makefile, with the linker flag -X.
var version string

// NewRootCommand returns the gossipmap command. The caller supplies the commands
// that run servers, and with them the peer protocol.
func NewRootCommand(serverCommands ...*cobra.Command) *cobra.Command {
	root := &cobra.Command{
		Use:   "gossipmap",
		Short: "Map the hidden links and link delays of a gossip network",
		Long: "gossipmap maps the hidden links and link delays of a gossip network.\n\n" +
			"Every flag also reads an environment variable: --api reads GOSSIPMAP_API.",
		Version:      GetVersion(),
		SilenceUsage: true,
	}
	addSection(root, "Maps:", newSweepCommand(), newSnapshotCommand(), newPeerCommand(), newPairCommand(), newUndecidedCommand(), newDiffCommand())
	addSection(root, "Findings:", newAnalyzeCommand(), newWhatIfCommand(), newRankCommand(), newCutCommand(), newTrendCommand())
	addSection(root, "Evidence:", newObservationCommand(), newEvidenceCommand(), newVerifyCommand(), newDatasetCommand())
	addSection(root, "Administration:", newClusterCommand(), newMemberCommand(), newOptOutCommand(), newCertificatesCommand(), newBackupCommand(), newRestoreCommand())
	addSection(root, "Servers:", serverCommands...)
	environment.Bind(root, "GOSSIPMAP")
	return root
}

// GetVersion returns the tag or the commit of the build.
func GetVersion() string {
	if info, exists := debug.ReadBuildInfo(); exists && version == "" {
		return info.Main.Version
	}
	return version
}

func addSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// newParentCommand fails on an unknown subcommand, for which cobra would exit with 0.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(subcommands...)
	return parent
}

// Execute runs root and returns the process's exit code. SIGINT or SIGTERM cancels
// the command's context, and a second signal terminates the process.
func Execute(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	if root.ExecuteContext(ctx) != nil {
		return 1
	}
	return 0
}
