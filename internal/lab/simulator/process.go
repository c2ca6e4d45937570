package simulator

import (
	"time"

	"gossipmap/internal/lab/simulator/virtual"
)

// gate passes events on in order, and holds them back while it is closed.
type gate struct {
	closeCount int
	backlog    []func()
}

func (g *gate) passEvent(event func()) {
	if g.closeCount > 0 {
		g.backlog = append(g.backlog, event)
	} else {
		event()
	}
}

// close returns the function that reverts it.
func (g *gate) close() (open func()) {
	g.closeCount++
	return func() {
		for g.closeCount--; g.closeCount == 0 && len(g.backlog) > 0; {
			event := g.backlog[0]
			g.backlog = g.backlog[1:]
			event()
		}
	}
}

// process is one incarnation of a leader or a prober.
type process struct {
	network *virtual.Network
	// A pause closes execution, and a partition closes traffic.
	execution, traffic gate
	isKilled           bool
}

// runEvent calls event as soon as the process can run.
func (p *process) runEvent(event func()) {
	if p.execution.closeCount > 0 {
		p.execution.passEvent(func() { p.runEvent(event) })
	} else if !p.isKilled {
		event()
	}
}

func (p *process) canReceive() bool {
	return p.traffic.closeCount == 0 && p.execution.closeCount == 0 && !p.isKilled
}

// receiveEvent is runEvent for an event that comes over the network.
func (p *process) receiveEvent(event func()) {
	if p.traffic.closeCount > 0 {
		p.traffic.passEvent(func() { p.runEvent(event) })
	} else {
		p.runEvent(event)
	}
}

func (p *process) scheduleEvent(delay time.Duration, event func()) {
	p.network.ScheduleAfter(delay, func() { p.runEvent(event) })
}

func (p *process) repeatEvent(interval time.Duration, event func()) {
	var repeat func()
	repeat = func() {
		event()
		p.scheduleEvent(interval, repeat)
	}
	p.scheduleEvent(interval, repeat)
}
