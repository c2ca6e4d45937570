package prober

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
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

func TestCheckAsksASinkWithAGapForTheMarkersOfItsTargets(t *testing.T) {
	s := newScript(t)
	markers := []control.StagedMarker{
		{Probe: measurement.Probe{Source: 3}, Layer: 0, Rank: measurement.MarkerRank},
		{Probe: measurement.Probe{Source: 4, Sink: 5}, Layer: 1, Rank: measurement.MarkerRank},
		{Probe: measurement.Probe{Source: 6}, Layer: 2, Rank: measurement.MarkerRank},
	}
	observation := s.runCheck(control.Check{Batch: 1, StagedMarkers: markers}, true, true, true, false, false, true)
	expected := []gossip.Message{testSlot.NewRankedVersion(0, 3, measurement.MarkerRank), testSlot.NewRankedVersion(2, 6, measurement.MarkerRank)}
	require.Equal(t, expected, s.requests[0].Query[4:])
	require.Equal(t, []measurement.Hit{{Source: 6, Layer: 2, At: 1}}, observation.StagedHits)
	require.Empty(t, observation.Hits)
}

func TestEchoOfAFillIsShortOnlyIfItsPeerLacksTheLastMessage(t *testing.T) {
	first, last := measurement.Slot{Channel: 5<<32 | 7, ReleaseSequence: 2}, measurement.Slot{Channel: 5<<32 | 9}
	body, head := []gossip.Message{first.NewRelease()}, []gossip.Message{last.NewRelease()}
	for name, c := range map[string]struct {
		frames  [][]gossip.Message
		isShort bool
	}{
		"whole":               {frames: [][]gossip.Message{slices.Concat(body, head)}},
		"head from a joiner":  {frames: [][]gossip.Message{head, body}},
		"truncated on a link": {frames: [][]gossip.Message{body, head}, isShort: true},
	} {
		s := newScript(t)
		s.sendCommand(control.Command{Watches: []*control.Watch{{Slot: last, Batch: 2, FirstKey: &measurement.Key{Channel: first.Channel, Sequence: 2}}}})
		for _, frame := range c.frames {
			s.stream.HandleEcho(frame, Timestamp{At: s.now})
		}
		require.Equal(t, c.isShort, s.hasReported(control.UpdateSeedEchoed), name)
	}
}
