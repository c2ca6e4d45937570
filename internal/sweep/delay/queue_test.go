package delay

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

const addressCount = 2

// addQueues passes the readings of each address through a FIFO queue that needs serviceTime for
// each, and that stalls once in each batch. It requires a sweep without restarts.
func (s *syntheticSweep) addQueues(serviceTime, stallTime float64) {
	type queuedReading struct {
		at    *measurement.Microseconds
		dueAt float64
	}
	for _, result := range s.results {
		var queues [addressCount][]queuedReading
		enqueue := func(peer measurement.PeerIndex, at *measurement.Microseconds) {
			if *at != 0 {
				queues[peer%addressCount] = append(queues[peer%addressCount], queuedReading{at, float64(*at) / 1000})
			}
		}
		for _, observation := range result.Observations {
			for index, record := range observation.Peers {
				enqueue(record.Peer, &observation.Peers[index].EchoAt)
			}
			for index, hit := range observation.Hits {
				enqueue(hit.Peer, &observation.Hits[index].At)
			}
		}
		for _, queue := range queues {
			slices.SortFunc(queue, func(a, b queuedReading) int { return cmp.Compare(a.dueAt, b.dueAt) })
			sentAt, stallRank := 0.0, s.random.IntN(len(queue))
			for rank, entry := range queue {
				if sentAt = max(sentAt, entry.dueAt) + serviceTime; rank == stallRank {
					sentAt += stallTime
				}
				*entry.at = measurement.Microseconds(1000 * sentAt)
			}
		}
	}
}

func (s *syntheticSweep) measureWithAddresses(t *testing.T, getAddress func(peer int) int) accuracy {
	t.Helper()
	estimator := s.buildEstimator()
	for peer := range s.peerCount {
		estimator.AddPeers([]gossip.DirectoryEntry{{Address: fmt.Sprint(getAddress(peer))}})
	}
	measured := s.measureAccuracy(estimateDelays(t, estimator, s.links))
	t.Logf("%+v", measured)
	return measured
}

func TestWaitsInSharedQueuesAreSubtracted(t *testing.T) {
	t.Parallel()
	model := newSweepModel()
	model.batchCount, model.regionCount = 30, 3
	sweep := generateSweep(model, 1)
	sweep.addQueues(0.15, 60)
	uncorrected := sweep.measureWithAddresses(t, func(peer int) int { return peer })
	assert.Greater(t, uncorrected.medianError, 20.0)
	corrected := sweep.measureWithAddresses(t, func(peer int) int { return peer % addressCount })
	assert.GreaterOrEqual(t, corrected.coverage, 0.95)
	assert.Less(t, corrected.medianError, 2.5)
	assert.Less(t, corrected.medianHalfWidth, 15.0)
}

func TestAnAddressWithoutASharedQueueDoesNoHarm(t *testing.T) {
	t.Parallel()
	for _, lags := range [][2]float64{{1, 0}, {3, 0}, {10, 0}, {0.2, 3}, {0.2, 20}} {
		model := newSweepModel()
		model.batchCount, model.hostLag, model.proberLag = 20, lags[0], lags[1]
		sweep := generateSweep(model, 1)
		expected := sweep.measureWithAddresses(t, func(peer int) int { return peer })
		measured := sweep.measureWithAddresses(t, func(int) int { return 0 })
		assert.GreaterOrEqual(t, measured.coverage, 0.95)
		assert.Less(t, measured.medianError, 1.05*expected.medianError)
	}
}
