package prober

import (
	"errors"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/timing"
)

type closableConnection struct {
	*script
	isClosed bool
}

func (c *closableConnection) Close() error {
	c.isClosed = true
	return nil
}

func (s *script) advanceTimeWithoutLeader(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.prober.HandleTick(0) {
		s.now += timing.ProberTick
	}
}

func TestProberWithoutALeaderStopsDialingAndClosesItsConnections(t *testing.T) {
	for name, advanceTime := range map[string]func(*script, time.Duration){
		"the session is silent": (*script).advanceTimeWithoutLeader,
		"the next session has no scope": func(s *script, duration time.Duration) {
			s.prober.CloseSession(&s.leader)
			s.advanceTime(duration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShardScript(t, 2000, true)
			connection := &closableConnection{script: s}
			s.stream.HandleDial(connection, nil)
			advanceTime(s, timing.Lease)
			require.False(t, connection.isClosed, "a connection must outlast a change of the leader")
			s.dialed = nil
			advanceTime(s, timing.LeaderTimeout)
			require.Empty(t, s.dialed)
			require.True(t, connection.isClosed)
		})
	}
}

func TestCommandThatWasBufferedDuringALongPauseIsRejected(t *testing.T) {
	s := newScript(t)
	s.now += timing.LeaderTimeout + time.Second
	require.ErrorContains(t, s.prober.HandleCommand(&s.leader, &control.Command{Term: 2}, s.now), "no command for over")
	require.Empty(t, s.prober.peersByIndex)
}

func TestCreditsOfAnUnansweredWriteOutlastTheLeaderTimeout(t *testing.T) {
	s := newScript(t)
	s.sendGrant(s.newGrant(stagingWrite))
	s.advanceTimeWithoutLeader(timing.LeaderTimeout + time.Second)
	s.sendCommand(control.Command{Scope: new(s.prober.scope), Assignments: []control.Assignment{{}}, Shard: bitset.New(1).Set(0)})
	s.stream.HandleDial(s, nil)
	s.answerLatest()
	s.requests = nil
	s.sendGrant(s.newGrant(control.Write{Release: true, FrameSize: 1, Allowance: 3}))
	require.Empty(t, s.requests)
	s.sendGrant(s.newGrant(control.Write{Release: true, FrameSize: 1, Allowance: 4}))
	require.Len(t, s.requests, 1)
}

func TestSweepWithTheSameIDAndAnotherStartHasOtherPeersAndGrants(t *testing.T) {
	s := newScript(t)
	ping := &control.Grant{ID: 1, Deadline: s.now + timing.Lease, Writes: []control.Write{{}}, Payloads: []*control.Payload{{}}}
	s.sendGrant(ping)
	s.sendCommand(control.Command{
		Scope:       &control.Scope{Sweep: 1, SweepStartedAt: time.Unix(1, 0)},
		Assignments: []control.Assignment{{Entry: gossip.DirectoryEntry{Address: "other"}}}, Shard: bitset.New(1).Set(0),
	})
	require.Equal(t, []string{"first", "other"}, s.dialed)
	s.stream.HandleDial(s, nil)
	s.sendGrant(ping)
	require.Len(t, s.requests, 2)
}

func TestConnectionAfterALostRequestIsUsableOnlyOnceItAnswers(t *testing.T) {
	s := newScript(t)
	s.sendGrant(s.newGrant(control.Write{}))
	s.stream.HandleClose(errors.New("connection reset"))
	s.advanceTime(time.Second)
	s.stream.HandleDial(s, nil)
	s.advanceTime(time.Second)
	require.Zero(t, s.prober.Statistics.ConnectionCount)
	s.answerLatest()
	s.advanceTime(time.Second)
	require.Equal(t, 1, s.prober.Statistics.ConnectionCount)
}
