package simulator

import (
	"gossipmap/internal/lab/timeline"
	"gossipmap/internal/measurement"
)

func (s *simulation) recordStage(stages *timeline.StageChanges) {
	now := s.network.GetWallTime()
	running := s.cluster.GetLeader().GetCluster(now).Sweep
	if running != nil && running.Progress != nil {
		stages.RecordStage(running.Progress.Phase, now)
	}
}

func (s *simulation) buildTimeline(record measurement.Sweep, stages timeline.StageChanges) *timeline.Timeline {
	regions := map[string]string{}
	for _, p := range s.cluster.probers {
		regions[p.core.Hello.Name] = p.region.String()
	}
	return timeline.Build(timeline.Input{
		Network: &s.config.Network, Settings: record.Settings, Start: record.StartedAt, End: record.EndedAt,
		Changes: stages, Tasks: s.tasks[record.ID], Regions: regions, Faults: s.cluster.proberFaults,
	})
}
