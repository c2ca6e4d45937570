package simulator

import (
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/timing"
)

// sessionEnd is one end of a connection between a prober and a leader. It implements control.Sender.
type sessionEnd struct {
	process *process
	remote  *sessionEnd
	delay   time.Duration
	// An error of handleMessage closes the connection.
	handleMessage func(message any) error
	handleClose   func()
	isClosed      bool
}

func (s *sessionEnd) transmitEvent(event func()) {
	s.process.traffic.passEvent(func() {
		s.process.network.ScheduleAfter(s.delay, func() { s.remote.process.receiveEvent(event) })
	})
}

func (s *sessionEnd) Send(message any) {
	if !s.isClosed {
		s.transmitEvent(func() {
			if !s.remote.isClosed && s.remote.handleMessage(message) != nil {
				s.remote.Close()
			}
		})
	}
}

func (s *sessionEnd) Close() {
	if !s.isClosed {
		s.isClosed = true
		s.process.scheduleEvent(0, s.handleClose)
		s.transmitEvent(s.remote.Close)
	}
}

// followLeader connects to the latest leader unless the prober has a connection to it.
func (p *proberProcess) followLeader() {
	l, name := p.cluster.leader, p.core.Hello.Name
	if l.isKilled || p.session != nil && p.session.remote.process == &l.process && (!p.session.isClosed || p.network.GetTime() < p.nextDialAt) {
		return
	}
	delay := network.GetBaseDelay(p.region, scenario.CoordinatorRegion)
	near, far := &sessionEnd{process: &p.process, delay: delay}, &sessionEnd{process: &l.process, delay: delay}
	near.remote, far.remote, p.session, p.nextDialAt = far, near, near, p.network.GetTime()+timing.MinRedialInterval
	near.handleClose, far.handleClose = func() { p.core.CloseSession(near) }, func() { l.core.CloseSession(far, name) }
	near.handleMessage = func(message any) error { return p.core.HandleCommand(near, message.(*control.Command), p.ReadClock()) }
	far.handleMessage = func(message any) error {
		if hello, isHello := message.(control.Hello); isHello {
			return l.core.OpenSession(far, hello, p.network.GetWallTime())
		}
		return l.core.HandleReport(far, name, message.(*control.Report), p.network.GetWallTime())
	}
	near.Send(p.core.Hello)
}
