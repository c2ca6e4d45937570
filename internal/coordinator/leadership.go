package coordinator

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"gossipmap/internal/leader"
	"gossipmap/internal/storage/replica"
)

// leadership is one core with its running jobs. It ends with the term or with the core's error.
type leadership struct {
	*leader.Leader
	ctx    context.Context
	cancel context.CancelCauseFunc
	jobs   sync.WaitGroup
}

func (c *Coordinator) runLeadership(ctx context.Context, term *replica.Leadership, replay *leader.Replay) error {
	l, writer := &leadership{}, c.archive.NewWriter(term)
	l.ctx, l.cancel = context.WithCancelCause(term.Context)
	defer context.AfterFunc(ctx, func() { l.cancel(nil) })()
	defer l.jobs.Wait()
	defer l.cancel(nil)
	// This write also orders the core's reads after every earlier write of this term.
	if err := writer.SetLeaderURL(l.ctx, c.config.APIURL); err != nil {
		return err
	}
	runtime := leader.Runtime{
		Term: term.Term, RestoreCount: replica.CountRestores(term.Term),
		Store: NewStore(c.archive, writer, c.metrics.observations.Inc), NewEngine: newEngine, Replay: replay,
		OpenDirectory: func() leader.DirectoryReader { return c.openDirectory(writer) },
		StartJob:      func(job *leader.Job) { l.jobs.Go(func() { c.runJob(l, job) }) },
		ListWallTimes: func(now time.Time) []time.Time {
			votes := c.wallClock.ReadVotes(now)
			return votes[:]
		},
		HandleEvent: c.metrics.countEvent, HandleOutcome: c.metrics.countOutcome,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: c.logger,
	}
	c.runInLoop(func(now time.Time) {
		l.Leader, c.leadership = leader.New(c.config.Config, runtime, now), l
		for connection := range c.connections {
			c.openSession(connection, now)
		}
	})
	defer c.runInLoop(func(time.Time) {
		c.leadership = nil
		c.closeIdleConnections()
	})
	return c.announceShortages(l, writer, term.Term)
}

func (c *Coordinator) runJob(l *leadership, job *leader.Job) {
	err := job.Run(l.ctx)
	c.runInLoop(func(now time.Time) {
		if c.leadership == l {
			l.FinishJob(job, err, now)
		}
	})
}
