package sweeptest

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
	"gossipmap/snapshot"
)

const (
	batchPeriod  = 1500 * time.Millisecond
	checkDelay   = 4 * time.Second
	directoryLag = 5 * time.Second
	// renewalAge is the time from the one renewal of a channel to its exclusive batch.
	renewalAge = 6 * time.Second
	// runTimeout is the virtual time after which a sweep counts as endless.
	runTimeout = time.Hour
	// controlPeer is no member of the first exclusive batch.
	controlPeer measurement.PeerIndex = 0
)

// NewRecord returns the record of a sweep with the default settings.
func NewRecord() measurement.Sweep {
	return measurement.Sweep{
		ID:        1,
		StartedAt: time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC),
		Settings: measurement.Settings{
			MaxLinkDelay: 3 * time.Second, MaxFalseLinks: 0.05, ExclusiveChannels: true, Calibrated: true, AbsenceHorizon: 10 * time.Second,
		},
	}
}

// Run is one sweep of a Network in virtual time.
type Run struct {
	// Events holds the applied events, and Progress the engine's report after each period.
	Events   []measurement.Event
	Progress []measurement.Progress
	// Elapsed is the virtual time since the start of the sweep.
	Elapsed time.Duration
	// PairWait is the time from the first exclusive channel until the channel pairs are ready.
	PairWait time.Duration

	network *Network
	record  measurement.Sweep
	engine  *sweep.Supervisor
	random  *rand.Rand
	roster  measurement.Roster
	// positions maps a roster index to a position in Network.Peers.
	positions     []int
	inFlight      []*measurement.Result
	lastBatch     measurement.BatchID
	hasRunControl bool
	// untested holds the roster entries that no calibration has named.
	untested []measurement.PeerIndex
	// horizons holds the answers that the sinks of released batches will give at the horizon.
	horizons    []horizonAnswer
	canaryRoles *measurement.CanaryRoles
	// pairs holds the channel pairs whose filled channel has had no batch, and pairCount counts all so far.
	pairs     []measurement.PairStatus
	pairCount uint64
}

// NewRun prepares a sweep of network. previous may be nil.
func NewRun(network *Network, record measurement.Sweep, previous *snapshot.Snapshot, seed uint64) (*Run, error) {
	engine, err := sweep.NewSupervisor(record, previous, seed)
	return &Run{network: network, record: record, engine: engine, random: rand.New(rand.NewPCG(seed, 2))}, err
}

// FinishSweep runs the sweep to its end and returns its snapshot or its refusal.
func (r *Run) FinishSweep() (*snapshot.Snapshot, error) {
	if !r.AdvanceUntil(runTimeout) {
		return nil, fmt.Errorf("the sweep did not end within %s of virtual time", runTimeout)
	}
	return r.engine.BuildSnapshot(r.getTime())
}

// ReplaceEngine imitates a leader change: the batches in flight are lost, and a new
// engine replays the events.
func (r *Run) ReplaceEngine() error {
	engine, err := sweep.NewSupervisor(r.record, nil, r.random.Uint64())
	if err != nil {
		return err
	}
	for _, event := range r.Events {
		engine.Apply(event)
	}
	r.engine, r.inFlight, r.canaryRoles = engine, nil, nil
	return nil
}

// AdvanceUntil runs the sweep up to the given elapsed time, and reports whether it ended.
func (r *Run) AdvanceUntil(elapsed time.Duration) bool {
	for ; r.Elapsed < elapsed; r.Elapsed += batchPeriod {
		r.readDirectory()
		r.calibratePeers()
		for len(r.inFlight) > 0 && r.inFlight[0].Batch.CheckedAt.Before(r.getTime()) {
			r.applyEvent(measurement.Event{Result: r.inFlight[0]})
			r.inFlight = r.inFlight[1:]
		}
		r.runCanaries()
		ready := r.engine.GetReady()
		r.Progress = append(r.Progress, ready.Progress)
		switch ready.Stage {
		case measurement.StagePublish:
			return true
		case measurement.StageInstant:
			r.applyEvent(measurement.Event{Instant: new(r.engine.ChooseInstant(r.getTime()))})
		default:
			r.startBatch(ready.Channels)
		}
	}
	return false
}

// ListEvents yields events as a stored log does.
func ListEvents(events []measurement.Event) iter.Seq2[measurement.Event, error] {
	return func(yield func(measurement.Event, error) bool) {
		slices.Values(events)(func(event measurement.Event) bool { return yield(event, nil) })
	}
}

func (r *Run) getTime() time.Time { return r.record.StartedAt.Add(r.Elapsed) }

