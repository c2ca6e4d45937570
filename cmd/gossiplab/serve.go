package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"gossipmap/internal/lab/harness"
)

func newServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve DIR",
		Short: "Serve the web page and the API on the maps of a finished run or simulation",
		Long:  "Start coordinators, without a network or probers, on DIR: the output directory of run, demo or simulate.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addLaunchFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		launch, err := flags.buildLaunch()
		if err != nil {
			return err
		}
		return harness.Serve(command.Context(), arguments[0], launch, func(apiURLs []string) {
			fmt.Fprintf(command.OutOrStdout(), "Web page: %s/\nFor the gossipmap command: export GOSSIPMAP_API=%s\nPress Ctrl-C to stop.\n",
				apiURLs[0], strings.Join(apiURLs, ","))
		})
	}
	return command
}
