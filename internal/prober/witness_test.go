package prober

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

func TestOnlyAWitnessInASteadyFleetOmitsItsQuery(t *testing.T) {
	for name, test := range map[string]struct{ isUnsteady, hasStaged, lacksEcho, isNew, isOmitted bool }{
		"witness":             {isOmitted: true},
		"unsteady fleet":      {isUnsteady: true},
		"staged one layer":    {hasStaged: true},
		"no echo":             {lacksEcho: true},
		"too few round trips": {isNew: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			for !test.isNew && len(s.requests) < witnessCheckPeriod {
				s.stream.sendRequest(keepalive{}, nil, nil)
				s.answerLatest()
			}
			if test.hasStaged {
				s.sendGrant(s.newGrant(control.Write{Layers: 1, FrameSize: 1, Allowance: 3}))
				s.answerLatest()
			}
			if !test.lacksEcho {
				s.stream.HandleEcho([]gossip.Message{testSlot.NewRankedVersion(2, 0, measurement.BlockerRank)}, Timestamp{At: s.now})
			}
			s.requests = nil
			s.sendCommand(control.Command{IsFleetSteady: !test.isUnsteady, Checks: []control.Check{{Batch: 1, PeerCount: 9}}})
			s.advanceTime(timing.ProberTick)
			require.Equal(t, test.isOmitted, len(s.requests) == 0)
			if test.isOmitted {
				require.Zero(t, s.observations[0].Peers[0].Held)
				require.Equal(t, []int32{0}, s.observations[0].InexactRoundTrips)
			}
		})
	}
}
