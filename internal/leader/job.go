package leader

import (
	"cmp"
	"context"
	"errors"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
)

// JobKind is the resource that a job uses.
type JobKind uint8

// The kinds of job. The last five only compute, and JobUpdate briefly.
const (
	JobStore JobKind = iota
	JobNetwork
	// JobLoad reads the store, and replays the events of a sweep.
	JobLoad
	// JobSurvey finds the remaining work of a loaded sweep.
	JobSurvey
	JobPlan
	JobInfer
	JobBuild
	JobUpdate
)

// Job is work that would delay the event loop. Jobs can run concurrently with each other and with the loop.
type Job struct {
	Kind   JobKind
	Run    func(ctx context.Context) error
	finish func(now time.Time)
	queue  *jobQueue
}

// jobQueue runs its jobs one at a time. The first one is running.
type jobQueue []*Job

func (q jobQueue) isIdle() bool { return len(q) == 0 }

// startJob calls run after the earlier jobs of queue, and then finish in the event loop.
// queue and finish may be nil.
func (l *Leader) startJob(queue *jobQueue, kind JobKind, run func(context.Context) error, finish func(now time.Time)) {
	job := &Job{Kind: kind, Run: run, finish: finish, queue: cmp.Or(queue, new(jobQueue))}
	if *job.queue = append(*job.queue, job); len(*job.queue) == 1 {
		l.runtime.StartJob(job)
	}
}

// FinishJob reports the result of job.Run. An error ends the leadership, after the
// refusal of a sweep that would meet it again.
func (l *Leader) FinishJob(job *Job, err error, now time.Time) {
	if errors.Is(err, codec.ErrTooLarge) && l.run != nil && l.run.state > sweepCreating && !l.isFailing {
		record := l.run.record
		record.Outcome, record.ReasonCode, record.Reason, record.EndedAt = measurement.OutcomeRefused, measurement.RefusalSize, err.Error(), l.readClusterTime(now)
		l.isFailing = true
		l.reportOutcome(record)
		l.startJob(nil, JobStore, func(ctx context.Context) error { return errors.Join(err, l.runtime.Store.UpdateSweep(ctx, record)) }, nil)
		return
	}
	if l.err = cmp.Or(l.err, err); l.err != nil || l.isFailing {
		return
	}
	(*job.queue)[0] = nil
	if *job.queue = (*job.queue)[1:]; !job.queue.isIdle() {
		l.runtime.StartJob((*job.queue)[0])
	}
	if job.finish != nil {
		job.finish(now)
	}
}
