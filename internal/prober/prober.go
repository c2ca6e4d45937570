// Package prober is the core of a prober: it keeps connections to a shard of peers, sends
// the messages that the leader grants, records echoes and submits observations.
//
// The core performs no I/O and is not safe for concurrent use. Package daemon drives it
// with sockets, and the simulator in virtual time. A time.Duration that names a moment is
// a reading of Runtime.ReadClock.
package prober

import (
	"log/slog"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

const (
	// maxLagSample keeps a single pause from dominating the smoothed lag.
	maxLagSample = 200 * time.Millisecond
	lagSmoothing = 16
	// maxMaintenanceInterval replaces timing.MaintenanceInterval while no connection opens, closes or recovers.
	maxMaintenanceInterval = 5 * timing.MaintenanceInterval
)

// Runtime provides the clock and performs the I/O. No method blocks or calls the core.
type Runtime interface {
	// ReadClock returns the time on the prober's monotonic clock.
	ReadClock() time.Duration
	// ReadWallOrigins returns control.Heartbeat.WallOrigins.
	ReadWallOrigins() [2]time.Time
	// DialPeer starts a connection, whose events the runtime passes to stream.
	DialPeer(entry gossip.DirectoryEntry, stream *Stream)
	// SpoolObservation starts to store observation. The runtime then passes it to SubmitObservation.
	SpoolObservation(observation *measurement.Observation)
	// RemoveObservation starts to delete a spooled observation.
	RemoveObservation(id measurement.ObservationID)
}

// Config holds the parameters of a core.
type Config struct {
	Hello   control.Hello
	Runtime Runtime
	// Indexer, Configurer and Cut are nil unless the peer protocol needs them.
	Configurer protocol.SweepConfigurer
	Indexer    protocol.VersionIndexer
	Cut        CutRuntime
	Logger     *slog.Logger
}

// Statistics are the values behind a prober's metrics.
type Statistics struct {
	ConnectionCount, MessageCount, AcknowledgedCount int
	// Lag is the smoothed scheduling delay of the process.
	Lag time.Duration
}

// Prober is the state of one prober process.
type Prober struct {
	Config
	Statistics Statistics

	session session
	// term is the highest leader term seen, at termSeenAt.
	term       uint64
	termSeenAt time.Duration
	scope      control.Scope
	// sweepJoinedAt is control.Heartbeat.SweepJoinedAt.
	sweepJoinedAt time.Duration
	// shardConfirmedAt is the time of the latest command of a session that has had a Scope.
	shardConfirmedAt time.Duration
	// peers holds the live values of peersByIndex in a deterministic order.
	peers        []*peerConnection
	peersByIndex map[measurement.PeerIndex]*peerConnection
	// usable holds the peers that were usable at the last maintenance. It is immutable.
	usable                    *bitset.BitSet
	slowPeers                 map[measurement.PeerIndex]uint8
	maxLeg, nextMaintenanceAt time.Duration
	// unmaintainedTime is the time since maintainPeers, without that for which this process was paused.
	unmaintainedTime     time.Duration
	hasConnectionChanged bool
	// streamCount numbers the connections of this incarnation.
	streamCount uint32
	batches     []*batchRecorder
	updates     updateLog
	// round is nil until the sweep has a round of cut layers.
	round *cutRound
	// writes wait for their time or their credits. usedGrants holds the deadline of each grant.
	writes     []*write
	usedGrants map[grantKey]time.Duration
	standing   standingState
	// checks have not been submitted.
	checks []*runningCheck
	// tickQuota is the number of paced requests that may still start in this tick.
	tickQuota   int
	slots       []peerSlot
	slotIndexes map[measurement.PeerIndex]slotIndex
	dials       dialScheduler
	anomalies   control.Anomalies
	// nextIndexAt is when the Indexer gets scope.StagedVersions again.
	nextIndexAt time.Duration
	// These buffers are reused for each request.
	messageBuffer, queryBuffer []gossip.Message
	unacknowledged             []*measurement.Observation
}

// New returns a prober without a session.
func New(config Config) *Prober {
	config.Hello.NeedsAllRanks = config.Indexer != nil
	return &Prober{
		Config: config, peersByIndex: map[measurement.PeerIndex]*peerConnection{}, slowPeers: map[measurement.PeerIndex]uint8{},
		usedGrants: map[grantKey]time.Duration{}, slotIndexes: map[measurement.PeerIndex]slotIndex{}, dials: newDialScheduler(),
		tickQuota: minTickQuota,
	}
}

// HandleTick must be called every timing.ProberTick. lag is the lateness of the call.
func (p *Prober) HandleTick(lag time.Duration) {
	p.Statistics.Lag += (min(lag, maxLagSample) - p.Statistics.Lag) / lagSmoothing
	now := p.Runtime.ReadClock()
	p.applyLeaderTimeout(now)
	if now >= p.nextMaintenanceAt {
		p.nextMaintenanceAt, p.unmaintainedTime = now+timing.MaintenanceInterval, p.unmaintainedTime+timing.MaintenanceInterval
		if p.hasConnectionChanged || p.unmaintainedTime >= maxMaintenanceInterval {
			p.maintainPeers(now)
		}
		p.advanceStandingGrant(now)
	}
	p.refillQuota()
	p.advanceWrites(now)
	p.advanceChecks(now)
	if p.round != nil {
		p.round.advance(now)
	}
	if now-p.shardConfirmedAt < timing.Lease { // otherwise the sweep may have ended, and a peer may have opted out
		p.dials.startDials(now)
	}
	p.sendHeartbeat(now)
}

// Stop closes all peer connections.
func (p *Prober) Stop() { p.applyScope(control.Scope{}) }
