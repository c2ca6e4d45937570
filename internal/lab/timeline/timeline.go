// Package timeline shows where the time of a sweep went: in which stage, at which
// prober, and on which resource. It knows the stages only by their names.
package timeline

import (
	"slices"
	"time"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/measurement"
)

// Input is what was recorded of one sweep.
type Input struct {
	Network    *scenario.Network
	Settings   measurement.Settings
	Start, End time.Time
	// Changes is the last result of UpdateStages.
	Changes []measurement.StageChange
	// Tasks may be empty. Regions maps the name of a prober to its region.
	Tasks   []Task
	Regions map[string]string
	Faults  []Fault
	// Processes is empty unless the lab started the processes.
	Processes []Process
	// Traffic is empty in a simulation.
	Traffic []Sample
}

// UpdateStages returns the longer of known and the stages of progress, to which it adds the unsaved start of the publication.
func UpdateStages(known []measurement.StageChange, progress *measurement.Progress, now time.Time) []measurement.StageChange {
	stages := progress.Stages
	if progress.Stage == measurement.StagePublish && len(stages) > 0 && stages[len(stages)-1].Stage != progress.Stage {
		stages = append(slices.Clip(stages), measurement.StageChange{Stage: progress.Stage, At: now})
	}
	if len(stages) > len(known) {
		return stages
	}
	return known
}

// Fault is a period in which a fault affected the named nodes.
type Fault struct {
	Action     scenario.Action
	Nodes      []string
	Start, End time.Time
}

// Timeline is the analysis of one sweep. Its times are in seconds since the sweep's start.
type Timeline struct {
	Total  Stage   `json:"total"`
	Limit  Limit   `json:"limit"`
	Stages []Stage `json:"stages"`
}

// Stage is an uninterrupted period with one stage name. A name can recur.
type Stage struct {
	Name         string  `json:"name"`
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	// BatchShare is the share of the period in which a batch was running.
	BatchShare float64 `json:"batch_share"`
	// Batches covers the batches that started in the period. It is nil if there are none.
	Batches *BatchTimes `json:"batches,omitempty"`
	Usage   []RoleUsage `json:"usage,omitempty"`
	Traffic *Traffic    `json:"traffic,omitempty"`
}

// Build analyzes a sweep. The first stage starts with the sweep.
func Build(input Input) *Timeline {
	batches := groupTasks(input.Tasks)
	timeline := &Timeline{
		Total: input.buildStage("whole sweep", input.Start, input.End, batches), Limit: computeLimit(input.Network, input.Settings),
	}
	start := input.Start
	for index, change := range input.Changes {
		end := input.End
		if index+1 < len(input.Changes) {
			end = start.Add(min(max(input.Changes[index+1].At.Sub(start), 0), end.Sub(start))) // cluster time can step
		}
		timeline.Stages, start = append(timeline.Stages, input.buildStage(string(change.Stage), start, end, batches)), end
	}
	return timeline
}

func (i *Input) buildStage(name string, start, end time.Time, batches []batch) Stage {
	started := slices.DeleteFunc(slices.Clone(batches), func(b batch) bool { return b.start.Before(start) || !b.start.Before(end) })
	return Stage{
		Name: name, StartSeconds: i.getSeconds(start), EndSeconds: i.getSeconds(end), BatchShare: computeBatchShare(batches, start, end),
		Batches: i.computeBatchTimes(started), Usage: computeUsage(i.Processes, start, end), Traffic: i.computeTraffic(start, end),
	}
}

func (i *Input) getSeconds(at time.Time) float64 { return at.Sub(i.Start).Seconds() }
