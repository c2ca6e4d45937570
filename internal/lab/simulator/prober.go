package simulator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/lab/timeline"
	"gossipmap/internal/measurement"
	"gossipmap/internal/prober"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

// A prober's monotonic clock has a random offset and a random rate error.
const (
	maxClockOffset = 1000 * time.Hour
	maxClockDrift  = 50e-6
)

// proberProcess implements prober.Runtime. It has no processing delay, and no spool that outlives it.
type proberProcess struct {
	process
	cluster     *Cluster
	core        *prober.Prober
	region      scenario.Region
	clockOffset time.Duration
	clockDrift  float64
	session     *sessionEnd
	nextDialAt  time.Duration
	spooled     map[measurement.ObservationID]*measurement.Observation
	// client is nil unless the cluster has a PeerModel.
	client ModelClient
	// resetsConnection, if not nil, selects the requests that reset their connection instead of arriving.
	resetsConnection func(peerID string, request protocol.Request) bool
}

func (c *Cluster) startProber(name string, region scenario.Region) *proberProcess {
	p := &proberProcess{
		process: process{network: c.network}, cluster: c, region: region, spooled: map[measurement.ObservationID]*measurement.Observation{},
		clockOffset: time.Duration(c.random.Int64N(int64(maxClockOffset))), clockDrift: (2*c.random.Float64() - 1) * maxClockDrift,
	}
	hello := control.Hello{Version: control.ProtocolVersion, Name: name, Region: region.String(), Incarnation: c.random.Uint64()}
	if c.model != nil {
		p.client = c.model.NewClient(p)
	}
	p.core = prober.New(prober.Config{Hello: hello, Runtime: p, Cut: p.client, Logger: slog.New(slog.DiscardHandler)})
	p.scheduleEvent(time.Duration(c.random.Int64N(int64(timing.ProberTick))), func() {
		p.repeatEvent(timing.ProberTick, func() {
			p.followLeader()
			p.core.HandleTick(0)
		})
	})
	return p
}

func (p *proberProcess) ReadClock() time.Duration {
	now := p.network.GetTime()
	return p.clockOffset + now + time.Duration(float64(now)*p.clockDrift)
}

func (p *proberProcess) ReadWallOrigins() [2]time.Time {
	origin := p.network.GetWallTime().Add(p.cluster.WallClockOffset - p.ReadClock())
	return [2]time.Time{origin, origin}
}

func (p *proberProcess) SpoolObservation(observation *measurement.Observation) {
	p.spooled[observation.ID()] = observation
	p.scheduleEvent(0, func() { p.core.SubmitObservation(observation) })
}

func (p *proberProcess) RemoveObservation(id measurement.ObservationID) {
	observation := p.spooled[id]
	delete(p.spooled, id)
	if observation != nil && p.cluster.handleTask != nil {
		p.cluster.handleTask(observation.Sweep, timeline.NewTask(observation, p.network.GetWallTime()))
	}
}

func (p *proberProcess) DialPeer(entry gossip.DirectoryEntry, stream *prober.Stream) {
	if p.client != nil {
		p.client.DialPeer(entry, stream)
		return
	}
	c := &peerConnection{proberProcess: p, stream: stream, peerID: entry.ID, isDialing: true}
	if slices.Contains(p.cluster.blockedIDs, entry.ID) {
		entry.Address = ""
	}
	p.scheduleEvent(timing.DialTimeout, func() { c.finishDial(context.DeadlineExceeded) })
	p.traffic.passEvent(func() {
		c.connection = p.network.DialEntry(entry, virtual.Client{
			Name: p.core.Hello.Name, Region: p.region,
			HandleOpen:  func() { p.receiveEvent(func() { c.finishDial(nil) }) },
			HandleEcho:  func(messages []gossip.Message) { p.receiveEcho(stream, messages) },
			HandleClose: func(err error) { p.receiveEvent(func() { c.handleClose(err) }) },
		})
	})
}

// peerConnection implements protocol.Connection.
type peerConnection struct {
	*proberProcess
	stream     *prober.Stream
	connection *virtual.Connection
	peerID     string
	isDialing  bool
}

func (c *peerConnection) finishDial(err error) {
	if !c.isDialing {
		return
	}
	if c.isDialing = false; err != nil {
		_ = c.Close()
	}
	c.stream.HandleDial(c, err)
}

func (c *peerConnection) handleClose(err error) {
	if !errors.Is(err, virtual.ErrConnectionReset) {
		err = fmt.Errorf("%w: %w", protocol.ErrClosedByPeer, err)
	}
	c.finishDial(err)
	c.stream.HandleClose(err)
}

func (c *peerConnection) Send(request protocol.Request) error {
	if slices.Contains(c.cluster.blockedIDs, c.peerID) || c.resetsConnection != nil && c.resetsConnection(c.peerID, request) {
		c.scheduleEvent(0, func() { c.handleClose(virtual.ErrConnectionReset) })
		return c.Close()
	}
	for _, g := range [...]*gate{&c.traffic, &c.cluster.peerRequests} {
		if g.closeCount > 0 {
			delayed := protocol.Request{ID: request.ID, Messages: slices.Clone(request.Messages), Query: slices.Clone(request.Query)}
			g.passEvent(func() { _ = c.Send(delayed) })
			return nil
		}
	}
	if len(request.Messages) > 0 {
		c.connection.SendMessages(request.Messages)
	}
	id, p, stream := request.ID, c.proberProcess, c.stream
	c.connection.SendQuery(request.Query, func(held []bool) { p.receiveAnswer(stream, id, held) })
	return nil
}

// receiveAnswer and receiveEcho allocate nothing while the process is running.
func (p *proberProcess) receiveAnswer(stream *prober.Stream, requestID uint32, held []bool) {
	if p.canReceive() {
		stream.HandleAnswer(requestID, held, prober.Timestamp{At: p.ReadClock()})
		return
	}
	retained := slices.Clone(held)
	p.receiveEvent(func() { stream.HandleAnswer(requestID, retained, prober.Timestamp{At: p.ReadClock()}) })
}

func (p *proberProcess) receiveEcho(stream *prober.Stream, messages []gossip.Message) {
	if p.canReceive() {
		stream.HandleEcho(messages, prober.Timestamp{At: p.ReadClock()})
		return
	}
	p.receiveEvent(func() { stream.HandleEcho(messages, prober.Timestamp{At: p.ReadClock()}) })
}

// Close lets the backlog arrive, which is the worse case for the budget.
func (c *peerConnection) Close() error {
	c.traffic.passEvent(func() { c.connection.Close() })
	return nil
}
