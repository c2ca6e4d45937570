package prober

import (
	"slices"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

const standingAllowance = 2

// startStandingGrant grants the renewal of 5 overdue channels at peers, of which only peer 0 has a connection.
func startStandingGrant(t *testing.T, peers ...measurement.PeerIndex) *script {
	s, schedule := newScript(t), &control.RenewalSchedule{Period: 40 * time.Second}
	for channel := range uint64(5) {
		schedule.Channels = append(schedule.Channels, control.ScheduledChannel{First: measurement.RenewalID{Channel: 5<<32 | channel}})
	}
	s.sendCommand(control.Command{Standing: &control.StandingGrant{
		ID: 1, IssuedAt: s.now, StartBy: s.now + 10*time.Second, Peers: peers, Allowance: standingAllowance, FrameSize: 1,
		Fence: gossip.Message{Channel: 9}, Schedule: schedule,
	}})
	return s
}

// runWithoutLeader answers each request at once, and returns the time of each message.
func (s *script) runWithoutLeader(duration time.Duration, isFenced bool) (times []time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.now, s.requests = s.now+timing.ProberTick, nil
		if s.prober.HandleTick(0); len(s.requests) > 0 {
			request := s.requests[0]
			s.stream.HandleAnswer(request.ID, slices.Repeat([]bool{isFenced}, len(request.Query)), Timestamp{At: s.now})
			times = append(times, slices.Repeat([]time.Duration{s.now}, len(request.Messages))...)
		}
	}
	return times
}

func TestStandingGrantRenewsEachChannelWithinItsAllowance(t *testing.T) {
	s := startStandingGrant(t, 0)
	require.Empty(t, s.runWithoutLeader(timing.StandingDelay-timing.ProberTick, false))
	times := s.runWithoutLeader(time.Minute, false)
	require.Len(t, times, 10)
	for index := range times[standingAllowance:] {
		require.Greater(t, times[index+standingAllowance]-times[index], gossip.FloodWindow)
	}
	require.Equal(t, times[9], s.prober.describeStandingGrant().SettledAt)
}

func TestStandingGrantSendsNothingWithoutItsLease(t *testing.T) {
	for name, run := range map[string]func(*testing.T) *script{
		"fence": func(t *testing.T) *script {
			s := startStandingGrant(t, 0)
			require.Empty(t, s.runWithoutLeader(timing.StandingDelay+time.Second, true))
			return s
		},
		"answers from a minority": func(t *testing.T) *script { return startStandingGrant(t, 0, 1, 2) },
		"late start": func(t *testing.T) *script {
			s := startStandingGrant(t, 0)
			s.now += 11 * time.Second
			return s
		},
		"pause": func(t *testing.T) *script {
			s := startStandingGrant(t, 0)
			require.NotEmpty(t, s.runWithoutLeader(20*time.Second, false))
			s.now += timing.StandingLease
			return s
		},
		"echo of another cluster": func(t *testing.T) *script {
			s := startStandingGrant(t, 0)
			s.stream.HandleEcho([]gossip.Message{{Channel: 6 << 32}}, Timestamp{At: s.now})
			return s
		},
		"peer outside the shard": func(t *testing.T) *script {
			s := startStandingGrant(t, 0)
			s.sendCommand(control.Command{Shard: new(bitset.BitSet)})
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := run(t)
			require.Empty(t, s.runWithoutLeader(time.Minute, false))
			require.Zero(t, s.prober.describeStandingGrant().Grant)
		})
	}
}

func TestWriteWaitsForTheCreditsOfAStandingGrant(t *testing.T) {
	s := startStandingGrant(t, 0)
	times := s.runWithoutLeader(timing.StandingDelay+time.Second/2, false)
	require.Len(t, times, standingAllowance)
	s.requests = nil
	s.sendGrant(s.newGrant(control.Write{Layers: 1, FrameSize: 1, Allowance: 9}))
	s.advanceTime(times[len(times)-1] + gossip.FloodWindow - s.now)
	require.Empty(t, s.requests)
	s.advanceTime(timing.MaintenanceInterval)
	require.Len(t, s.requests, 1)
}
