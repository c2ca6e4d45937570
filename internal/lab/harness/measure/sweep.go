package measure

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"gossipmap/client"
	"gossipmap/internal/lab/history"
	"gossipmap/internal/lab/timeline"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
)

const (
	// outageTimeout is how long a sweep's record may be unreadable.
	outageTimeout = time.Minute
	// stallTimeout is how long a sweep may run without finishing a batch.
	stallTimeout = 3 * time.Minute
	minOutage    = time.Second
)

// The errors with which RunSweep stops following a sweep.
var (
	ErrUnavailable = errors.New("the coordinators have no quorum")
	ErrStalled     = errors.New("the sweep neither progresses nor ends")
)

// SweepOptions configure RunSweep.
type SweepOptions struct {
	// ExtraTimeout extends the timeouts behind ErrUnavailable and ErrStalled by the
	// duration of planned faults.
	ExtraTimeout time.Duration
	// Interval, unless 0, is that of the coordinators' schedule. RunSweep then requests no sweep.
	Interval time.Duration
	// HandleProgress receives each state of the sweep, the final one included.
	HandleProgress func(status.Sweep)
}

// SweepResult is one sweep as a client saw it.
type SweepResult struct {
	Record measurement.Sweep
	// EndedAt is when the snapshot was readable or the refusal was known.
	RequestedAt, EndedAt time.Time
	Advances             []Advance
	Stages               []measurement.StageChange
}

// Advance is an increase of a sweep's batch count.
type Advance struct {
	// Seconds is the time since the sweep was requested.
	Seconds    float64 `json:"seconds"`
	BatchCount int     `json:"batch_count"`
	Phase      string  `json:"phase"`
	Fraction   float64 `json:"fraction"`
	// IsIdle is true if all that remains is the second proofs, which need an exclusive channel.
	IsIdle bool `json:"is_idle,omitempty"`
	// OutageSeconds is the longest time since the previous advance in which no leader reported
	// progress, or 0 if that is below minOutage.
	OutageSeconds float64 `json:"outage_seconds,omitempty"`
}

// RunSweep requests a sweep, or waits for a scheduled one, and follows it to its end. After
// an error, the result holds the last known state.
func (s *Session) RunSweep(ctx context.Context, options SweepOptions) (SweepResult, error) {
	result := SweepResult{RequestedAt: time.Now()}
	var err error
	if options.Interval > 0 {
		result.Record, result.RequestedAt, err = s.waitForScheduledSweep(ctx, options)
	} else {
		result.Record, err = s.startSweep(ctx)
	}
	if err != nil {
		err = fmt.Errorf("start a sweep: %w", err)
	} else {
		err = s.followSweep(ctx, &result, options)
	}
	result.EndedAt = time.Now()
	return result, err
}

// startSweep sends the request to a coordinator that has just answered. A failed
// request can have taken effect, so each retry first looks for a new sweep.
func (s *Session) startSweep(ctx context.Context) (started measurement.Sweep, err error) {
	type listing struct {
		source coordinator
		sweeps []measurement.Sweep
	}
	var first *listing
	err = retryRequest(ctx, func(ctx context.Context) error {
		current, err := pollUntilSuccess(ctx, s, func(ctx context.Context, c coordinator) (*listing, error) {
			sweeps, err := c.ListSweeps(ctx)
			return &listing{c, sweeps}, err
		})
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		if first == nil {
			first = current
		} else if len(current.sweeps) > len(first.sweeps) {
			started = current.sweeps[len(first.sweeps)]
			return nil
		}
		answer, err := current.source.StartSweep(ctx, status.SweepRequest{})
		if first != current && client.GetStatusCode(err) == http.StatusConflict {
			return status.ErrSweepRunning // retryable, unlike err
		}
		started = answer.Sweep
		return err
	})
	return started, err
}

func (s *Session) followSweep(ctx context.Context, result *SweepResult, options SweepOptions) error {
	id, answeredAt, advancedAt := result.Record.ID, time.Now(), time.Now()
	progressAt, outage, reusesChannels := time.Now(), time.Duration(0), false
	readSweep := func(ctx context.Context, c coordinator) (status.Sweep, error) {
		return s.newReader(c).readSweep(ctx, id)
	}
	for sweep, err := range pollCoordinators(ctx, s, readSweep) {
		if err == nil && sweep.Progress != nil {
			if elapsed := time.Since(progressAt); elapsed >= minOutage {
				outage = max(outage, elapsed)
			}
			progressAt = time.Now()
			result.Stages = timeline.UpdateStages(result.Stages, sweep.Progress, progressAt)
		}
		reusesChannels = reusesChannels || sweep.ReusesChannels() // a new leader can answer before it has replayed the alarm
		switch {
		case isNotFound(err):
			return fmt.Errorf("the record of sweep %d was lost: %w", id, err)
		case err != nil && time.Since(answeredAt) > outageTimeout+options.ExtraTimeout:
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		case err != nil:
			continue
		case sweep.Outcome != measurement.OutcomeRunning:
			result.Record = sweep.Sweep
			options.HandleProgress(sweep)
			return nil
		case sweep.Progress != nil && sweep.BatchCount > result.Record.BatchCount:
			result.Record, advancedAt = sweep.Sweep, time.Now()
			result.Advances = append(result.Advances, Advance{
				Seconds: time.Since(result.RequestedAt).Seconds(), BatchCount: sweep.BatchCount,
				Phase: sweep.Progress.Phase, Fraction: sweep.Progress.Fraction, IsIdle: isIdle(sweep), OutageSeconds: outage.Seconds(),
			})
			outage = 0
		case reusesChannels && time.Since(advancedAt) < measurement.UsualIgnoreDuration+2*stallTimeout+options.ExtraTimeout:
		case time.Since(advancedAt) > stallTimeout+options.ExtraTimeout:
			return fmt.Errorf("%w: batch_count has been %d for %v", ErrStalled, result.Record.BatchCount, time.Since(advancedAt).Round(time.Second))
		}
		answeredAt = time.Now()
		if sweep.Progress == nil || sweep.BatchCount == result.Record.BatchCount { // otherwise a later answer has arrived
			options.HandleProgress(sweep)
		}
	}
	return context.Cause(ctx)
}

func isIdle(sweep status.Sweep) bool {
	progress := sweep.Progress
	return sweep.Settings.ExclusiveChannels && progress.UndecidedPairs == 0 && progress.ProvedOnce >= progress.CandidateLinks && progress.ProvedTwice == 0
}

// readSweep reports a published sweep only once its snapshot is readable.
func (r reader) readSweep(ctx context.Context, id measurement.SweepID) (status.Sweep, error) {
	calledAt := time.Now()
	sweep, err := r.GetSweep(ctx, id)
	if err != nil || sweep.Outcome != measurement.OutcomePublished {
		return sweep, err
	}
	r.recordRead(history.ReadSweep, sweep.Snapshot, "", calledAt)
	if r.readLatest(ctx) < sweep.Snapshot {
		return sweep, fmt.Errorf("snapshot %d is not readable from %s", sweep.Snapshot, r.url)
	}
	return sweep, nil
}
