package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/truth"
	"gossipmap/scenarios"
	"gossipmap/snapshot"
)

type scoreFlags struct {
	reportPath, scenarioName string
	printJSON                bool
}

func newScoreCommand() *cobra.Command {
	var flags scoreFlags
	command := &cobra.Command{
		Use:     "score SNAPSHOT TRUTH",
		Short:   "Score a snapshot against the truth",
		Long:    "Score a snapshot against the truth. The exit status is 1 if any condition fails.",
		Example: "  gossiplab score out/snapshots/1.json out/truth.jsonl --report out/report.json --scenario demo",
		Args:    cobra.ExactArgs(2),
		RunE:    flags.runCommand,
	}
	command.Flags().StringVar(&flags.reportPath, "report", "", "the run's report.json; adds the conditions on flooding and on the window")
	command.Flags().StringVar(&flags.scenarioName, "scenario", "", "the run's scenario; adds the conditions that depend on it")
	command.Flags().BoolVar(&flags.printJSON, "json", false, "print JSON instead of a table")
	return command
}

func (f *scoreFlags) runCommand(command *cobra.Command, arguments []string) error {
	document, err := os.ReadFile(arguments[0])
	if err != nil {
		return err
	}
	published, err := snapshot.Decode(document)
	if err != nil {
		return fmt.Errorf("%s: %w", arguments[0], err)
	}
	options, err := f.loadOptions(published.Number)
	if err != nil {
		return err
	}
	history, err := truth.ReadFile(arguments[1])
	if err != nil {
		return err
	}
	report := score.Evaluate(published, history, options)
	if f.printJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(report)
	} else {
		err = report.WriteSummary(command.OutOrStdout())
	}
	if failures := report.ListFailures(); len(failures) > 0 {
		return fmt.Errorf("the map fails: %s", strings.Join(failures, "; "))
	}
	return err
}

func (f *scoreFlags) loadOptions(number uint64) (options score.Options, err error) {
	if f.scenarioName != "" {
		if options.Scenario, err = scenarios.Load(f.scenarioName); err != nil {
			return options, err
		}
	}
	if f.reportPath == "" {
		return options, nil
	}
	document, err := os.ReadFile(f.reportPath)
	if err != nil {
		return options, err
	}
	var report struct {
		Network   *truth.Counters `json:"network"`
		CoreCount int             `json:"core_count"`
		Sweeps    []struct {
			score.Period
			Snapshot uint64 `json:"snapshot"`
		} `json:"sweeps"`
	}
	if err := json.Unmarshal(document, &report); err != nil {
		return options, fmt.Errorf("--report %s: %w", f.reportPath, err)
	}
	if options.Counters = report.Network; options.Counters == nil {
		return options, fmt.Errorf("--report %s has no \"network\" object", f.reportPath)
	}
	options.CoreCount = report.CoreCount
	for _, sweep := range report.Sweeps {
		if sweep.Snapshot == number {
			options.Period = sweep.Period
			return options, nil
		}
	}
	if len(report.Sweeps) > 0 {
		return options, fmt.Errorf("--report %s lists no sweep that published snapshot %d", f.reportPath, number)
	}
	return options, nil
}
