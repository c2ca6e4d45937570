package main

import (
	"github.com/spf13/cobra"

	"gossipmap/internal/lab/harness"
)

func newCampaignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "campaign --output DIR",
		Short: "Run random faults on random small networks",
		Long: "Generate a small network, its rules and a list of faults from each seed, and run it in DIR/seed-N.\n" +
			"The exit status is 1 if any run fails.",
		Example: "  gossiplab campaign --seed 1 --seeds 100 --parallel 16 --output out/campaign",
		Args:    cobra.NoArgs,
	}
	var config harness.CampaignConfig
	command.Flags().Uint64Var(&config.FirstSeed, "seed", 1, "first seed")
	command.Flags().IntVar(&config.RunCount, "seeds", 4, "number of consecutive seeds to run")
	command.Flags().IntVar(&config.ParallelCount, "parallel", 4, "number of simultaneous runs")
	command.Flags().BoolVar(&config.IsIrregular, "irregular", true,
		"also draw wrong settings, peer classes, expiry, jitter, hidden peers, directory errors and faults during calibration")
	flags, outputDirectory := addLaunchFlags(command), addOutputFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		launch, err := flags.buildLaunch()
		if err != nil {
			return err
		}
		config.OutputDirectory, config.Console = *outputDirectory, command.OutOrStdout()
		return harness.RunCampaign(command.Context(), config, launch)
	}
	return command
}
