package sweep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

func TestPhaseEndsOnlyWithoutNetGain(t *testing.T) {
	const peerCount, linkCount, pairCount = 1000, 100_000, 50_000
	for name, test := range map[string]struct {
		// getChanges returns the departures and the decided pairs up to a batch.
		getChanges func(batchIndex int) (departureCount, decidedCount int)
		isStalled  bool
	}{
		"steady progress":      {func(index int) (int, int) { return 0, 5 * index }, false},
		"one pair in 4 s":      {func(index int) (int, int) { return 0, index / 4 }, true},
		"repeated retractions": {func(index int) (int, int) { return 0, 500 * (index % 12) }, true},
		"one large addition":   {func(index int) (int, int) { return 0, 100*index - 30_000*min(1, index/20) }, false},
		"departures":           {func(index int) (int, int) { return index / 5, 200 * (index / 5) }, true},
	} {
		var measured pace
		detector, isStalled := newStallDetector(0), false
		for index := range 200 {
			departureCount, decidedCount := test.getChanges(index)
			current := &work{awaited: pairs.NewFullSet(peerCount - departureCount), linkCount: linkCount, undecidedPairCount: int64(pairCount - decidedCount)}
			measured.addBatch(&measurement.Batch{Plan: measurement.Plan{Layers: make([]measurement.Layer, 1)}, ReleasedAt: time.Unix(int64(index), 0)}, false)
			measured.recordWork(current, index == 0)
			detector.recordWork(&measured, current)
			isStalled = isStalled || detector.isStalled()
		}
		assert.Equal(t, test.isStalled, isStalled, name)
	}
}

func TestTimingBatchesDoNotEndAPhase(t *testing.T) {
	var measured pace
	detector, current := newStallDetector(0), &work{linkCount: 1000, linkWork: linkWork{unfinishedCount: 7}}
	timed := measurement.Plan{Layers: []measurement.Layer{{IsDeferred: true}}, MarkerWindow: time.Second}
	for index := range 200 {
		measured.addBatch(&measurement.Batch{Plan: timed, ReleasedAt: time.Unix(int64(index), 0)}, false)
		measured.recordWork(current, index == 0)
		detector.recordWork(&measured, current)
	}
	assert.False(t, detector.isStalled())
	assert.False(t, detector.isBlocked())
}

func TestPhaseWaitsForTheExclusionOfAVanishedMember(t *testing.T) {
	for name, test := range map[string]struct {
		listMembers     func(second int) []measurement.PeerIndex
		expectedSeconds int
	}{
		"none": {func(int) []measurement.PeerIndex { return nil }, 75},
		"a new one every 10 s": {func(second int) []measurement.PeerIndex {
			return []measurement.PeerIndex{measurement.PeerIndex(second / 10)}
		}, 75},
		"excluded after 190 s": {func(second int) []measurement.PeerIndex { return make([]measurement.PeerIndex, 1-min(1, second/190)) }, 240},
		"never excluded":       {func(int) []measurement.PeerIndex { return []measurement.PeerIndex{7} }, 360},
	} {
		var measured pace
		detector, second := newStallDetector(0), 0
		for ; !detector.isStalled() && second < 1000; second++ {
			current := &work{linkCount: 170, linkWork: linkWork{unfinishedCount: 6}, vanishedMembers: test.listMembers(second)}
			measured.addBatch(&measurement.Batch{Plan: measurement.Plan{Layers: make([]measurement.Layer, 1)}, ReleasedAt: time.Unix(int64(second), 0)}, false)
			measured.recordWork(current, second == 0)
			detector.recordWork(&measured, current)
		}
		assert.InDelta(t, test.expectedSeconds, second, 5, name)
	}
}
