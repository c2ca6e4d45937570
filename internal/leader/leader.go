// Package leader is the core of the leading coordinator. It starts sweeps, passes plans
// from the sweep engine to the executor, saves observations and results, and publishes.
//
// The core performs no I/O, reads no clock and is not safe for concurrent use. One event
// loop, that of package coordinator or of the simulator,
//  1. passes it the events of the probers' connections and the clients' requests,
//  2. calls Step every timing.LeaderTick,
//  3. runs each Job apart from the loop, and then calls FinishJob,
//  4. and discards the core once Err is set or the term ends.
//
// Parameters named now are readings of the local monotonic clock.
package leader

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
)

// Runtime is what a core needs from its event loop. No function blocks or calls the core.
type Runtime struct {
	Term uint64
	// RestoreCount changes when the store is restored from a backup.
	RestoreCount uint64
	// Store and the result of OpenDirectory are used only inside jobs.
	Store         Store
	OpenDirectory func() DirectoryReader
	StartJob      func(*Job)
	NewEngine     EngineFactory
	// Replay, unless nil, is what this process has applied as a follower. The core owns it from New on.
	Replay *Replay
	// ListWallTimes returns this process's votes on the wall-clock time of now.
	ListWallTimes func(now time.Time) []time.Time
	// HandleEvent and HandleOutcome report what has been saved.
	HandleEvent   func(measurement.Event)
	HandleOutcome func(measurement.Sweep)
	Random        *rand.Rand
	Logger        *slog.Logger
}

// Leader is the state of one period of leadership.
type Leader struct {
	config    Config
	runtime   Runtime
	startedAt time.Time
	// err ends the leadership. A failed write may still take effect, so the next core
	// starts from the store.
	err error
	// isFailing is true while the refusal that precedes err is being saved.
	isLoaded, isFailing bool

	anchor clock.Anchor
	// isAnchorVoted is true if enough probers voted on anchor. At votesCheckedAt, the leader had waited voteWaitTime for more.
	isAnchorVoted  bool
	voteWaitTime   time.Duration
	votesCheckedAt time.Time

	fleet    *fleet.Fleet
	sessions map[string]control.Sender
	// savedProbers holds the names under state.ProberPrefix.
	savedProbers map[string]bool
	// stateJobs saves the working state, and recordJobs the records of sweeps.
	stateJobs, recordJobs jobQueue
	schedule              schedule
	// peerCount is the number of listed peers when this leader last prepared a sweep, or 0.
	peerCount int
	// run is nil between sweeps. requests wait until it is running or gone.
	run      *sweepRun
	requests []sweepRequest
	// executorStoppedAt is when the last executor, of this or an earlier leader, stopped.
	executorStoppedAt time.Time
}

// New returns a core for a valid config, and starts to load the saved state.
func New(config Config, runtime Runtime, now time.Time) *Leader {
	replay := runtime.Replay
	runtime.Replay = nil // its engine is freed unless its sweep is resumed
	l := &Leader{
		config: config, runtime: runtime, startedAt: now, executorStoppedAt: now, schedule: schedule{lacksProbers: true},
		fleet: fleet.NewFleet(runtime.Term, now), sessions: map[string]control.Sender{}, savedProbers: map[string]bool{},
	}
	var isPaused bool
	var suspendedAfter measurement.SweepID
	var saved map[string][]byte
	var latest measurement.Sweep
	l.startJob(nil, JobStore, func(ctx context.Context) (err error) {
		if saved, err = runtime.Store.LoadState(ctx); err != nil {
			return err
		}
		if latest, err = runtime.Store.GetLatestSweep(ctx); err != nil {
			return err
		}
		if config.Preparer != nil && latest.Outcome == measurement.OutcomeRunning {
			if err = loadCost(saved, &latest); err != nil {
				return err
			}
		}
		if isPaused, err = runtime.Store.IsSchedulePaused(ctx); err != nil {
			return err
		}
		suspendedAfter, err = loadSuspension(ctx, runtime.Store, saved, isPaused || config.SweepInterval == 0)
		return err
	}, func(now time.Time) {
		l.restoreFleet(saved)
		l.schedule.suspendedAfter = suspendedAfter
		if l.isLoaded, l.schedule.isPaused = true, isPaused; latest.Outcome == measurement.OutcomeRunning {
			l.run = &sweepRun{Leader: l, record: config.limitBudget(latest), isResumed: true, state: sweepCreating}
			if l.run.loadSweep(replay, now); isPaused { // the cluster of the backup may still be running it
				l.run.endSweep(measurement.OutcomeCancelled, &measurement.RefusalError{Reason: "the store was restored from a backup"}, nil, now)
			}
		} else {
			l.resumeCleanup(saved)
		}
	})
	return l
}

// Err returns the error that has ended the leadership, or nil.
func (l *Leader) Err() error { return l.err }

// IsLoaded reports whether the core can take the requests of clients.
func (l *Leader) IsLoaded() bool { return l.isLoaded }

// Step runs the timers and sends the commands that are due.
func (l *Leader) Step(now time.Time) {
	if !l.isLoaded || l.isFailing || l.err != nil {
		return
	}
	l.saveNewProbers()
	l.stepSchedule(now)
	l.stepRequests(now)
	if l.run != nil {
		l.run.step(now)
	}
	if l.stateJobs.isIdle() {
		l.stepExecutor(now)
	}
}

// stepExecutor advances the executor, saves its state, and only then sends its commands.
func (l *Leader) stepExecutor(now time.Time) {
	var changes map[string][]byte
	saveCost := func() {}
	if l.run == nil {
		l.fleet.StepIdle()
	} else if executor := l.run.executor; executor != nil && l.run.state != sweepOver {
		isOver := l.run.state == sweepSettling && l.run.isSettled(now)
		executor.SetSuspended(l.run.isSuspended())
		executor.Step(now)
		if l.run.rounds != nil && l.run.state == sweepMeasuring {
			l.run.rounds.Step(l.run.isSuspended(), now)
		}
		if changes, l.err = executor.TakeStateChanges(); l.err != nil {
			return
		}
		if run := l.run; run.preparer != nil && run.isRunning() && changes[state.SweepKey] != nil {
			if keyCounts := executor.GetKeyCounts(); len(keyCounts) > 0 {
				run.preparer.recordUsage(run.preparer.preparation, keyCounts)
			}
			cost, unit := executor.GetCost()
			saveCost = func() { run.saveCost(cost, unit) }
		}
		if isOver {
			l.run.enterState(sweepOver, now)
		}
	}
	var deliveries []func(sentAt time.Time)
	for name, command := range l.fleet.TakeCommands(now) {
		session := l.sessions[name]
		deliveries = append(deliveries, func(sentAt time.Time) {
			l.fleet.SetSendTime(command, sentAt)
			session.Send(command)
		})
	}
	sendCommands := func(sentAt time.Time) {
		for _, deliver := range deliveries {
			deliver(sentAt)
		}
	}
	if len(changes) == 0 {
		sendCommands(now)
		return
	}
	l.saveState(changes, func(savedAt time.Time) {
		sendCommands(savedAt)
		saveCost()
	})
}

func (l *Leader) saveState(changes map[string][]byte, finish func(now time.Time)) {
	l.startJob(&l.stateJobs, JobStore, func(ctx context.Context) error { return l.runtime.Store.SaveState(ctx, changes) }, finish)
}
