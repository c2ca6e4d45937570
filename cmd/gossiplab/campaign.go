package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"gossipmap/internal/lab/harness"
)

func newCampaignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "campaign --output DIR",
		Short: "Run random faults on random small networks",
		Long: "Generate a small network, its rules and a list of faults from each seed, and run it in DIR/seed-N.\n" +
			"With --simulated, DIR gets only seed-N.yaml for each run that fails or misses a map condition.\n" +
			"The exit status is 1 if any run fails.",
		Example: "  gossiplab campaign --seed 1 --seeds 100 --parallel 16 --output out/campaign\n" +
			"  gossiplab campaign --simulated --generator stress --seeds 1000 --parallel 8 --output out/campaign",
		Args: cobra.NoArgs,
	}
	var config harness.CampaignConfig
	generatorNames := strings.Join(slices.Sorted(maps.Keys(harness.Generators)), ", ")
	command.Flags().Uint64Var(&config.FirstSeed, "seed", 1, "first seed")
	command.Flags().IntVar(&config.RunCount, "seeds", 4, "number of consecutive seeds to run")
	command.Flags().IntVar(&config.ParallelCount, "parallel", 4, "number of simultaneous runs")
	generatorName := command.Flags().String("generator", "irregular", "scenario generator: "+generatorNames)
	isIrregular := command.Flags().Bool("irregular", true, "false is short for --generator regular")
	isSimulated := command.Flags().Bool("simulated", false, "run in virtual time, as the simulate command does")
	command.MarkFlagsMutuallyExclusive("generator", "irregular")
	flags, outputDirectory := addLaunchFlags(command), addOutputFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*isIrregular {
			*generatorName = "regular"
		}
		config.GenerateScenario, config.OutputDirectory, config.Console = harness.Generators[*generatorName], *outputDirectory, command.OutOrStdout()
		if config.GenerateScenario == nil {
			return fmt.Errorf("--generator is %q; expected one of: %s", *generatorName, generatorNames)
		}
		if *isSimulated {
			return simulateCampaign(command.Context(), config, flags.coordinatorFlags)
		}
		launch, err := flags.buildLaunch()
		if err != nil {
			return err
		}
		return harness.RunCampaign(command.Context(), config, launch)
	}
	return command
}
