package timeline

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat"

	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/measurement"
)

// minExtraWorkShare is the share of a task's marker echoes by which it must exceed the median task to count as more work.
const minExtraWorkShare = 0.2

// Task is one prober's part of a batch, from its first command to the acknowledgement of its observation.
type Task struct {
	Prober     string
	Batch      measurement.BatchID
	Start, End time.Time
	// HitCount is the number of marker echoes that the prober recorded, and Lag the observation's ReleaseLag.
	HitCount int
	Lag      time.Duration
	// PeerRoundTrip is that of the prober's slowest peer.
	PeerRoundTrip time.Duration
}

// NewTask returns the task that produced observation.
func NewTask(observation *measurement.Observation, acknowledgedAt time.Time) Task {
	return Task{
		Prober: observation.Prober, Batch: observation.Batch, Start: observation.EpochTime, End: acknowledgedAt,
		HitCount: len(observation.Hits), Lag: observation.ReleaseLag.Duration(), PeerRoundTrip: FindSlowestPeer(observation).RoundTrip.Duration(),
	}
}

// FindSlowestPeer returns the record with the longest round trip, or the zero value.
func FindSlowestPeer(observation *measurement.Observation) (slowest measurement.PeerRecord) {
	for _, record := range observation.Peers {
		if record.RoundTrip > slowest.RoundTrip {
			slowest = record
		}
	}
	return slowest
}

// BatchTimes describes the batches of a stage.
type BatchTimes struct {
	Count int `json:"count"`
	// The times at which half, 90% and all of the probers had finished their last task.
	HalfFinishedSeconds float64 `json:"half_finished_seconds"`
	MostFinishedSeconds float64 `json:"p90_finished_seconds"`
	LastFinishedSeconds float64 `json:"last_finished_seconds"`
	// A batch lasts from the first start of a task to the last end.
	MedianDurationSeconds float64 `json:"median_duration_seconds"`
	P99DurationSeconds    float64 `json:"p99_duration_seconds"`
	// MeanTailSeconds is the mean time from the end of 90% of a batch's tasks to that of the last.
	MeanTailSeconds float64 `json:"mean_tail_seconds"`
	// LastProber finished the stage last, and was the last in LastCount batches.
	LastProber string `json:"last_prober"`
	LastCount  int    `json:"last_count"`
	LastCause  string `json:"last_cause"`
}

// batch holds its tasks in the order of their ends.
type batch struct {
	tasks      []Task
	start, end time.Time
}

// groupTasks returns the batches in the order of their starts.
func groupTasks(tasks []Task) []batch {
	tasksByBatch := map[measurement.BatchID][]Task{}
	for _, task := range tasks {
		tasksByBatch[task.Batch] = append(tasksByBatch[task.Batch], task)
	}
	var batches []batch
	for _, id := range slices.Sorted(maps.Keys(tasksByBatch)) {
		sorted := slices.SortedFunc(slices.Values(tasksByBatch[id]), compareEnds)
		first := slices.MinFunc(sorted, func(a, b Task) int { return a.Start.Compare(b.Start) })
		batches = append(batches, batch{sorted, first.Start, sorted[len(sorted)-1].End})
	}
	slices.SortStableFunc(batches, func(a, b batch) int { return a.start.Compare(b.start) })
	return batches
}

func compareEnds(a, b Task) int { return cmp.Or(a.End.Compare(b.End), cmp.Compare(a.Prober, b.Prober)) }

func computeBatchShare(batches []batch, start, end time.Time) float64 {
	covered, coveredUntil := time.Duration(0), time.Duration(0)
	for _, b := range batches {
		until := max(coveredUntil, min(b.end.Sub(start), end.Sub(start)))
		covered, coveredUntil = covered+max(0, until-max(coveredUntil, b.start.Sub(start))), until
	}
	return covered.Seconds() / max(end.Sub(start), 1).Seconds()
}

func computeQuantile(fraction float64, values []float64) float64 {
	return stat.Quantile(fraction, stat.Empirical, slices.Sorted(slices.Values(values)), nil)
}

