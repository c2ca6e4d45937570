package execute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

func newChargedScript(t *testing.T, preparation protocol.Preparation) *script {
	s := newReceiptScript(t)
	s.config.Preparation = preparation
	s.changeLeader()
	return s
}

func TestCostLimitReservesForDelayableReleases(t *testing.T) {
	s := newChargedScript(t, protocol.Preparation{KeyCost: 10, DelayableReleaseReserve: 30, CostLimit: 149})
	addReceiptBatch := func() *measurement.RefusalError {
		s.advanceTime(time.Minute)
		request := s.GetPlanRequest(measurement.ChannelDemand{}, s.now)
		require.NotNil(t, request)
		require.NoError(t, request.SetPlan(measurement.Plan{Layers: make([]measurement.Layer, 1), Receipts: &measurement.ReceiptPlan{}}))
		return s.AddPlan(request, s.now)
	}
	require.Nil(t, addReceiptBatch())
	require.Nil(t, addReceiptBatch())
	s.advanceTime(time.Second)
	s.changeLeader()
	refusal := addReceiptBatch()
	require.NotNil(t, refusal)
	require.Equal(t, measurement.RefusalCost, refusal.Code)
	cost, _ := s.GetCost()
	require.EqualValues(t, 40, cost)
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
