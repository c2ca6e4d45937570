package budgettest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/platform/codec"
	"gossipmap/internal/timing"
)

// sessionEnd is one end of a connection between a prober and the leader. It implements control.Sender.
type sessionEnd struct {
	t         *testing.T
	scheduler *scheduler
	remote    *sessionEnd
	transmit  func(deliver func())
	// An error of handleMessage closes the connection.
	handleMessage func(data []byte) error
	handleClose   func()
	isClosed      bool
}

func (s *sessionEnd) Send(message any) {
	if s.isClosed {
		return
	}
	data, err := codec.Marshal(message)
	require.NoError(s.t, err)
	s.transmit(func() {
		if !s.remote.isClosed && s.remote.handleMessage(data) != nil {
			s.remote.Close()
		}
	})
}

// Close lets the messages in transit arrive.
func (s *sessionEnd) Close() {
	if !s.isClosed {
		s.isClosed = true
		s.scheduler.scheduleAfter(0, s.handleClose)
		s.transmit(s.remote.Close)
	}
}

func decodeMessage[T any](t *testing.T, data []byte) *T {
	message := new(T)
	require.NoError(t, codec.Unmarshal(data, message))
	return message
}

// leaderDialer connects the incarnations of one prober to the leader.
type leaderDialer struct {
	leader  *testLeader
	delay   time.Duration
	blocked *stall
	// asymmetry, from -1 to 1, moves delay from the leader's direction to the prober's.
	asymmetry float64
}

// connectProber keeps a session of p open until p is stopped.
func (d leaderDialer) connectProber(p *proberProcess) {
	if p.isStopped {
		return
	}
	t, s, shift := d.leader.t, d.leader.scheduler, time.Duration(d.asymmetry*float64(d.delay))
	near := &sessionEnd{t: t, scheduler: s, transmit: s.newPath(d.delay+shift, d.blocked)}
	far := &sessionEnd{t: t, scheduler: s, transmit: s.newPath(d.delay-shift, d.blocked), remote: near}
	near.remote, p.session = far, near
	near.handleMessage = func(data []byte) error {
		return p.core.HandleCommand(near, decodeMessage[control.Command](t, data), p.ReadClock())
	}
	near.handleClose = func() {
		p.core.CloseSession(near)
		s.scheduleAfter(timing.MinRedialInterval, func() { d.connectProber(p) })
	}
	d.leader.serveProber(far)
	near.Send(p.core.Hello)
}
