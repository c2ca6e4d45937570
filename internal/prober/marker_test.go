package prober

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

const markerLevel = 7

var deferredMarker = testSlot.NewVersion(gossip.Rules{}, 0, 0, measurement.RoleSource, markerLevel)

func (s *script) grantMarker(dueAt time.Duration) {
	grant := s.newGrant(control.Write{Layers: 1, FrameSize: 1, Allowance: 1})
	grant.Markers = map[measurement.PeerIndex]control.Marker{0: {Level: markerLevel, DueAt: dueAt}}
	s.sendGrant(grant)
}

// collectObservation answers the check as a peer whose decoy was replaced.
func (s *script) collectObservation() *measurement.Observation {
	s.sendCommand(control.Command{Checks: []control.Check{{Batch: 1, PeerCount: 9}}})
	s.advanceTime(time.Second)
	s.answerLatest(true, false, true, true)
	s.advanceTime(time.Second)
	require.Len(s.t, s.observations, 1)
	return s.observations[0]
}

func TestMarkerIsInjectedWhenDueAndTimedByItsAnswer(t *testing.T) {
	s := newScript(t)
	s.grantMarker(s.now + time.Second)
	s.advanceTime(900 * time.Millisecond)
	require.Empty(t, s.requests)
	s.advanceTime(140 * time.Millisecond)
	require.Equal(t, []gossip.Message{deferredMarker}, s.requests[0].Messages)
	s.answerLatest(true, false, true, true)
	observation := s.collectObservation()
	require.Equal(t, []measurement.Hit{{At: 1_040_000}}, observation.Hits)
	require.Positive(t, observation.MarkerLag)
	require.Zero(t, observation.Peers[0].Echoed, "the answer does not name the version that replaced the decoy")
}

func TestAnswerDoesNotTimeARepeatedOrStagedMarker(t *testing.T) {
	for _, isRepeated := range []bool{true, false} {
		s := newScript(t)
		if isRepeated {
			s.grantMarker(0)
		} else {
			s.grantMarker(s.now)
		}
		s.advanceTime(100 * time.Millisecond)
		s.answerLatest(isRepeated, false, true, true)
		require.Empty(t, s.collectObservation().Hits, "isRepeated %t", isRepeated)
	}
}

// Inference accounts for a source by Echoed, and takes an absence only from one that is also Held.
func TestDeferredSourceIsEchoedOnlyByItsMarkerAndIsNotHeld(t *testing.T) {
	for message, expectedEchoed := range map[gossip.Message]measurement.LayerMask{testSlot.NewRankedVersion(0, 0, decoyRank): 0, deferredMarker: 1} {
		s := newScript(t)
		s.stream.HandleEcho([]gossip.Message{message}, Timestamp{At: s.now})
		record := s.collectObservation().Peers[0]
		require.Equal(t, expectedEchoed, record.Echoed)
		require.NotContains(t, s.requests[0].Query, deferredMarker)
	}
}