func (r *Run) applyEvent(event measurement.Event) {
	r.Events = append(r.Events, event)
	r.engine.Apply(event)
}

func (r *Run) readDirectory() {
	var directory gossip.Directory
	for position, peer := range r.network.Peers {
		if crawledAt := max(0, r.Elapsed-directoryLag); !peer.Hidden && !peer.Offline.contains(crawledAt) && !peer.Delisted.contains(crawledAt) {
			directory.Peers = append(directory.Peers, gossip.DirectoryEntry{ID: strconv.Itoa(position), Region: peer.Region, Attributes: peer.Attributes})
		}
	}
	change := r.roster.Compare(directory, r.getTime())
	if change.IsEmpty() {
		return
	}
	r.roster.Apply(change)
	for _, joined := range change.Joined {
		position, _ := strconv.Atoi(joined.ID) // formatted above
		r.untested = append(r.untested, measurement.PeerIndex(len(r.positions)))
		r.positions = append(r.positions, position)
	}
	r.applyEvent(measurement.Event{Roster: &change})
}

func (r *Run) calibratePeers() {
	calibration := &measurement.Calibration{At: r.getTime(), LongestExpiry: gossip.ChannelExpiry - 1}
	r.untested = slices.DeleteFunc(r.untested, func(peer measurement.PeerIndex) bool {
		isAvailable := !r.network.Peers[r.positions[peer]].isUnavailable(r.Elapsed)
		if isAvailable {
			calibration.Peers = append(calibration.Peers, measurement.PeerCalibration{Peer: peer, Rules: measurement.PeerRules{FloodLimit: 10, ReplaceBumpPercent: 10}})
		}
		return isAvailable
	})
	if len(calibration.Peers) > 0 {
		r.applyEvent(measurement.Event{Calibration: calibration})
	}
}

// listUnavailable returns the peers that no prober could reach at one of the elapsed times.
func (r *Run) listUnavailable(times ...time.Duration) []measurement.PeerIndex {
	var unavailable []measurement.PeerIndex
	for index, position := range r.positions {
		if slices.ContainsFunc(times, r.network.Peers[position].isUnavailable) {
			unavailable = append(unavailable, measurement.PeerIndex(index))
		}
	}
	return unavailable
}

func (r *Run) startBatch(demand measurement.ChannelDemand) {
	r.lastBatch++
	batch := &measurement.Batch{
		ID: r.lastBatch, Sweep: r.record.ID, PeerCount: len(r.positions), Unconfirmed: r.listUnavailable(r.Elapsed),
		ReleasedAt: r.getTime(), CheckedAt: r.getTime().Add(checkDelay),
	}
	use := r.choosePair(demand)
	if openedAt := r.Elapsed - gossip.ChannelExpiry; openedAt >= 0 && (demand.PrefersExclusive || use != nil) {
		batch.Members = &measurement.Membership{PeerCount: batch.PeerCount, Excluded: r.listUnavailable(openedAt, r.Elapsed-renewalAge)}
		batch.Unconfirmed = r.listUnavailable(openedAt, r.Elapsed-renewalAge, r.Elapsed)
		if !r.hasRunControl && use == nil && !slices.Contains(batch.Unconfirmed, controlPeer) {
			batch.Members.Excluded, batch.Unconfirmed = slices.Insert(batch.Members.Excluded, 0, controlPeer), slices.Insert(batch.Unconfirmed, 0, controlPeer)
		}
		renewedAt := r.getTime().Add(-renewalAge)
		batch.Channel = &measurement.ChannelHistory{
			Slot: measurement.Slot{Channel: uint64(batch.ID), ReleaseSequence: 1}, RelayedUntil: r.getTime().Add(-gossip.ChannelExpiry),
			Renewals: []measurement.Renewal{{StartedAt: renewedAt, EndedAt: renewedAt, Peers: *batch.Members}},
		}
		if use != nil {
			r.assignPair(batch, *use)
		}
	}
	var isUseful bool
	batch.Plan, isUseful = r.engine.PlanBatch(measurement.Constraints{
		Batch: batch.ID, Shape: measurement.Shape{LayerCount: layerCount, SinkRoleLimit: 1}, IsExclusive: batch.Members != nil, Unavailable: batch.Unconfirmed,
		ExclusiveIn: max(0, gossip.ChannelExpiry-r.Elapsed), PairUse: use, Supply: r.describeSupply(),
	})
	if isUseful {
		r.hasRunControl = r.hasRunControl || !batch.Members.Contains(controlPeer)
		r.recordPairUse(use)
		r.inFlight = append(r.inFlight, r.executeBatch(batch))
	}
}
