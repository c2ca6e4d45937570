package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"gossipmap/internal/lab/harness"
	"gossipmap/internal/lab/scenario"
	"gossipmap/scenarios"
)

var plainShellWord = regexp.MustCompile(`^[\w./-]+$`)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{Use: "demo", Short: "Map a small emulated network and score the map", Args: cobra.NoArgs}
	changes, launch := addScenarioFlags(command), addLaunchFlags(command)
	outputDirectory := command.Flags().String("output", "gossipmap-demo", "output directory")
	command.RunE = func(command *cobra.Command, _ []string) error {
		document, err := scenarios.ReadBuiltIn("demo")
		if err != nil {
			return err
		}
		loaded, err := scenario.Parse(document, ".", changes.listOverrides(command)...)
		if err != nil {
			return err
		}
		if err := runScenario(command, harness.Config{Scenario: loaded, OutputDirectory: *outputDirectory}, launch); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "\nTo explore the map in a browser, run:\n  %s serve %s\n",
			quoteShellWord(os.Args[0]), quoteShellWord(*outputDirectory))
		return err
	}
	return command
}

func quoteShellWord(word string) string {
	if plainShellWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
