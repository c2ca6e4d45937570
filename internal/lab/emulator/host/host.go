package host

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"time"

	"gossipmap/gossip/wire"
	"gossipmap/internal/lab/emulator/control"
	"gossipmap/internal/lab/emulator/mesh"
	"gossipmap/internal/lab/eventqueue"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/peer"
	"gossipmap/internal/lab/scenario"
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

	peers          map[int32]*hostedPeer
	reachablePeers map[string]*hostedPeer
	deadEntries    map[string]network.Failure
	// aliasTargets is control.Assignment.AliasTargets.
	aliasTargets map[string]string
	// linkEnds is indexed by linkEndID. An end that is closed or on another host is nil.
	linkEnds         []*linkEnd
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

	events eventqueue.Queue[event]
	writes eventqueue.Queue[write]
}

func newHost(assignment *control.Assignment, clock *clock, reports chan<- *control.Report, logger *slog.Logger) *host {
	h := &host{
		index: assignment.Mesh.Index, hostCount: assignment.Mesh.Grid.HostCount,
		delayModel: assignment.Delay, logger: logger,
		clock: clock, startedAt: assignment.StartedAt, reports: reports,
		random:         rand.New(rand.NewPCG(assignment.Seed, uint64(assignment.Mesh.Index))),
		peers:          map[int32]*hostedPeer{},
		reachablePeers: map[string]*hostedPeer{},
		stalled:        map[string][]*proberConnection{},
		remoteHosts:    make([]remoteHost, assignment.Mesh.Grid.HostCount),
		meter:          peer.NewMeter(assignment.FloodLimit),
		deadEntries:    map[string]network.Failure{},
		aliasTargets:   map[string]string{},
	}
	maps.Copy(h.aliasTargets, assignment.AliasTargets)
	h.events.Prefetch = h.prefetchEvent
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

func (h *host) scheduleUpdate(update *control.Update) {
	maps.Copy(h.aliasTargets, update.AliasTargets)
	for _, churn := range update.Events {
		h.scheduleAction(churn.At, func(time.Duration) { h.applyChurn(churn) })
	}
	if update.Faults != nil {
		h.scheduleAction(h.getTime(), func(at time.Duration) { h.applyFaults(update.Faults, at) })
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
	if churn.Offline != nil {
		h.refuseProbers(churn.Offline, churn.At)
	}
	if churn.Online != nil {
		h.acceptProbers(churn.Online)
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

// newConnectionID counts down from the largest ID, because a link end uses its linkEndID.
func (h *host) newConnectionID() peer.ConnectionID {
	h.lastConnectionID--
	return h.lastConnectionID
}

// direction is one direction of a link or of a prober connection.
type direction struct {
	delay, lastArrival time.Duration
}

// drawArrival returns the arrival time of a frame. The times of one direction
// never decrease, which keeps it FIFO.
func (h *host) drawArrival(d *direction, sentAt time.Duration) time.Duration {
	d.lastArrival = max(sentAt+d.delay+network.DrawJitter(h.delayModel, h.random), d.lastArrival)
	return d.lastArrival
}
