package simulator

import (
	"gossipmap/internal/lab/timeline"
	"gossipmap/internal/measurement"
)

func (s *simulation) buildTimeline(record measurement.Sweep, stages []measurement.StageChange) *timeline.Timeline {
	regions := map[string]string{}
	for _, p := range s.cluster.probers {
		regions[p.core.Hello.Name] = p.region.String()
	}
	return timeline.Build(timeline.Input{
		Network: &s.config.Network, Settings: record.Settings, Start: record.StartedAt, End: record.EndedAt,
		Changes: stages, Tasks: s.tasks[record.ID], Regions: regions, Faults: s.cluster.proberFaults,
	})
}
