package simulator

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/memory"
)

// scheduleStore keeps the events of every sweep, because the schedule can start
// the next one before the simulation has read them.
type scheduleStore struct {
	leader.Store
	eventsBySweep map[measurement.SweepID][]measurement.Event
}

func newStore(config *scenario.Scenario) leader.Store {
	if config.Mapper.SweepInterval == 0 {
		return memory.NewStore()
	}
	return &scheduleStore{memory.NewStore(), map[measurement.SweepID][]measurement.Event{}}
}

func (s *scheduleStore) AppendEvent(_ context.Context, id measurement.SweepID, event measurement.Event) error {
	s.eventsBySweep[id] = append(s.eventsBySweep[id], event)
	return nil
}

func (s *scheduleStore) ReadEvents(_ context.Context, id measurement.SweepID, skippedCount int) iter.Seq2[measurement.Event, error] {
	return func(yield func(measurement.Event, error) bool) {
		slices.Values(s.eventsBySweep[id][skippedCount:])(func(event measurement.Event) bool { return yield(event, nil) })
	}
}

// waitForScheduledSweep returns the first sweep after s.sweepID. The record of a missed slot is no sweep.
func (s *simulation) waitForScheduledSweep(ctx context.Context) (measurement.SweepID, error) {
	for ; ; s.network.AdvanceTime(pollInterval) {
		records, err := s.cluster.Store.ListSweeps(ctx)
		err = cmp.Or(err, ctx.Err(), s.cluster.GetLeader().Err())
		if err != nil {
			return 0, err
		}
		for _, record := range records {
			if record.ID > s.sweepID && record.ReasonCode != measurement.RefusalMissedSchedule {
				return record.ID, nil
			}
		}
	}
}