func (i *Input) listEnds(tasks []Task) []float64 {
	var ends []float64
	for _, task := range tasks {
		ends = append(ends, i.getSeconds(task.End))
	}
	return ends
}

func (i *Input) computeBatchTimes(batches []batch) *BatchTimes {
	if len(batches) == 0 {
		return nil
	}
	var durations, tails []float64
	lastTasks, lastCounts := map[string]Task{}, map[string]int{}
	for _, b := range batches {
		durations = append(durations, b.end.Sub(b.start).Seconds())
		tails = append(tails, i.getSeconds(b.end)-computeQuantile(0.9, i.listEnds(b.tasks)))
		lastCounts[b.tasks[len(b.tasks)-1].Prober]++
		for _, task := range b.tasks {
			if task.End.After(lastTasks[task.Prober].End) {
				lastTasks[task.Prober] = task
			}
		}
	}
	finished := slices.SortedFunc(maps.Values(lastTasks), compareEnds)
	last, ends := finished[len(finished)-1], i.listEnds(finished)
	lastBatch := batches[slices.IndexFunc(batches, func(b batch) bool { return b.tasks[0].Batch == last.Batch })]
	return &BatchTimes{
		Count: len(batches), MedianDurationSeconds: computeQuantile(0.5, durations), P99DurationSeconds: computeQuantile(0.99, durations),
		HalfFinishedSeconds: computeQuantile(0.5, ends), MostFinishedSeconds: computeQuantile(0.9, ends), LastFinishedSeconds: i.getSeconds(last.End),
		MeanTailSeconds: stat.Mean(tails, nil), LastProber: last.Prober, LastCount: lastCounts[last.Prober], LastCause: i.explainDelay(last, lastBatch),
	}
}

// explainDelay names a fault, or else the largest difference from the batch's median task if that exceeds
// half of the delay of last, or else more work.
func (i *Input) explainDelay(last Task, b batch) string {
	for _, fault := range i.Faults {
		if slices.Contains(fault.Nodes, last.Prober) && fault.Start.Before(last.End) && fault.End.After(last.Start) {
			return fmt.Sprintf("a fault: %s", fault.Action)
		}
	}
	computeExcess := func(getValue func(Task) float64) float64 {
		var values []float64
		for _, task := range b.tasks {
			values = append(values, getValue(task))
		}
		return getValue(last) - computeQuantile(0.5, values)
	}
	delay := computeExcess(func(task Task) float64 { return i.getSeconds(task.End) })
	distance := computeExcess(func(task Task) float64 { return i.getRoundTripSeconds(task.Prober) })
	lag := computeExcess(func(task Task) float64 { return task.Lag.Seconds() })
	peerRoundTrip := computeExcess(func(task Task) float64 { return task.PeerRoundTrip.Seconds() })
	extraHitCount := computeExcess(func(task Task) float64 { return float64(task.HitCount) })
	var cause string
	switch largest := max(distance, lag, peerRoundTrip); {
	case largest <= delay/2 && extraHitCount > minExtraWorkShare*float64(last.HitCount):
		cause = fmt.Sprintf("more work, %+.0f marker echoes", extraHitCount)
	case largest <= delay/2:
		cause = "no measured cause"
	case largest == distance:
		cause = fmt.Sprintf("distance to the leader from %s, %+.0f ms", i.Regions[last.Prober], 1000*distance)
	case largest == lag:
		cause = fmt.Sprintf("lag, %+.0f ms", 1000*lag)
	default:
		cause = fmt.Sprintf("waiting for its slowest peer, %+.0f ms", 1000*peerRoundTrip)
	}
	return fmt.Sprintf("%.0f ms after the median: %s", 1000*delay, cause)
}

// getRoundTripSeconds returns the base round trip to the coordinators, or 0 for an unknown region.
func (i *Input) getRoundTripSeconds(prober string) float64 {
	region, err := scenario.ParseRegion(i.Regions[prober])
	if err != nil {
		return 0
	}
	return 2 * network.GetBaseDelay(region, scenario.CoordinatorRegion).Seconds()
}
