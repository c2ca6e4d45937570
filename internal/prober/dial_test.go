package prober

import (
	"errors"
	"log/slog"
	"strconv"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

// newShardScript assigns entryCount entries, whose addresses are their indexes.
func newShardScript(t *testing.T, entryCount int, isDeferred bool) *script {
	s := &script{t: t, now: time.Hour}
	s.prober = New(Config{Runtime: s, Logger: slog.New(slog.DiscardHandler)})
	command := control.Command{
		Scope: &control.Scope{Sweep: 1, ClusterID: 5, Batches: []measurement.BatchID{1, 2}}, Shard: bitset.New(uint(entryCount)).SetAll(),
	}
	for index := range entryCount {
		entry := gossip.DirectoryEntry{Address: strconv.Itoa(index)}
		command.Assignments = append(command.Assignments, control.Assignment{Peer: measurement.PeerIndex(index), Entry: entry, IsDeferred: isDeferred})
	}
	s.sendCommand(command)
	return s
}

// answerDials accepts the dials of the first liveCount entries for duration, and refuses the others.
func (s *script) answerDials(liveCount int, duration time.Duration) {
	for end := s.now + duration; s.now < end; s.advanceTime(timing.ProberTick) {
		for _, stream := range s.prober.dials.pending {
			if int(stream.peer.index) < liveCount {
				stream.HandleDial(s, nil)
			} else {
				stream.HandleDial(nil, errors.New("connection refused"))
			}
		}
	}
}

func TestDeadEntriesAreRetriedAtABoundedRate(t *testing.T) {
	s := newShardScript(t, 2000, false)
	s.answerDials(1, time.Minute)
	require.InDelta(t, 2000+180, len(s.dialed), 10)
	require.Len(t, s.prober.peers, 1)
	require.Equal(t, map[string]int{"connection refused": 1999}, s.prober.dials.errorCounts)

	s.sendCommand(control.Command{Shard: bitset.New(1).Set(0)})
	s.dialed = nil
	s.answerDials(1, time.Minute)
	require.Subset(t, []string{"0"}, s.dialed)
	require.Empty(t, s.prober.dials.errorCounts)
}

func TestMuteEntriesDoNotStarveALivePeer(t *testing.T) {
	s := newShardScript(t, 2000, false)
	require.Len(t, s.dialed, maxPendingDialCount)
	live := s.prober.peersByIndex[0].stream
	live.HandleDial(s, nil)
	live.HandleClose(protocol.ErrClosedByPeer)
	s.dialed = nil
	s.advanceTime(timing.MinRedialInterval + dialSlotTime)
	require.Contains(t, s.dialed, "0")
	require.True(t, s.leader.reports[len(s.leader.reports)-1].Heartbeat.IsDialing)
	s.advanceTime(timing.DialTimeout)
	require.Contains(t, s.dialed, "1999")
	require.False(t, s.leader.reports[len(s.leader.reports)-1].Heartbeat.IsDialing)
}

func TestDeferredEntryIsDialedOnceAnotherProberHasReachedIt(t *testing.T) {
	s := newShardScript(t, 500, true)
	s.answerDials(0, time.Second)
	require.NotContains(t, s.dialed, "499")
	s.sendCommand(control.Command{Live: []measurement.PeerIndex{499}})
	s.advanceTime(timing.ProberTick)
	require.Contains(t, s.dialed, "499")
	s.answerDials(0, 30*time.Second)
	require.Contains(t, s.dialed, "498")
}

func TestRetriesAccelerateAfterAnOutage(t *testing.T) {
	s := newShardScript(t, 2000, false)
	s.answerDials(0, 30*time.Second)
	s.answerDials(2000, 2*time.Second)
	require.Equal(t, 2000, s.prober.Statistics.ConnectionCount)
}
