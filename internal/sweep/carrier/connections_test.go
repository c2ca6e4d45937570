package carrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// Peer 0 has connection 1 to prober 1, like three others, and batches are 10 s apart.
func TestOnlyAConnectionThatBreaksAloneIsAnInterruption(t *testing.T) {
	// step gives the prober's incarnation, the connection of peer 0 (0 for none), and that of the others.
	type step struct{ incarnation, connection, others uint32 }
	for name, test := range map[string]struct {
		steps         []step
		isInterrupted bool
	}{
		"steady":                     {[]step{{1, 1, 1}, {1, 1, 1}}, false},
		"reconnected":                {[]step{{1, 2, 1}}, true},
		"offline":                    {[]step{{1, 0, 1}, {1, 0, 1}}, true},
		"back at another prober":     {[]step{{1, 0, 1}, {2, 1, 1}}, true},
		"missed a batch":             {[]step{{1, 0, 1}, {1, 1, 1}}, false},
		"prober restarted":           {[]step{{2, 1, 1}}, false},
		"prober reconnected to all":  {[]step{{1, 2, 2}}, false},
		"offline after the interval": {[]step{{1, 1, 1}, {1, 0, 1}, {1, 2, 1}}, false},
	} {
		start, tracker := time.Unix(0, 0), Tracker{}
		tracker.ApplyRosterChange(&measurement.RosterChange{Joined: make([]gossip.DirectoryEntry, 4)})
		for index, step := range append([]step{{1, 1, 1}}, test.steps...) {
			observation := &measurement.Observation{Incarnation: uint64(step.incarnation)}
			for peer, connection := range []uint32{step.connection, step.others, step.others, step.others} {
				if connection != 0 {
					observation.Peers = append(observation.Peers, measurement.PeerRecord{Peer: measurement.PeerIndex(peer), Connection: connection})
				}
			}
			batch := &measurement.Batch{PeerCount: 4, ReleasedAt: start.Add(time.Duration(index) * 10 * time.Second)}
			tracker.ApplyConnections(&measurement.Result{Batch: batch, Observations: []*measurement.Observation{observation}})
		}
		assert.Equal(t, test.isInterrupted, tracker.WasInterrupted(0, start.Add(time.Second), start.Add(5*time.Second)), name)
	}
}

// Prober 1 dies with the connection of peer 0, and prober 2 reaches that peer only after missedCount batches, which are 3 s apart.
func TestMissedBatchesAreAnInterruptionWithoutAWitness(t *testing.T) {
	start := time.Unix(0, 0)
	for missedCount, expectedCount := range []int{0, 0, 0, 1, 1} {
		var history connectionHistory
		history.addBatch([]connectionID{{1, 1}}, map[uint64]bool{1: true}, start)
		for index := range missedCount {
			history.addBatch(nil, map[uint64]bool{2: true}, start.Add(time.Duration(40+3*index)*time.Second))
		}
		history.addBatch([]connectionID{{2, 1}}, map[uint64]bool{2: true}, start.Add(time.Minute))
		expected := []interruption{{from: start.Add(40 * time.Second), until: start.Add(time.Minute)}}
		assert.ElementsMatch(t, expected[:expectedCount], history.interruptions, "%d missed batches", missedCount)
	}
}

// Each of four peers has a prober of its own, and peer 0 reconnects.
func TestProberWithOneConnectionShowsAnInterruption(t *testing.T) {
	start, tracker := time.Unix(0, 0), Tracker{}
	tracker.ApplyRosterChange(&measurement.RosterChange{Joined: make([]gossip.DirectoryEntry, 4)})
	for index, connections := range [][]uint32{{1, 1, 1, 1}, {2, 1, 1, 1}} {
		result := &measurement.Result{Batch: &measurement.Batch{PeerCount: 4, ReleasedAt: start.Add(time.Duration(index) * 10 * time.Second)}}
		for peer, connection := range connections {
			records := []measurement.PeerRecord{{Peer: measurement.PeerIndex(peer), Connection: connection}}
			result.Observations = append(result.Observations, &measurement.Observation{Incarnation: uint64(peer), Peers: records})
		}
		tracker.ApplyConnections(result)
	}
	assert.True(t, tracker.WasInterrupted(0, start.Add(time.Second), start.Add(5*time.Second)))
	assert.False(t, tracker.WasInterrupted(1, start.Add(time.Second), start.Add(5*time.Second)))
}

// Prober 1 gives up its connection in a move, and dials again when the probers that replaced it fail.
func TestReplacedConnectionShowsNoLaterInterruption(t *testing.T) {
	var history connectionHistory
	start := time.Unix(0, 0)
	history.addBatch([]connectionID{{1, 1}, {2, 1}}, map[uint64]bool{1: true, 2: true}, start)
	history.addBatch([]connectionID{{2, 1}, {3, 1}}, map[uint64]bool{1: true, 2: true, 3: true}, start.Add(time.Second))
	history.addBatch([]connectionID{{1, 2}}, map[uint64]bool{1: true}, start.Add(2*time.Second))
	assert.Empty(t, history.interruptions)
	history.addBatch([]connectionID{{1, 3}}, map[uint64]bool{1: true}, start.Add(3*time.Second))
	assert.Len(t, history.interruptions, 1)
}

func TestMoveToAProberThatHasJoinedIsNoInterruption(t *testing.T) {
	start, tracker := time.Unix(0, 0), Tracker{}
	tracker.ApplyRosterChange(&measurement.RosterChange{Joined: make([]gossip.DirectoryEntry, 4)})
	for index, observations := range [][]*measurement.Observation{
		{{Incarnation: 1, Peers: []measurement.PeerRecord{{Peer: 0, Connection: 1}, {Peer: 1, Connection: 1}, {Peer: 2, Connection: 1}, {Peer: 3, Connection: 1}}}},
		{
			{Incarnation: 1, Peers: []measurement.PeerRecord{{Peer: 1, Connection: 2}, {Peer: 2, Connection: 1}, {Peer: 3, Connection: 1}}},
			{Incarnation: 2, Peers: []measurement.PeerRecord{{Peer: 0, Connection: 1}}},
		},
	} {
		tracker.ApplyConnections(&measurement.Result{Batch: &measurement.Batch{PeerCount: 4, ReleasedAt: start.Add(time.Duration(index) * 10 * time.Second)}, Observations: observations})
	}
	assert.False(t, tracker.WasInterrupted(0, start.Add(time.Second), start.Add(5*time.Second)))
	assert.True(t, tracker.WasInterrupted(1, start.Add(time.Second), start.Add(5*time.Second)))
}
