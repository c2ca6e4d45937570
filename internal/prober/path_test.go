package prober

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/timing"
)

const slowRoundTrip = 200 * time.Millisecond

// newSlowScript returns a script whose peer has answered queryCount queries, each after slowRoundTrip.
func newSlowScript(t *testing.T, queryCount int) *script {
	s := newScript(t)
	s.stream.minRoundTrip = slowRoundTrip
	for range queryCount {
		s.sendGrant(s.newGrant(control.Write{}))
		s.advanceTime(slowRoundTrip)
		s.answerLatest()
	}
	return s
}

// measureSendDelay returns the time from grant to its first frame.
func (s *script) measureSendDelay(grant *control.Grant) time.Duration {
	grantedAt, requestCount := s.now, len(s.requests)
	for s.sendGrant(grant); len(s.requests) == requestCount && s.now < grant.Deadline; {
		s.advanceTime(timing.ProberTick)
	}
	return s.now - grantedAt
}

func TestReleaseIsSentHalfARoundTripBeforeItsTime(t *testing.T) {
	s := newSlowScript(t, 1)
	grant := s.newGrant(control.Write{Release: true, FrameSize: 1, Allowance: 1})
	grant.NotBefore = s.now + time.Second
	require.Equal(t, time.Second-slowRoundTrip/2, s.measureSendDelay(grant))
}

// A route change can shorten the round trip at any time.
func TestCreditIsNotReusedSoonerOnAMeasuredPath(t *testing.T) {
	for _, queryCount := range []int{1, gossip.QueryFrameLimit} {
		s := newSlowScript(t, queryCount)
		s.sendGrant(s.newGrant(stagingWrite))
		s.advanceTime(3 * slowRoundTrip) // the delay can have been on the way to the peer
		s.answerLatest()
		require.Equal(t, 1020*time.Millisecond, s.measureSendDelay(s.newGrant(stagingWrite)))
	}
}

func TestDurationOfTheDialIsNoEstimateOfThePath(t *testing.T) {
	require.Zero(t, newSlowScript(t, 0).stream.getLeg())
	require.Positive(t, newSlowScript(t, 1).stream.getLeg())
}

func TestStagingTakesTheCreditsThatAreFree(t *testing.T) {
	s := newScript(t)
	s.sendGrant(s.newGrant(control.Write{Release: true, FrameSize: 1, Allowance: 3}))
	s.sendGrant(s.newGrant(stagingWrite))
	require.Len(t, s.requests, 2)
	require.Len(t, s.requests[1].Messages, 2)
}
