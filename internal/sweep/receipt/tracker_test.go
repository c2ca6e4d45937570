package receipt

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

func newTestTracker() *Tracker {
	return NewTracker(measurement.Settings{Receipts: true, MaxFalseLinks: 0.05})
}

// newTimedTracker returns a tracker after markers have crossed the pairs 0-1 and 2-3 in transit.
func newTimedTracker(transit time.Duration) *Tracker {
	tracker, hitAt := newTestTracker(), measurement.Microseconds(1+transit.Microseconds())
	tracker.AddResult(&measurement.Result{Batch: &measurement.Batch{}, Observations: []*measurement.Observation{{
		Peers: []measurement.PeerRecord{{Peer: 0, EchoAt: 1}, {Peer: 2, EchoAt: 1}},
		Hits:  []measurement.Hit{{Source: 0, Peer: 1, At: hitAt}, {Source: 2, Peer: 3, At: hitAt}},
	}}})
	return tracker
}

func newRecord(peer measurement.PeerIndex, received ...measurement.PeerIndex) measurement.ReceiptRecord {
	return measurement.ReceiptRecord{Peer: peer, Received: received}
}

// addLayers tests the pair of peers 0 and 1 in layerCount layers, whose origins rotate through origins.
func addLayers(tracker *Tracker, layerCount int, origins []measurement.PeerIndex, records ...measurement.ReceiptRecord) {
	for index := range layerCount {
		plan := measurement.Plan{Receipts: &measurement.ReceiptPlan{Pairs: []Pair{{0, 1}}, Origins: origins[index%len(origins):][:1]}}
		addLayer(tracker, plan, measurement.MinReceiptLead, records)
	}
}

func addLayer(tracker *Tracker, plan measurement.Plan, lead time.Duration, records []measurement.ReceiptRecord) {
	tracker.AddResult(newLayerResult(plan, lead, 0, records))
}

// newLayerResult returns a layer whose origin has its partner's version after transit.
func newLayerResult(plan measurement.Plan, lead, transit time.Duration, records []measurement.ReceiptRecord) *measurement.Result {
	origin := plan.Receipts.Origins[0]
	echoes := []measurement.PeerRecord{{Peer: origin, EchoAt: 1}, {Peer: 1 - origin, EchoAt: measurement.Microseconds(1 + lead.Microseconds()), RoundTrip: 1}}
	timed := []measurement.TimedReceipt{{Answer: newRecord(origin, 1-origin), At: measurement.Microseconds(1 + (lead + transit).Microseconds())}}
	return &measurement.Result{Batch: &measurement.Batch{Plan: plan}, Observations: []*measurement.Observation{{Peers: echoes, Receipts: records, TimedReceipts: timed}}}
}

// All receipts are mutual. A hidden neighbor that misses a lead of 4.2 s is over 1.2 s away.
func TestLinkNeedsDirectTransits(t *testing.T) {
	const lead, maxTransit = 4200 * time.Millisecond, 1200 * time.Millisecond
	runLayers := func(transit time.Duration, modify func(index int, observation *measurement.Observation)) *Tracker {
		tracker := newTimedTracker(maxFastTransit)
		for index := range DefaultLayerCount {
			plan := measurement.Plan{Receipts: &measurement.ReceiptPlan{Pairs: []Pair{{0, 1}}, Origins: []measurement.PeerIndex{measurement.PeerIndex(index % 2)}}}
			result := newLayerResult(plan, lead, transit, []measurement.ReceiptRecord{newRecord(0, 1), newRecord(1, 0)})
			if modify != nil {
				modify(index, result.Observations[0])
			}
			tracker.AddResult(result)
		}
		return tracker
	}
	require.True(t, runLayers(maxTransit, nil).IsConfirmed(0, 1))
	require.True(t, runLayers(maxTransit+time.Millisecond, nil).IsRejected(0, 1))
	require.True(t, runLayers(maxTransit, func(_ int, o *measurement.Observation) { o.Peers[1].RoundTrip = 100_000 }).IsRejected(0, 1), "distant witness")
	require.True(t, runLayers(2*time.Second, func(index int, o *measurement.Observation) {
		if index == 0 {
			o.Peers[1].EchoAt += 1_500_000
		}
	}).IsRejected(0, 1), "one late echo")
	require.ErrorContains(t, runLayers(0, func(_ int, o *measurement.Observation) { o.TimedReceipts = nil }).CheckPeers(), "2 of 2 peers failed")
}

