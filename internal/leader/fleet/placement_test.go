package fleet

import (
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// placementScript has two probers and three entries.
type placementScript struct {
	*Placement
	now time.Time
}

func newPlacementScript(t *testing.T) *placementScript {
	s := &placementScript{now: time.Unix(1, 0)}
	probers := NewFleet(1, s.now)
	for _, name := range []string{"p0", "p1"} {
		require.NoError(t, probers.OpenSession(control.Hello{Name: name}, s.now))
	}
	s.Placement = probers.NewPlacement(1, []measurement.RosterChange{{Joined: []gossip.DirectoryEntry{{ID: "a"}, {ID: "b"}, {ID: "c"}}}}, s.now)
	s.sendHeartbeats(control.Heartbeat{}, timing.HeartbeatInterval)
	return s
}

// sendHeartbeats repeats heartbeat from p0, and an empty one from p1, for duration.
func (s *placementScript) sendHeartbeats(heartbeat control.Heartbeat, duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); {
		s.now, heartbeat.Sweep = s.now.Add(timing.HeartbeatInterval), 1
		s.fleet.HandleHeartbeat("p0", &heartbeat, s.now)
		s.fleet.HandleHeartbeat("p1", &control.Heartbeat{Sweep: 1}, s.now)
		s.Update(s.now)
	}
}

func TestOneProberDialsFirstAndOnlyLiveEntriesAreWatched(t *testing.T) {
	s := newPlacementScript(t)
	other := s.fleet.Probers[1]
	require.Len(t, other.command.Assignments, 3)
	for index, assignment := range other.command.Assignments {
		require.NotEqual(t, assignment.IsDeferred, s.fleet.Probers[0].command.Assignments[index].IsDeferred)
	}
	require.Empty(t, s.ListPeers(other))

	s.sendHeartbeats(control.Heartbeat{Usable: bitset.New(3).Set(1)}, time.Second)
	expected := []measurement.PeerIndex{1}
	require.Equal(t, expected, other.command.Live)
	require.Equal(t, expected, other.AddedPeers)
	require.Equal(t, expected, s.ListPeers(other))
}

func TestFirstBatchWaitsForQueuedDials(t *testing.T) {
	s := newPlacementScript(t)
	s.sendHeartbeats(control.Heartbeat{Usable: bitset.New(3).Set(1), IsDialing: true}, 2*timing.ReconnectTimeout)
	require.False(t, s.IsStable(s.now))
	s.sendHeartbeats(control.Heartbeat{}, timing.ConnectTimeout+timing.HeartbeatInterval)
	require.True(t, s.IsStable(s.now))
}
