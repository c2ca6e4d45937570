package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
	"gossipmap/scenarios"
)

type simulateFlags struct {
	options                      simulator.Options
	seed                         uint64
	seedCount                    int
	planner                      string
	maxFalseLinks                float64
	overrides                    []string
	outputDirectory, profilePath string
	printProgress                bool
}

func newSimulateCommand() *cobra.Command {
	var f simulateFlags
	command := &cobra.Command{
		Use:   "simulate SCENARIO",
		Short: "Run a scenario's sweeps in virtual time and score the maps",
		Long: "Run a scenario's sweeps in virtual time and score the maps. Faults are not simulated.\n" +
			"The exit status is 1 if a promise was broken.\n\n" +
			"SCENARIO is a YAML file or one of: " + strings.Join(scenarios.ListNames(), ", ") + ".",
		Example: "  gossiplab simulate demo --seeds 3\n" +
			"  gossiplab simulate observatory --set mapper.sweeps=2 --gap 6h\n" +
			"  gossiplab simulate hidden-relays --set network.unreachable_fraction=0.01",
		Args: cobra.ExactArgs(1),
		RunE: f.runCommand,
	}
	flags := command.Flags()
	flags.Uint64Var(&f.seed, "seed", 0, "first seed (default: the scenario's)")
	flags.IntVar(&f.seedCount, "seeds", 1, "number of consecutive seeds to run")
	flags.StringVar(&f.planner, "planner", "", "planning strategy (default: the scenario's)")
	flags.Float64Var(&f.maxFalseLinks, "max-false-links", 0, "expected false links above which a map is refused (default: the scenario's)")
	flags.StringArrayVar(&f.overrides, "set", nil, "override a scenario key, as in network.peers=2000; repeatable")
	flags.StringVar(&f.outputDirectory, "output", "", "directory for snapshots, truth and report; with --seeds, one subdirectory for each seed")
	flags.DurationVar(&f.options.Gap, "gap", 0, "simulated time between two sweeps")
	flags.BoolVar(&f.options.ColdStart, "cold", false, "do not let a map guide the next sweep")
	flags.DurationVar(&f.options.TimeLimit, "time-limit", 0, "stop a sweep after this simulated time and extrapolate its duration")
	flags.DurationVar(&f.options.MaxWindow, "max-window", simulator.DefaultMaxWindow, "duration above which the mapper refuses a sweep")
	flags.BoolVar(&f.printProgress, "progress", false, "print a line for each batch")
	flags.StringVar(&f.profilePath, "cpu-profile", "", "write a pprof CPU profile to this file")
	return command
}

func (f *simulateFlags) runCommand(command *cobra.Command, arguments []string) error {
	config, err := f.loadScenario(command, arguments[0])
	if err != nil {
		return err
	}
	if f.seedCount < 1 {
		return fmt.Errorf("--seeds is %d; expected at least 1", f.seedCount)
	}
	if len(config.Faults) > 0 {
		command.PrintErrf("The scenario's %d faults are not simulated. Use `gossiplab run` to apply them.\n", len(config.Faults))
	}
	if f.printProgress {
		f.options.HandleEvent = func(event measurement.Event, sweep *simulator.Sweep) {
			printSimulatedBatch(command.ErrOrStderr(), event.Result, sweep)
		}
	}
	if f.profilePath != "" {
		profile, err := os.Create(f.profilePath)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return f.runSeeds(command, config)
}

func (f *simulateFlags) loadScenario(command *cobra.Command, nameOrPath string) (*scenario.Scenario, error) {
	config, err := scenarios.Load(nameOrPath, f.overrides...)
	if err != nil {
		return nil, err
	}
	if command.Flags().Changed("seed") {
		config.Seed = f.seed
	}
	if command.Flags().Changed("planner") {
		config.Mapper.Planner = f.planner
	}
	if command.Flags().Changed("max-false-links") {
		config.Mapper.MaxFalseLinks = f.maxFalseLinks
	}
	return config, nil
}

func (f *simulateFlags) runSeeds(command *cobra.Command, config *scenario.Scenario) error {
	var failures []error
	for range f.seedCount {
		startedAt := time.Now()
		result, err := simulator.Run(command.Context(), config, f.options)
		if err != nil {
			return err
		}
		if err := errors.Join(result.WriteSummary(command.OutOrStdout()), f.writeOutput(result)); err != nil {
			return err
		}
		command.PrintErrf("The simulation took %.1f s of real time.\n", time.Since(startedAt).Seconds())
		if broken := result.ListBrokenPromises(); len(broken) > 0 {
			failures = append(failures, fmt.Errorf("seed %d broke a promise: %s", config.Seed, strings.Join(broken, "; ")))
		}
		config.Seed++
	}
	return errors.Join(failures...)
}

func (f *simulateFlags) writeOutput(result *simulator.Result) error {
	switch {
	case f.outputDirectory == "":
		return nil
	case f.seedCount == 1:
		return result.WriteFiles(f.outputDirectory)
	default:
		return result.WriteFiles(filepath.Join(f.outputDirectory, fmt.Sprintf("seed-%d", result.Seed)))
	}
}

func printSimulatedBatch(writer io.Writer, result *measurement.Result, sweep *simulator.Sweep) {
	if result == nil {
		return
	}
	progress := sweep.Progress
	fmt.Fprintf(writer, "%7.1f s  batch=%d layers=%d origins=%d unconfirmed=%d phase=%s fraction=%.2f undecided=%d candidates=%d proved_once=%d proved_twice=%d\n",
		sweep.DurationSeconds, result.Batch.ID, len(result.Batch.Layers), len(result.Batch.Origins), len(result.Batch.Unconfirmed),
		progress.Phase, progress.Fraction, progress.UndecidedPairs, progress.CandidateLinks, progress.ProvedOnce, progress.ProvedTwice)
}
