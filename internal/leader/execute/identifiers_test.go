package execute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
)

func TestNewLeaderReusesNoIDOfAnUnsavedGrant(t *testing.T) {
	s := newScript(t)
	grantQuery := func() control.GrantID {
		group := s.issuer.NewGroup(0, func(grant.Result) {}, s.now)
		return group.AddExchange(s.fleet.Probers[0], control.Write{}, &control.Payload{}).ID
	}
	for range 2 {
		unsavedID := grantQuery()
		s.changeLeader()
		require.Greater(t, grantQuery(), unsavedID)
		s.advanceTime(time.Millisecond)
	}
}

func TestObservationOfALostSweepWithTheSameIDsIsNoEvidence(t *testing.T) {
	s := newScript(t)
	b := s.addBatch(1)
	for b.State < source.AwaitingHits {
		s.advanceTime(time.Millisecond)
	}
	prober := s.fleet.Probers[0]
	prober.Heartbeat.SweepJoinedAt = time.Second
	s.checker.startCheck(b, fleet.SendWindow{}, s.now)

	observation := &measurement.Observation{Sweep: s.sweep.ID, Batch: b.Batch.ID, Prober: prober.Name, Incarnation: prober.Incarnation, Epoch: time.Second - 1}
	s.AddObservation(observation)
	require.Empty(t, b.observations)
	observation.Epoch++
	s.AddObservation(observation)
	require.Len(t, b.observations, 1)
}
