package leader

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

// pruningStore records the sweeps whose data the archive would delete.
type pruningStore struct {
	Store
	pruned map[measurement.SweepID]bool
}

func (s pruningStore) Prune(ctx context.Context, lastExpired measurement.SweepID, before time.Time) error {
	history, err := s.ListSweeps(ctx)
	for _, record := range history {
		if record.ID <= lastExpired && record.EndedAt.Before(before) {
			s.pruned[record.ID] = true
		}
	}
	return err
}

func newRetentionScript(t *testing.T) (s *script, pruned map[measurement.SweepID]bool) {
	s, pruned = newScript(t, "--retention=10m"), map[measurement.SweepID]bool{}
	s.runtime.Store = pruningStore{s.runtime.Store, pruned}
	return s, pruned
}

func TestRetentionLastsItsPeriodAfterAForwardClockStep(t *testing.T) {
	s, pruned := newRetentionScript(t)
	s.advanceTime(30 * time.Second)
	for id := measurement.SweepID(1); id <= 2; id++ {
		s.addHistory(measurement.Sweep{Outcome: measurement.OutcomeRefused, EndedAt: s.now.Add(-8 * 24 * time.Hour)})
		s.advanceTime(10 * time.Minute)
		require.False(t, pruned[id])
		s.advanceTime(3 * time.Minute)
		require.True(t, pruned[id])
	}
}

func TestRetentionEndsAlthoughLeadersChangeOften(t *testing.T) {
	s, pruned := newRetentionScript(t)
	s.addHistory(measurement.Sweep{Outcome: measurement.OutcomeCancelled, EndedAt: s.now})
	for range 5 {
		s.changeLeader()
		s.advanceTime(190 * time.Second)
	}
	require.True(t, pruned[1])
}
