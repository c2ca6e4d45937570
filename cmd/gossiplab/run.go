package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"gossipmap/internal/lab/harness"
	"gossipmap/scenarios"
)

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run SCENARIO --output DIR",
		Short: "Run a scenario on real processes and score the maps",
		Long: "Start the emulator, the coordinators and the probers as separate processes, apply the scenario's\n" +
			"faults, run its sweeps through the API, score them and stop all processes.\n" +
			"The exit status is 1 if a promise was broken, or if the cluster crashed or did not recover.\n\n" +
			"SCENARIO is a YAML file or one of: " + strings.Join(scenarios.ListNames(), ", ") + ".",
		Example: "  gossiplab run triangles --output out/triangles --seed 7",
		Args:    cobra.ExactArgs(1),
	}
	changes, launch, outputDirectory := addScenarioFlags(command), addLaunchFlags(command), addOutputFlag(command)
	secondClusterDelay := command.Flags().Duration("second-cluster", 0,
		"start an independent mapper on the same network, which requests its first sweep this much later (default: none)")
	busyProcessCount := command.Flags().Uint8("busy-processes", 0, "number of processes that compete for the CPU from --busy-at until the sweeps end")
	busyAt := command.Flags().Duration("busy-at", 0, "time from the first sweep request to the start of the busy processes")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		loaded, err := scenarios.Load(arguments[0], changes.listOverrides(command)...)
		if err != nil {
			return err
		}
		if min(*secondClusterDelay, *busyAt) < 0 {
			return fmt.Errorf("--second-cluster (%v) and --busy-at (%v) must not be negative", *secondClusterDelay, *busyAt)
		}
		config := harness.Config{Scenario: loaded, OutputDirectory: *outputDirectory, BusyProcessCount: int(*busyProcessCount), BusyAt: *busyAt}
		if command.Flags().Changed("second-cluster") {
			config.SecondClusterDelay = secondClusterDelay
		}
		return runScenario(command, config, launch)
	}
	addProfileFlag(command)
	return command
}

func runScenario(command *cobra.Command, config harness.Config, flags *launchFlags) error {
	launch, err := flags.buildLaunch()
	if err != nil {
		return err
	}
	config.Console, config.OwnsProcess = command.OutOrStdout(), true
	_, err = harness.Run(command.Context(), config, launch)
	return err
}
