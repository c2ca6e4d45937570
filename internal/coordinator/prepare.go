package coordinator

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"gossipmap/internal/leader/execute"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica"
	"gossipmap/internal/sweep"
	"gossipmap/snapshot"
)

const (
	// registrationTime is how long a new leader gives probers to open their sessions.
	registrationTime = 600 * time.Millisecond
	// startTimeout is how long a new sweep waits for enough probers.
	startTimeout = 3 * time.Second
)

// prepareSweep builds the engine and the executor from what is saved of the sweep.
func (r *sweepRun) prepareSweep(ctx context.Context, directory *directoryReader) error {
	if err := r.createEngine(ctx); err != nil {
		return err
	}
	config, lastEventTime, err := r.replayEvents(ctx)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	r.leader.setPeerCount(r.roster.CountListed())
	if err := r.leader.waitForProbers(ctx, r.roster.CountListed(), capacityTimeout); err != nil {
		return err
	}
	l := r.leader
	l.runLocked(func(now time.Time) {
		if r.resumed {
			_, clusterTimes := l.fleet.ListTimes(r.record.ID, now)
			clusterTime := clock.GetMedian(clusterTimes, l.estimateWallTime(now))
			l.anchor = clock.Anchor{Local: now, Cluster: clock.GetLater(clusterTime, lastEventTime.Add(GuardGap))}
		}
		config.Fleet, config.Anchor, config.PredecessorStoppedAt = l.fleet, l.anchor, l.executorStoppedAt
		if r.executor, err = execute.New(config, now); err == nil {
			l.anchor, r.sufficientAt = r.executor.GetAnchor(), now
		}
	})
	switch {
	case err != nil:
		return err
	case len(r.roster.Peers) > 0:
		return r.loadObservations()
	default:
		return r.loadFirstRoster(ctx, directory)
	}
}

// loadObservations gives the executor the observations of unsaved batches that an
// earlier leader acknowledged. Their probers do not send them again.
func (r *sweepRun) loadObservations() error {
	var ids []measurement.ObservationID
	r.leader.runLocked(func(time.Time) { ids = r.executor.ListExpectedObservations() })
	for _, id := range ids {
		switch observation, err := r.leader.archive.GetObservation(r.leader.ctx, id); {
		case err == nil:
			r.leader.runLocked(func(time.Time) { r.executor.AddObservation(observation) })
		case !errors.Is(err, archive.ErrNotFound):
			return err
		}
	}
	return nil
}

func (r *sweepRun) loadFirstRoster(ctx context.Context, directory *directoryReader) error {
	listing, _, err := directory.fetchListing(ctx)
	switch {
	case err != nil:
		return cmp.Or(context.Cause(ctx), newRefusal("the directory is not readable: %v", err))
	case len(listing.Peers) < 2:
		return newRefusal("the directory lists %d peers, and a map needs at least 2", len(listing.Peers))
	}
	r.leader.setPeerCount(len(listing.Peers))
	if err := r.leader.checkProberCount(len(listing.Peers)); err != nil {
		return err
	}
	return r.updateRoster(listing)
}

func (r *sweepRun) createEngine(ctx context.Context) error {
	var previous *snapshot.Snapshot
	if number := r.record.WarmStart; number != 0 {
		document, err := r.leader.archive.ReadSnapshot(ctx, number)
		if err == nil {
			previous, err = snapshot.Decode(document)
		}
		if err != nil {
			r.leader.logger.Warn("starting cold: the previous snapshot is not readable", "snapshot", number, "error", err)
		}
	}
	var err error
	if r.engine, err = sweep.New(r.record, previous, rand.Uint64()); err != nil {
		return refusalError(err.Error())
	}
	return nil
}

// replayEvents applies the saved events, and returns the latest cluster time in them.
func (r *sweepRun) replayEvents(ctx context.Context) (execute.Config, time.Time, error) {
	config, lastTime := execute.Config{Sweep: r.record, RestoreCount: replica.CountRestores(r.leader.term)}, r.record.StartedAt
	r.record.BatchCount, r.record.LayerCount = 0, 0
	for event, err := range r.leader.archive.ReadEvents(ctx, r.record.ID) {
		switch {
		case err != nil:
			return config, lastTime, err
		case event.Roster != nil:
			config.RosterChanges, lastTime = append(config.RosterChanges, *event.Roster), clock.GetLater(lastTime, event.Roster.At)
		case event.Result != nil:
			config.LastResult, lastTime = event.Result.Batch.ID, clock.GetLater(lastTime, event.Result.Batch.CheckedAt)
		case event.Instant != nil:
			lastTime = clock.GetLater(lastTime, *event.Instant)
		}
		r.applyEvent(event)
	}
	r.updateStatus()
	var err error
	config.State, err = r.leader.archive.LoadState(ctx)
	return config, lastTime, err
}

// waitForProbers returns a refusal unless enough probers for peerCount peers work within timeout.
func (l *leader) waitForProbers(ctx context.Context, peerCount int, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	for delay := time.Until(l.startedAt.Add(registrationTime)); ; delay = registrationTime {
		if err := sleep(ctx, delay); err != nil {
			return err
		}
		if err := l.checkProberCount(peerCount); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}
