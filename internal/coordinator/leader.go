package coordinator

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/execute"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica"
)

// drainedKeyPrefix precedes the name of a drained prober in the saved state.
const drainedKeyPrefix = "coordinator/v1/drained/"

// leader is the state of one period of leadership. It ends with the term, and
// also with any failed write: the write may still take effect, so the state is
// then rebuilt from the archive.
type leader struct {
	*Coordinator
	ctx        context.Context
	cancel     context.CancelCauseFunc
	background sync.WaitGroup
	term       uint64
	startedAt  time.Time
	writer     *archive.Writer
	// controlMutex serializes the start and end of sweeps and the draining of probers.
	controlMutex sync.Mutex
	// stepMutex is held from an executor's step until its state is saved.
	stepMutex sync.Mutex

	// Coordinator.mutex guards the fields below.
	anchor   clock.Anchor
	fleet    *execute.Fleet
	sessions map[string]*proberConnection
	// peerCount is the number of listed peers when this leader last prepared a sweep, or 0.
	peerCount int
	// run is nil unless a sweep is running.
	run *sweepRun
	// executorStoppedAt is when the last executor, of this or an earlier leader, stopped.
	executorStoppedAt time.Time
}

func (c *Coordinator) runLeadership(ctx context.Context, leadership *replica.Leadership) error {
	now := time.Now()
	l := &leader{
		Coordinator: c, term: leadership.Term, startedAt: now, writer: c.archive.NewWriter(leadership),
		fleet: execute.NewFleet(leadership.Term, now), sessions: map[string]*proberConnection{}, executorStoppedAt: now,
	}
	l.ctx, l.cancel = context.WithCancelCause(leadership.Context)
	defer context.AfterFunc(ctx, func() { l.cancel(nil) })()
	defer l.stop()
	if err := l.start(); err != nil {
		return err
	}
	for {
		if err := l.stepExecutor(); err != nil {
			return err
		}
		if err := sleep(l.ctx, StepInterval); err != nil {
			return err
		}
	}
}

// start loads the saved state, opens the probers' sessions and resumes a running sweep.
func (l *leader) start() error {
	// This write also orders the reads below after every earlier write of this term.
	if err := l.writer.SetLeaderURL(l.ctx, l.config.APIURL); err != nil {
		return err
	}
	state, err := l.archive.LoadState(l.ctx)
	if err != nil {
		return err
	}
	for key := range state {
		if name, found := strings.CutPrefix(key, drainedKeyPrefix); found {
			l.fleet.Drained[name] = true
		}
	}
	latest, err := l.archive.GetLatestSweep(l.ctx)
	if err != nil && !errors.Is(err, archive.ErrNotFound) {
		return err
	}
	if latest.Outcome == measurement.OutcomeRunning {
		l.launchSweep(latest, true)
	}
	l.runLocked(func(now time.Time) {
		l.leader = l
		for connection := range l.connections {
			l.openSession(connection, now)
		}
	})
	l.background.Go(func() { l.cancel(l.pruneArchive()) })
	l.background.Go(func() { l.cancel(l.announceShortages()) })
	if l.config.SweepInterval > 0 {
		l.background.Go(func() { l.cancel(l.runSchedule()) })
	}
	return nil
}

func (l *leader) stop() {
	l.cancel(nil)
	l.controlMutex.Lock() // a sweep that is being created is launched before the wait
	l.runLocked(func(time.Time) {
		l.leader = nil
		for _, connection := range l.sessions {
			connection.Close()
		}
	})
	l.controlMutex.Unlock()
	l.background.Wait()
}

// abortLeadership ends the leadership with err, and returns err.
func (l *leader) abortLeadership(err error) error {
	l.cancel(err)
	return err
}

// stepExecutor advances the executor, saves its state, and only then sends its commands.
func (l *leader) stepExecutor() error {
	l.stepMutex.Lock()
	defer l.stepMutex.Unlock()
	var changes map[string][]byte
	var err error
	commands := map[*proberConnection]*control.Command{}
	l.runLocked(func(now time.Time) {
		if l.run == nil {
			l.fleet.StepIdle()
		} else if executor := l.run.executor; executor != nil {
			executor.Step(now)
			changes, err = executor.TakeStateChanges()
		}
		for name, command := range l.fleet.TakeCommands(now) {
			commands[l.sessions[name]] = command
		}
	})
	if len(changes) > 0 {
		err = l.writer.SaveState(l.ctx, changes)
	}
	if err != nil {
		return l.abortLeadership(fmt.Errorf("save executor state: %w", err))
	}
	for connection, command := range commands {
		connection.Send(command)
	}
	return nil
}
