package prober

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

func TestStartOfAFrameThatFollowsItsReleaseIsReported(t *testing.T) {
	start, release := measurement.Slot{Channel: 5<<32 | 2, ReleaseSequence: 2}, measurement.Slot{Channel: 5<<32 | 3}
	for name, test := range map[string]struct {
		frames  [][]gossip.Message
		isSplit bool
	}{
		"whole frame":   {[][]gossip.Message{{start.NewRelease(), release.NewRelease()}}, false},
		"start first":   {[][]gossip.Message{{start.NewRelease()}, {release.NewRelease()}}, false},
		"release first": {[][]gossip.Message{{release.NewRelease()}, {start.NewRelease()}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.sendCommand(control.Command{Watches: []*control.Watch{{
				Slot: release, Batch: 2, Peers: []measurement.PeerIndex{0}, FirstKey: &measurement.Key{Channel: start.Channel, Sequence: start.ReleaseSequence},
			}}})
			for _, frame := range test.frames {
				s.stream.HandleEcho(frame, Timestamp{At: s.now})
			}
			require.Equal(t, test.isSplit, s.hasReported(control.UpdateFrameSplit))
		})
	}
}
