package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

func TestReceiptChecker(t *testing.T) {
	for name, test := range map[string]struct {
		modify        func(first *measurement.Result)
		expectedError string
	}{
		"valid":           {func(*measurement.Result) {}, ""},
		"missing receipt": {func(r *measurement.Result) { r.Observations[0].Receipts[0].Received = nil }, "peer 0 has no receipt of peer 1"},
		"marker in layer": {func(r *measurement.Result) { r.Batch.Layers[0].Sources = []measurement.PeerIndex{2} }, "has 9 receipts"},
		"no such layer":   {func(r *measurement.Result) { r.Batch.Receipts.Layer = 1 }, "has 9 receipts"},
		"unconfirmed end": {func(r *measurement.Result) { r.Batch.Unconfirmed = []measurement.PeerIndex{1} }, "has 9 receipts"},
		"two probers":     {func(r *measurement.Result) { r.Observations = append(r.Observations, r.Observations[0]) }, "has 9 receipts"},
		"end never leads": {func(r *measurement.Result) { r.Batch.Receipts.Origins = []measurement.PeerIndex{0, 1} }, "only origin"},
	} {
		t.Run(name, func(t *testing.T) {
			var checker receiptChecker
			for index := range minReceiptCount {
				plan := measurement.Plan{Layers: make([]measurement.Layer, 1), Receipts: &measurement.ReceiptPlan{
					Pairs: [][2]measurement.PeerIndex{{0, 1}, {1, 0}}, Origins: []measurement.PeerIndex{measurement.PeerIndex(min(index, 1))},
				}}
				result := &measurement.Result{Batch: &measurement.Batch{Plan: plan}, Observations: []*measurement.Observation{{
					Receipts: []measurement.ReceiptRecord{{Peer: 0, Received: []measurement.PeerIndex{1}}, {Peer: 1, Received: []measurement.PeerIndex{0}}},
				}}}
				if index == 0 {
					test.modify(result)
				}
				checker.addResult(result)
			}
			if err := checker.checkLink(0, 1, getRules(firstRulesVersion)); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestReceiptsNeedLeadsOnEachSideOfInstant(t *testing.T) {
	var checker receiptChecker
	getTime := func(second int) time.Time { return time.Unix(int64(second), 0) }
	for index := range minReceiptCount { // the ends lead in turn
		origin, lead := measurement.PeerIndex(index%2), measurement.Microseconds(minReceiptLead.Microseconds())
		plan := measurement.Plan{Layers: make([]measurement.Layer, 1), Receipts: &measurement.ReceiptPlan{Pairs: [][2]measurement.PeerIndex{{0, 1}}}}
		checker.addResult(&measurement.Result{
			Batch: &measurement.Batch{Plan: plan, ReleasedAt: getTime(20 * index), CheckedAt: getTime(20*index + 50)},
			Observations: []*measurement.Observation{{
				Peers:    []measurement.PeerRecord{{Peer: origin, EchoAt: 1}, {Peer: 1 - origin, EchoAt: 1 + lead}},
				Receipts: []measurement.ReceiptRecord{{Peer: 0, Received: []measurement.PeerIndex{1}}, {Peer: 1, Received: []measurement.PeerIndex{0}}},
			}},
		})
	}
	for second, isValid := range map[int]bool{-1: false, 69: false, 71: true, 159: true, 161: false} {
		require.Equal(t, isValid, checker.checkLinkAt(0, 1, getRules(RulesVersion), getTime(second)) == nil, "instant at %d s", second)
		require.NoError(t, checker.checkLinkAt(0, 1, getRules(2), getTime(second)))
	}
}
