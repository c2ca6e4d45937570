package budgettest

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/prober"
	"gossipmap/internal/timing"
)

// testProber holds the state that outlasts a restart.
type testProber struct {
	scheduler               *scheduler
	hello                   control.Hello
	leaderDialer            leaderDialer
	peerDialer              peerDialer
	peerStall, controlStall stall
	// incarnations is shared by all probers, because the ledger identifies a holder by its incarnation alone.
	incarnations *rand.Rand
	spool        []*measurement.Observation
	process      *proberProcess
}

// proberProcess is one incarnation of a prober. It implements prober.Runtime.
type proberProcess struct {
	*testProber
	core      *prober.Prober
	session   *sessionEnd
	startedAt time.Time
	isStopped bool
}

// restart starts the next incarnation. The previous one closes its peer connections at its next tick.
func (p *testProber) restart() {
	if p.process != nil {
		p.process.isStopped = true
		p.process.session.Close()
	}
	p.hello.Incarnation = p.incarnations.Uint64()
	process := &proberProcess{testProber: p, startedAt: p.scheduler.getWallTime()}
	process.core = prober.New(prober.Config{Hello: p.hello, Runtime: process, Logger: slog.New(slog.DiscardHandler)})
	for _, observation := range p.spool {
		process.core.SubmitObservation(observation)
	}
	p.process = process
	p.leaderDialer.connectProber(process)
	process.scheduleTick()
}

func (p *proberProcess) scheduleTick() {
	p.scheduler.scheduleAfter(timing.ProberTick-p.scheduler.now%timing.ProberTick, func() {
		if p.core.HandleTick(0); p.isStopped {
			p.core.Stop()
		} else {
			p.scheduleTick()
		}
	})
}

func (p *proberProcess) ReadClock() time.Duration { return p.scheduler.getWallTime().Sub(p.startedAt) }

func (p *proberProcess) ReadWallOrigins() [2]time.Time { return [2]time.Time{p.startedAt, p.startedAt} }

func (p *proberProcess) DialPeer(entry gossip.DirectoryEntry, stream *prober.Stream) {
	p.scheduler.scheduleAfter(2*p.peerDialer.delay, func() { stream.HandleDial(p.peerDialer.openConnection(entry, stream, p.ReadClock)) })
}

func (p *proberProcess) SpoolObservation(observation *measurement.Observation) {
	p.spool = append(p.spool, observation)
	p.scheduler.scheduleAfter(0, func() { p.core.SubmitObservation(observation) })
}

func (p *proberProcess) RemoveObservation(id measurement.ObservationID) {
	p.spool = slices.DeleteFunc(p.spool, func(observation *measurement.Observation) bool { return observation.ID() == id })
}