func TestRule(t *testing.T) {
	both, mutual := []measurement.PeerIndex{0, 1}, []measurement.ReceiptRecord{newRecord(0, 1), newRecord(1, 0)}
	t.Run("a link needs all layers", func(t *testing.T) {
		tracker := newTimedTracker(maxFastTransit)
		addLayers(tracker, minLayerCount-1, both, mutual...)
		require.False(t, tracker.IsConfirmed(1, 0))
		addLayers(tracker, 1, both, mutual...)
		require.True(t, tracker.IsConfirmed(1, 0))
	})
	t.Run("a pair without a fast marker needs more layers", func(t *testing.T) {
		tracker := newTimedTracker(maxFastTransit + time.Millisecond)
		addLayers(tracker, slowLayerCount-1, both, mutual...)
		require.False(t, tracker.IsConfirmed(1, 0))
		addLayers(tracker, 1, both, mutual...)
		require.True(t, tracker.IsConfirmed(1, 0))
	})
	t.Run("each end must lead", func(t *testing.T) {
		tracker := newTimedTracker(maxFastTransit)
		addLayers(tracker, maxLayerCount, both[:1], mutual...)
		require.Equal(t, minLeadCount, tracker.CountMissingLayers(0, 1))
		require.True(t, tracker.IsRejected(0, 1), "the sweep must end")
	})
	t.Run("an origin does not lead if the delay has failed", func(t *testing.T) {
		tracker := newTimedTracker(maxFastTransit)
		for index := range minLayerCount {
			plan := measurement.Plan{Receipts: &measurement.ReceiptPlan{Pairs: []Pair{{0, 1}}, Origins: both[index%2:][:1]}}
			addLayer(tracker, plan, measurement.MinReceiptLead-time.Millisecond, mutual)
		}
		require.False(t, tracker.IsConfirmed(0, 1))
		require.Equal(t, both, tracker.ListFailedPeers())
	})
	t.Run("a late missing receipt rejects the pair and raises the requirement", func(t *testing.T) {
		tracker := newTimedTracker(maxFastTransit)
		addLayers(tracker, minLayerCount-1, both, mutual...)
		addLayers(tracker, 1, both, newRecord(0, 1), newRecord(1))
		require.True(t, tracker.IsRejected(0, 1))
		require.Greater(t, tracker.CountMissingLayers(2, 3), 3*minLayerCount)
	})
	t.Run("a closed link does not raise it", func(t *testing.T) {
		tracker := newTimedTracker(maxFastTransit)
		addLayers(tracker, minLayerCount-1, both, mutual...)
		addLayers(tracker, followUpCount, both, newRecord(0), newRecord(1))
		require.True(t, tracker.IsRejected(0, 1))
		require.Zero(t, tracker.EstimateFalseLinks())
	})
	t.Run("answers to two probers are ignored", func(t *testing.T) {
		tracker := newTimedTracker(maxFastTransit)
		addLayers(tracker, 1, both, newRecord(0, 1), newRecord(1, 0), newRecord(1, 0))
		require.Equal(t, minLayerCount, tracker.CountMissingLayers(0, 1))
	})
	t.Run("peers without a receipt or without an answer fail", func(t *testing.T) {
		tracker := newTimedTracker(maxFastTransit)
		addLayers(tracker, 1, both, newRecord(0, 1), newRecord(1))
		require.Equal(t, both[1:], tracker.ListFailedPeers())
		require.NoError(t, tracker.CheckPeers())
		addLayers(tracker, maxUnansweredCount, both, newRecord(1))
		require.True(t, tracker.IsRejected(0, 2))
		require.ErrorContains(t, tracker.CheckPeers(), "2 of 2 peers failed")
	})
}
