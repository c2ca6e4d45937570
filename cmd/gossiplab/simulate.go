package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
	"gossipmap/internal/verify"
	"gossipmap/scenarios"
)

const simulatedFaultsNote = "Only kill, pause and partition of probers and the leader are simulated; `gossiplab run` applies all faults."

const progressInterval = 15 * time.Second

type simulateFlags struct {
	options                  simulator.Options
	seed                     uint64
	seedCount, parallelCount int
	planner                  string
	maxFalseLinks            float64
	overrides                []string
	outputDirectory          string
	printProgress, printLog  bool
	// verifyMaps repeats the leader's verification on the published map. It is off by default because
	// it can differ only after a change of verify.Verifier.Approve (journal/verifier.md).
	verifyMaps bool
}

func newSimulateCommand() *cobra.Command {
	var f simulateFlags
	command := &cobra.Command{
		Use:   "simulate SCENARIO",
		Short: "Run a scenario's sweeps in virtual time and score the maps",
		Long: "Run a scenario's sweeps in virtual time and score the maps.\n" + simulatedFaultsNote + "\n" +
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
	flags.IntVar(&f.parallelCount, "parallel", runtime.GOMAXPROCS(0), "number of seeds to run simultaneously")
	flags.BoolVar(&f.verifyMaps, "verify", false, "verify each published map against its events again")
	flags.StringVar(&f.planner, "planner", "", "planning strategy (default: the scenario's)")
	flags.Float64Var(&f.maxFalseLinks, "max-false-links", 0, "expected false links above which links are withheld or the map is refused (default: the scenario's)")
	flags.StringArrayVar(&f.overrides, "set", nil, "override a scenario key, as in network.peers=2000; repeatable")
	flags.StringVar(&f.outputDirectory, "output", "", "directory for snapshots, truth and report; with --seeds, one subdirectory for each seed")
	flags.DurationVar(&f.options.Gap, "gap", 0, "simulated time between two sweeps")
	flags.BoolVar(&f.options.ColdStart, "cold", false, "do not let a map guide the next sweep")
	flags.DurationVar(&f.options.TimeLimit, "time-limit", 0, "stop a sweep after this simulated time and extrapolate its duration")
	flags.DurationVar(&f.options.MaxWindow, "max-window", simulator.DefaultMaxWindow, "duration above which the mapper refuses a sweep")
	flags.IntVar(&f.options.Machines.Count, "machines", 14, "number of machines, half of which run the peers and half the probers")
	flags.IntVar(&f.options.Machines.PacketRate, "packet-rate", 40_000, "packets that each machine can send or receive in a second; 0 is unlimited")
	flags.BoolVar(&f.printProgress, "progress", false, "print a line for each batch, and not only every "+progressInterval.String()+" of real time")
	flags.BoolVar(&f.printLog, "log", false, "print the leader's log, in virtual time; implies --parallel 1")
	addCoordinatorFlag(command, &f.options.MapperFlags)
	addProfileFlag(command)
	return command
}

func (f *simulateFlags) runCommand(command *cobra.Command, arguments []string) error {
	config, err := f.loadScenario(command, arguments[0])
	if err != nil {
		return err
	}
	if f.seedCount < 1 || f.parallelCount < 1 {
		return fmt.Errorf("--seeds is %d and --parallel is %d; expected at least 1 each", f.seedCount, f.parallelCount)
	}
	fmt.Fprintf(command.OutOrStdout(), "Simulating %q: %d peers, %d links.\n", config.Name, config.Network.Peers, config.Network.Links)
	if len(config.Faults) > 0 {
		command.PrintErrln(simulatedFaultsNote)
	}
	if f.printLog {
		f.options.Log, f.parallelCount = command.ErrOrStderr(), 1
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
	var mutex sync.Mutex
	var failures []error
	totals := newAggregate()
	group, ctx := errgroup.WithContext(command.Context())
	group.SetLimit(f.parallelCount)
	for index := 0; index < f.seedCount && ctx.Err() == nil; index++ {
		group.Go(func() error {
			seeded, startedAt := *config, time.Now()
			seeded.Seed += uint64(index)
			result, broken, err := f.runSeed(ctx, &seeded, func(result *measurement.Result, sweep *simulator.Sweep) {
				mutex.Lock()
				defer mutex.Unlock()
				printSimulatedBatch(command.ErrOrStderr(), seeded.Seed, result, sweep)
			})
			if err != nil {
				return fmt.Errorf("seed %d: %w", seeded.Seed, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			totals.addResult(result)
			if len(broken) > 0 {
				failures = append(failures, fmt.Errorf("seed %d broke a promise: %s", seeded.Seed, strings.Join(broken, "; ")))
			}
			command.PrintErrf("Seed %d took %.1f s of real time.\n", seeded.Seed, time.Since(startedAt).Seconds())
			return errors.Join(result.WriteSummary(command.OutOrStdout()), f.writeOutput(result))
		})
	}
	err := cmp.Or(group.Wait(), command.Context().Err())
	if err == nil && f.seedCount > 1 {
		totals.writeSummary(command.OutOrStdout())
	}
	return errors.Join(append(failures, err)...)
}

// runSeed returns the result of one simulation and its broken promises.
func (f *simulateFlags) runSeed(ctx context.Context, config *scenario.Scenario,
	printBatch func(*measurement.Result, *simulator.Sweep),
) (*simulator.Result, []string, error) {
	options, printedAt := f.options, time.Now()
	options.HandleEvent = func(event measurement.Event, sweep *simulator.Sweep) {
		if event.Result != nil && (f.printProgress || time.Since(printedAt) > progressInterval) {
			printedAt = time.Now()
			printBatch(event.Result, sweep)
		}
	}
	result, err := simulator.Run(ctx, config, options)
	if err != nil {
		return nil, nil, err
	}
	broken := result.ListBrokenPromises()
	if len(broken) == 0 {
		broken = score.ListOperatorBudgetViolations(result.Network, cluster.Launch{CoordinatorFlags: options.MapperFlags}.ParseBudget())
	}
	for _, sweep := range result.Sweeps {
		if !f.verifyMaps || sweep.Snapshot == nil {
			continue
		}
		if err := verify.CheckSnapshot(sweep.Snapshot, eventLog(sweep.Events).yieldEvents); err != nil {
			broken = append(broken, fmt.Sprintf("verify snapshot %d: %v", sweep.SnapshotNumber, err))
		}
	}
	return result, broken, nil
}

type eventLog []measurement.Event

func (l eventLog) yieldEvents(yield func(measurement.Event, error) bool) {
	for _, event := range l {
		if !yield(event, nil) {
			return
		}
	}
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

func printSimulatedBatch(writer io.Writer, seed uint64, result *measurement.Result, sweep *simulator.Sweep) {
	progress := sweep.Progress
	fmt.Fprintf(writer, "%7.1f s  batch=%d layers=%d origins=%d unconfirmed=%d stage=%s waiting_for=%q fraction=%.2f undecided=%d candidates=%d proved_once=%d proved_twice=%d inferred_links=%d seed=%d\n",
		sweep.DurationSeconds, result.Batch.ID, len(result.Batch.Layers), len(result.Batch.Origins), len(result.Batch.Unconfirmed),
		progress.Stage, progress.WaitingFor, progress.Fraction, progress.UndecidedPairs, progress.CandidateLinks, progress.ProvedOnce, progress.ProvedTwice, progress.InferredLinks, seed)
}
