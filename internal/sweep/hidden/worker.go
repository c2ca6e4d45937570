package hidden

import (
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// maxAwaitedCount is the number of queued calls for which one plan waits. They are done on a follower, and take seconds after a restart.
const maxAwaitedCount = 64

// Worker runs the calls of a Mapper in order, in the background, so that they delay no proof and no replay.
// It reveals only the calls that it has awaited, so its answers do not depend on the speed of the machine.
// Its methods must not be called concurrently. A View must not change once a method has had it.
type Worker struct {
	// Only the running call uses mapper and view.
	mapper *Mapper
	view   currentView
	// queue holds the calls that have not been awaited, oldest first.
	queue []*call
	// awaited is the latest other one.
	awaited *call
}

type currentView struct{ View }

// call has the state of the Mapper after it, once done is closed.
type call struct {
	done         chan struct{}
	needsBatches bool
	linkCount    int
	// recentGain is a moving average of the increases of linkCount.
	recentGain float64
}

// NewWorker is NewMapper for a Worker.
func NewWorker(seed uint64) *Worker {
	w := &Worker{awaited: &call{done: make(chan struct{}), needsBatches: true}}
	close(w.awaited.done)
	w.mapper = NewMapper(&w.view, seed)
	return w
}

func (w *Worker) queueCall(view View, run func()) {
	previous, next := w.awaited, &call{done: make(chan struct{})}
	if len(w.queue) > 0 {
		previous = w.queue[len(w.queue)-1]
	}
	w.queue = append(w.queue, next)
	go func() {
		defer close(next.done)
		<-previous.done
		w.view.View = view
		run()
		next.needsBatches, next.linkCount = w.mapper.NeedsBatches(), w.mapper.CountLinks()
		next.recentGain = (previous.recentGain + float64(max(0, next.linkCount-previous.linkCount))) / 2
	}()
}

// awaitCalls waits for up to maxCount calls, and reports whether none is left.
func (w *Worker) awaitCalls(maxCount int) bool {
	if count := min(maxCount, len(w.queue)); count > 0 {
		w.awaited, w.queue = w.queue[count-1], w.queue[count:]
		<-w.awaited.done
	}
	return len(w.queue) == 0
}

// AddResult queues Mapper.AddResult.
func (w *Worker) AddResult(view View, result *measurement.Result) {
	w.queueCall(view, func() { w.mapper.AddResult(result) })
}

// FixStars queues Mapper.FixStars.
func (w *Worker) FixStars(view View) { w.queueCall(view, w.mapper.FixStars) }

// SetInstant queues Mapper.SetInstant.
func (w *Worker) SetInstant(view View, instant time.Time) {
	w.queueCall(view, func() { w.mapper.SetInstant(instant) })
}

// NeedsBatches is true while a queued call may change the answer of Mapper.NeedsBatches. It does not wait.
func (w *Worker) NeedsBatches() bool { return len(w.queue) > 0 || w.awaited.needsBatches }

// CountLinks is Mapper.CountLinks after the latest awaited call.
func (w *Worker) CountLinks() int { return w.awaited.linkCount }

// GetRecentGain returns the links that each of the latest awaited calls has added.
func (w *Worker) GetRecentGain() float64 { return w.awaited.recentGain }

// PlanBatch is Mapper.PlanBatch. After a replay it returns false, until repeated calls have awaited the whole queue.
func (w *Worker) PlanBatch(view View, constraints measurement.Constraints, usable pairs.Set, peerCount int) (measurement.Plan, bool) {
	if !w.awaitCalls(maxAwaitedCount) {
		return measurement.Plan{}, false
	}
	w.view.View = view
	return w.mapper.PlanBatch(constraints, usable, peerCount)
}

// BuildMap is Mapper.BuildMap, after all queued calls.
func (w *Worker) BuildMap(view View, ids []string) Map {
	w.awaitCalls(len(w.queue))
	w.view.View = view
	return w.mapper.BuildMap(ids)
}
