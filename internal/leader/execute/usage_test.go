package execute

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

func newChargedScript(t *testing.T, preparation protocol.Preparation) *script {
	s := newScript(t)
	s.config.Preparation = preparation
	s.changeLeader()
	return s
}

func TestKeyCountsIncludeBatchThatLeaderChangeAbandons(t *testing.T) {
	s := newChargedScript(t, protocol.Preparation{KeyCost: 1})
	b := s.addBatch(3)
	s.advanceTime(timing.LeaderTick)
	s.changeLeader()
	require.Equal(t, []Outcome{{Batch: b.Batch.ID}}, s.TakeOutcomes())
	expected := map[uint64]int{b.Slot.Channel: 4}
	require.Equal(t, expected, s.GetKeyCounts())
	saved, err := LoadKeyCounts(s.config.State, s.sweep.ID)
	require.NoError(t, err)
	require.Equal(t, expected, saved)
}

func TestCostIncludesPreparationOnce(t *testing.T) {
	s := newChargedScript(t, protocol.Preparation{KeyCost: 10, InitialCost: 7, CostLimit: 66})
	s.addBatch(3)
	s.advanceTime(timing.LeaderTick)
	s.changeLeader()
	cost, _ := s.GetCost()
	require.EqualValues(t, 47, cost)
	require.NotNil(t, s.chargeBatch(1))
}
