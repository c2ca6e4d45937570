package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"gossipmap/client"
	"gossipmap/internal/cli/progress"
	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/query"
	"gossipmap/internal/status"
)

func newSweepCommand() *cobra.Command {
	return newParentCommand("sweep", "Start, follow, list and cancel sweeps",
		newSweepStartCommand(),
		newClientCommand("follow [ID|latest]", "Show a sweep's progress until it ends; fail unless it publishes", cobra.MaximumNArgs(1), runSweepFollow),
		newPeriodCommand("list", "List the sweeps with their outcomes and reasons", cobra.NoArgs, runSweepList),
		newClientCommand("cancel ID|latest", "Cancel a running sweep", cobra.ExactArgs(1), runSweepCancel),
	)
}

func newSweepStartCommand() *cobra.Command {
	var request status.SweepRequest
	var follows bool
	command := newClientCommand("start", "Start a sweep", cobra.NoArgs, func(ctx context.Context, call *invocation) error {
		sweep, err := call.client.StartSweep(ctx, request)
		if err != nil {
			return err
		}
		if follows {
			return followSweep(ctx, call, sweep.ID)
		}
		return reportSweep(call, sweep)
	})
	flags := command.Flags()
	flags.BoolVar(&follows, "follow", false, "show progress until the sweep ends")
	flags.StringVar(&request.Planner, "planner", "", "planning strategy (default: the coordinator's)")
	flags.IntVar(&request.Budget, "budget", 0, "marked messages a second for each peer (default: the coordinator's)")
	flags.BoolVar(&request.ColdStart, "cold-start", false, "plan without the latest snapshot")
	flags.Func("max-false-links", "expected false-link `count` above which links are withheld or the map is refused (default: the coordinator's)", func(text string) error {
		limit, err := strconv.ParseFloat(text, 64)
		if err != nil || math.IsNaN(limit) || math.IsInf(limit, 0) {
			return errors.New("expected a finite number")
		}
		request.MaxFalseLinks = &limit
		return nil
	})
	return command
}

func resolveSweepID(ctx context.Context, call *invocation, listSweeps func(context.Context, client.ListOptions) ([]measurement.Sweep, error)) (measurement.SweepID, error) {
	if reference := call.getOptionalArgument(); reference != latestReference {
		id, err := strconv.ParseUint(reference, 10, 64)
		if err != nil {
			return 0, fmt.Errorf("sweep id %q is not a positive integer or latest", reference)
		}
		return measurement.SweepID(id), nil
	}
	records, err := listSweeps(ctx, client.ListOptions{IsNewestFirst: true, Limit: 1})
	if err != nil {
		return 0, err
	}
	if len(records) == 0 {
		return 0, errors.New("no sweep has been started")
	}
	return records[0].ID, nil
}

func runSweepFollow(ctx context.Context, call *invocation) error {
	id, err := resolveSweepID(ctx, call, func(ctx context.Context, options client.ListOptions) (records []measurement.Sweep, err error) {
		err = call.client.RetryDuringOutage(ctx, func() (err error) {
			records, err = call.client.SelectSweeps(ctx, options)
			return err
		})
		return records, err
	})
	if err != nil {
		return err
	}
	return followSweep(ctx, call, id)
}

func followSweep(ctx context.Context, call *invocation, id measurement.SweepID) error {
	bar := progress.New(call.stderr)
	sweep, err := call.client.FollowSweep(ctx, id, bar.Update)
	bar.Finish()
	if err != nil {
		return fmt.Errorf("stopped following sweep %d, which does not cancel it: %w", id, err)
	}
	return reportSweep(call, sweep)
}

// reportSweep returns an error if the sweep ended without a snapshot.
func reportSweep(call *invocation, sweep status.Sweep) error {
	err := printResult(call, sweep, func(t *table, sweep status.Sweep) { formatSweeps(t, []measurement.Sweep{sweep.Sweep}) })
	if sweep.Outcome == measurement.OutcomeRunning || sweep.Outcome == measurement.OutcomePublished {
		return err
	}
	return errors.Join(err, fmt.Errorf("sweep %d was %s: %s", sweep.ID, sweep.Outcome, sweep.Reason))
}

func runSweepList(ctx context.Context, call *invocation, period query.Period) error {
	records, err := call.client.SelectSweeps(ctx, client.ListOptions{Period: period})
	if err != nil {
		return err
	}
	return printResult(call, records, formatSweeps)
}

func formatSweeps(t *table, records []measurement.Sweep) {
	t.addRow("SWEEP", "STARTED", "DURATION", "OUTCOME", "SNAPSHOT", "LAYERS", "REASON")
	for _, record := range records {
		var duration, number any = "-", "-"
		if !record.EndedAt.IsZero() {
			duration = record.EndedAt.Sub(record.StartedAt).Round(time.Second)
		}
		if record.Snapshot != 0 {
			number = record.Snapshot
		}
		t.addRow(record.ID, formatTime(record.StartedAt), duration, record.Outcome, number, record.LayerCount, record.Reason)
	}
}

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339) }

func runSweepCancel(ctx context.Context, call *invocation) error {
	id, err := resolveSweepID(ctx, call, call.client.SelectSweeps)
	if err != nil {
		return err
	}
	if err := call.client.CancelSweep(ctx, id); err != nil {
		return err
	}
	return call.printMessage("sweep %d is cancelled", id)
}
