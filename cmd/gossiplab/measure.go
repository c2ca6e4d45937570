package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"gossipmap/internal/lab/emulator"
	"gossipmap/internal/lab/harness"
	"gossipmap/scenarios"
)

func newMeasureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "measure SCENARIO --api URLS --emulator ADDRESS --output DIR",
		Short: "Run and score a scenario's sweeps on a cluster that is already running",
		Long: "Wait for the emulator and for the scenario's number of probers, then run the sweeps, check the promises\n" +
			"and write the same files as `gossiplab run`. Start no process and apply no fault.\n" +
			"Use check-acknowledgements for prober logs that are on other machines.",
		Args: cobra.ExactArgs(1),
	}
	changes, api, outputDirectory := addScenarioFlags(command), addAPIFlags(command), addOutputFlag(command)
	emulatorAddress := command.Flags().String("emulator", "", "the --admin-listen address of the emulator's directory (required)")
	logPaths := command.Flags().StringArray("prober-log", nil, "log of a prober whose acknowledgements are read back; repeatable")
	budget := command.Flags().Uint16("budget", 0, "the coordinators' --budget (default: the scenario's mapper.flood_limit)")
	cobra.CheckErr(command.MarkFlagRequired("emulator"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		loaded, err := scenarios.Load(arguments[0], changes.listOverrides(command)...)
		if err != nil {
			return err
		}
		apiConfig, err := api.loadConfig()
		if err != nil {
			return err
		}
		_, err = harness.Measure(command.Context(),
			harness.Config{Scenario: loaded, Budget: int(*budget), OutputDirectory: *outputDirectory, Console: command.OutOrStdout()},
			harness.Endpoints{API: apiConfig, Emulator: emulator.NewAdminClient(*emulatorAddress), ProberLogPaths: *logPaths})
		return err
	}
	return command
}

func newCheckAcknowledgementsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check-acknowledgements LOG... --api URLS",
		Short: "Read back every observation that prober logs report as acknowledged",
		Args:  cobra.MinimumNArgs(1),
	}
	api := addAPIFlags(command)
	command.RunE = func(command *cobra.Command, logPaths []string) error {
		apiConfig, err := api.loadConfig()
		if err != nil {
			return err
		}
		count, err := harness.CheckAcknowledgements(command.Context(), apiConfig, logPaths)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "All %d acknowledged observations were read back.\n", count)
		return err
	}
	return command
}
