package host

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"gossipmap/gossip/wire"
	"gossipmap/internal/lab/emulator/control"
	"gossipmap/internal/lab/emulator/mesh"
	"gossipmap/internal/lab/emulator/reactor"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/peer"
	"gossipmap/internal/lab/scenario"
)

const (
	// minPollTimeout batches events that are close together, at the cost of this much lag.
	minPollTimeout = 200 * time.Microsecond
	// maxPollTimeout bounds how far an idle host can backdate a prober's frame.
	maxPollTimeout = 10 * time.Millisecond
	// maxProcessingTime bounds the time between two polls of an overloaded host.
	maxProcessingTime = time.Millisecond
	// meshFlushInterval batches writes to other hosts. The wait is part of a
	// frame's link delay, not an addition to it.
	meshFlushInterval = 3 * time.Millisecond
)

// host is the state of the event loop. Times are offsets from the start of the
// network unless they are described as local.
type host struct {
	index, hostCount int
	delayModel       scenario.Delay
	random           *rand.Rand
	logger           *slog.Logger

	clock *clock
	// startedAt is the start of the network on the directory's clock.
	startedAt time.Duration
	// socketsEmptyAt is a local time before which no unread input arrived.
	socketsEmptyAt time.Duration
	queue          eventQueue

	peers            map[int32]*hostedPeer
	reachablePeers   map[string]*hostedPeer
	deadEntries      map[string]network.Failure
	linkEnds         map[linkEndID]*linkEnd
	lastConnectionID peer.ConnectionID
	// stalled has a key for each stalled prober, and lists its connections that have a backlog.
	stalled map[string][]*proberConnection

	mesh        *mesh.Mesh
	remoteHosts []remoteHost
	nextFlushAt time.Duration

	meter                           *peer.Meter
	report                          control.Report
	reports                         chan<- *control.Report
	nextReportAt, nextReportCheckAt time.Duration

	// decodedFrame and encodeBuffer are scratch space.
	decodedFrame wire.Frame
	encodeBuffer []byte
}

func newHost(assignment *control.Assignment, clock *clock, reports chan<- *control.Report, logger *slog.Logger) *host {
	h := &host{
		index: assignment.Mesh.Index, hostCount: assignment.Mesh.Grid.HostCount,
		delayModel: assignment.Delay, logger: logger,
		clock: clock, startedAt: assignment.StartedAt, reports: reports,
		random:         rand.New(rand.NewPCG(assignment.Seed, uint64(assignment.Mesh.Index))),
		peers:          map[int32]*hostedPeer{},
		reachablePeers: map[string]*hostedPeer{},
		linkEnds:       map[linkEndID]*linkEnd{},
		stalled:        map[string][]*proberConnection{},
		remoteHosts:    make([]remoteHost, assignment.Mesh.Grid.HostCount),
		meter:          peer.NewMeter(assignment.FloodLimit),
		deadEntries:    map[string]network.Failure{},
	}
	h.meter.MapperLimit = assignment.MapperFloodLimit
	for _, dead := range assignment.DeadEntries {
		h.deadEntries[dead.ID] = dead.Failure
	}
	for _, initial := range assignment.Peers {
		h.addPeer(initial)
	}
	for _, link := range assignment.Links {
		h.openLink(link)
	}
	return h
}

func (h *host) convertLocalTime(local time.Duration) time.Duration {
	return local + h.clock.getOffset() - h.startedAt
}

func (h *host) getTime() time.Duration { return h.convertLocalTime(h.clock.getLocalTime()) }

// runIteration reads all sockets, processes due events and writes to other hosts.
func (h *host) runIteration(loop *reactor.Loop) error {
	localStart := h.clock.getLocalTime()
	start := h.convertLocalTime(localStart)
	timeout := h.getPollTimeout(start)
	if err := loop.Poll(timeout); err != nil {
		return err
	}
	h.socketsEmptyAt = localStart
	// If the process was suspended, later events wait until the next poll has read their predecessors.
	now := h.processEvents(start + timeout + maxProcessingTime)
	if now >= h.nextFlushAt {
		h.nextFlushAt = now + meshFlushInterval
		h.mesh.Flush()
	}
	h.reportChanges(now)
	return nil
}

func (h *host) getPollTimeout(now time.Duration) time.Duration {
	deadline := min(h.queue.getNextTime(), now+maxPollTimeout)
	if h.mesh.HasOutput() {
		deadline = min(deadline, h.nextFlushAt)
	}
	if deadline <= now {
		return 0
	}
	return max(deadline-now, minPollTimeout)
}

// processEvents runs the due events up to the time limit, and returns the current time.
func (h *host) processEvents(limit time.Duration) time.Duration {
	now := h.getTime()
	for deadline := now + maxProcessingTime; now < deadline && h.queue.getNextTime() <= min(now, limit); now = h.getTime() {
		if due := h.queue.popEvent(); due.action != nil {
			due.action(due.at)
		} else if end := h.linkEnds[due.end]; end != nil {
			h.report.Lag.AddSample(now - due.at)
			h.receiveLinkFrame(end, due.at, due.messages)
		}
	}
	return now
}

func (h *host) scheduleUpdate(update *control.Update) {
	for _, churn := range update.Events {
		h.queue.pushAction(churn.At, func(time.Duration) { h.applyChurn(churn) })
	}
	if update.Faults != nil {
		h.queue.pushAction(h.getTime(), func(at time.Duration) { h.applyFaults(update.Faults, at) })
	}
}

func (h *host) applyChurn(churn network.Event) {
	for _, link := range churn.Closed {
		id := newLinkEndID(link.Index)
		h.removeLinkEnd(id)
		h.removeLinkEnd(id.getOpposite())
	}
	if churn.Left != nil {
		h.delistPeer(churn.Left, churn.At)
		delete(h.peers, churn.Left.Index)
	}
	if churn.Delisted != nil {
		h.delistPeer(churn.Delisted, churn.At)
	}
	if churn.Joined != nil && control.GetHostIndex(churn.Joined.Index, h.hostCount) == h.index {
		h.addPeer(*churn.Joined)
	}
	for _, link := range churn.Opened {
		h.openLink(link)
	}
}

func (h *host) applyFaults(faults *control.Faults, at time.Duration) {
	if faults.Revision < h.report.Revision {
		return // a clock correction reordered two revisions
	}
	for _, failed := range faults.FailedHosts {
		h.removeHost(failed)
	}
	h.meter.SweepNumber = faults.SweepNumber
	h.setStalledProbers(faults.StalledProbers, at)
	h.report.Revision, h.nextReportAt = faults.Revision, 0
}

func (h *host) newConnectionID() peer.ConnectionID {
	h.lastConnectionID++
	return h.lastConnectionID
}

// direction is one direction of a link or of a prober connection.
type direction struct {
	delay, lastArrival time.Duration
}

// drawArrival returns the arrival time of a frame. The times of one direction
// increase strictly, which keeps it FIFO in the event queue.
func (h *host) drawArrival(d *direction, sentAt time.Duration) time.Duration {
	d.lastArrival = max(sentAt+d.delay+network.DrawJitter(h.delayModel, h.random), d.lastArrival+1)
	return d.lastArrival
}
