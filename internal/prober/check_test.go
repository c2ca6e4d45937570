package prober

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/timing"
)

func TestObservationWaitsForTheLastQueryOfAScheduledCheck(t *testing.T) {
	s := newScript(t)
	s.sendCommand(control.Command{Checks: []control.Check{{Batch: 1, PeerCount: 9, NotBefore: s.now + time.Second}}})
	s.advanceTime(time.Second - timing.ProberTick)
	require.Empty(t, s.requests)
	require.Empty(t, s.observations)

	s.advanceTime(2 * timing.ProberTick)
	s.answerLatest(true)
	s.advanceTime(timing.ProberTick)
	require.Equal(t, timing.ProberTick, s.observations[0].Peers[0].RoundTrip.Duration())
}
