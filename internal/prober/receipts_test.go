package prober

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

// receiptScript holds the result handler of each receipt query.
type receiptScript struct {
	*script
	handlers []func([]bool)
}

func (s *receiptScript) QueryReceipts(_ protocol.Connection, _ gossip.Message, _ []gossip.Message, handleResult func([]bool)) {
	s.handlers = append(s.handlers, handleResult)
}

func TestInjectedOriginIsPolledAboutDelayedPartners(t *testing.T) {
	s := &receiptScript{script: newScript(t)}
	s.prober.Runtime = s
	s.sendCommand(control.Command{Watches: []*control.Watch{{
		Slot: measurement.Slot{Channel: testSlot.Channel + 1}, Batch: 2, LayerCount: 1, Peers: []measurement.PeerIndex{0}, Ranks: []uint32{measurement.BlockerRank},
		Receipts: &measurement.ReceiptPlan{Pairs: [][2]measurement.PeerIndex{{0, 1}, {0, 2}}, Origins: []measurement.PeerIndex{0, 1}},
	}}})
	epoch, grant := s.now, s.newGrant(control.Write{Layers: 1, Release: true, FrameSize: 2, Allowance: 2})
	grant.Batch = 2
	s.sendGrant(grant)
	s.answerLatest(true, true)
	s.advanceTime(receiptPollDelay - timing.ProberTick)
	require.Empty(t, s.handlers)
	s.advanceTime(2 * receiptPollPeriod)
	require.Len(t, s.handlers, 1, "a second query would take the request of the first for a receipt")
	answeredAt := s.now - epoch
	s.handlers[0]([]bool{true})
	s.advanceTime(receiptPollDuration)
	s.handlers[1](nil)
	s.advanceTime(time.Second)
	require.Len(t, s.handlers, 2)

	expected := measurement.TimedReceipt{Answer: measurement.ReceiptRecord{Received: []measurement.PeerIndex{2}}, At: measurement.Microseconds(answeredAt.Microseconds())}
	require.Equal(t, []measurement.TimedReceipt{expected}, s.prober.findBatch(2).buildObservation(s.prober.Hello, s.prober.scope).TimedReceipts)
}
