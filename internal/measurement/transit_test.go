package measurement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Peers 0 and 1 are origins. Peer 2 relays its version 0.8 s or more before its echo.
func TestLateEchoGivesNoDirectTransit(t *testing.T) {
	newReceipt := func(origin, partner PeerIndex, at Microseconds) TimedReceipt {
		return TimedReceipt{Answer: ReceiptRecord{Peer: origin, Received: []PeerIndex{partner}}, At: at}
	}
	result := Result{Batch: &Batch{Plan: Plan{Receipts: &ReceiptPlan{}}}, Observations: []*Observation{{
		Peers: []PeerRecord{
			{Peer: 0, EchoAt: 1}, {Peer: 1, EchoAt: 1}, {Peer: 2, EchoAt: 5_500_000, RoundTrip: 1}, {Peer: 3, EchoAt: 4_300_000, RoundTrip: 1},
		},
		TimedReceipts: []TimedReceipt{newReceipt(1, 2, 6_300_000), newReceipt(0, 2, 4_700_000), newReceipt(0, 2, 5_700_000), newReceipt(0, 3, 4_700_000)},
	}}}
	require.Equal(t, map[[2]PeerIndex]time.Duration{{0, 3}: 400 * time.Millisecond}, result.CollectDirectTransits())
}
