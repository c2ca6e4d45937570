package harness

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/history"
	"gossipmap/internal/lab/timeline"
	"gossipmap/internal/measurement"
)

// startSampling sets e.traffic when stop is called. local is nil for a cluster that the lab did not start.
func (e *experiment) startSampling(ctx context.Context, local *cluster.Cluster) (stop func()) {
	stopped, result := make(chan struct{}), make(chan []timeline.Sample)
	go func() {
		var samples []timeline.Sample
		meter, ticks := timeline.NewMeter(), time.Tick(timeline.SamplingInterval)
		addSample := func() {
			total, err := e.readTraffic(ctx, local)
			if err == nil { // otherwise the next sample covers the period
				samples = append(samples, meter.TakeSample(total))
			}
		}
		for addSample(); ; addSample() {
			select {
			case <-ticks:
			case <-stopped:
				addSample()
				result <- samples[min(1, len(samples)):] // the first sample holds all earlier traffic
				return
			}
		}
	}()
	return func() {
		close(stopped)
		e.traffic = <-result
	}
}

func (e *experiment) readTraffic(ctx context.Context, local *cluster.Cluster) (timeline.Usage, error) {
	report, err := e.endpoints.Emulator.GetReport(ctx)
	if err != nil {
		return timeline.Usage{}, err
	}
	total := timeline.Usage{
		timeline.MessageCount: float64(report.Network.MessageCount),
		timeline.PeerBytes:    float64(report.Network.ProberBytes), timeline.MeshBytes: float64(report.Network.MeshBytes),
	}
	if local != nil {
		total[timeline.ControlBytes], total[timeline.RaftBytes] = float64(local.ControlBytes.Load()), float64(local.RaftBytes.Load())
	}
	return total, nil
}

// buildTimelines adds a timeline to the report of each sweep, and writes their tables.
func (e *experiment) buildTimelines(recorded *history.History) error {
	tasks := map[measurement.SweepID][]timeline.Task{}
	for _, acknowledgement := range recorded.Acknowledged {
		observation := recorded.Saved[acknowledgement.ID]
		if observation != nil {
			tasks[observation.Sweep] = append(tasks[observation.Sweep], timeline.NewTask(observation, acknowledgement.At))
		}
	}
	var tables strings.Builder
	for index, result := range e.results {
		sweep := &e.report.Sweeps[index]
		sweep.Timeline = timeline.Build(timeline.Input{
			Network: &e.scenario.Network, Settings: result.Record.Settings, Start: result.RequestedAt, End: result.EndedAt, Changes: result.Stages,
			Tasks: tasks[sweep.ID], Regions: e.proberRegions, Faults: e.listFaultPeriods(), Processes: e.processes, Traffic: e.traffic,
		})
		fmt.Fprintf(&tables, "%s, seed %d, sweep %d, real processes. %s\n", e.report.Scenario, e.report.Seed, sweep.ID, sweep.Timeline)
	}
	return os.WriteFile(e.output.getPath(timeline.FileName), []byte(tables.String()), 0o644)
}

func (e *experiment) listFaultPeriods() []timeline.Fault {
	getTime := func(seconds float64) time.Time {
		return e.results[0].RequestedAt.Add(time.Duration(seconds * float64(time.Second)))
	}
	var periods []timeline.Fault
	for _, fault := range e.report.Faults {
		periods = append(periods, timeline.Fault{Action: fault.Action, Nodes: fault.Nodes, Start: getTime(fault.StartSeconds), End: getTime(fault.EndSeconds)})
	}
	return periods
}
