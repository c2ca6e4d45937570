package prober

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// session is the state of the connection to the current leader.
type session struct {
	// sender is nil while there is no leader.
	sender                           control.Sender
	hasScope                         bool
	commandSentAt, commandReceivedAt time.Duration
	heartbeatAt                      time.Duration
	reportedUsable                   *bitset.BitSet
	reportedSlowPeers                map[measurement.PeerIndex]uint8
	reportedDialErrors               map[string]int
}

// HandleCommand applies a command that arrived on the connection of sender. After an
// error, the caller closes that connection.
func (p *Prober) HandleCommand(sender control.Sender, command *control.Command, receivedAt time.Duration) error {
	wasOpen := p.session.sender == sender
	p.applyLeaderTimeout(receivedAt)
	switch {
	case wasOpen && p.session.sender == nil:
		return fmt.Errorf("the session had no command for over %s", timing.LeaderTimeout)
	case command.Rejection != "":
		return errors.New("rejected: " + command.Rejection)
	case command.Term < p.term && receivedAt-p.termSeenAt < timing.LeaderTimeout:
		return fmt.Errorf("command has term %d, but term %d has started", command.Term, p.term)
	}
	p.term, p.termSeenAt = command.Term, receivedAt
	if p.session.sender != sender {
		p.openSession(sender)
	}
	p.session.commandSentAt, p.session.commandReceivedAt = command.SentAt, receivedAt
	if p.session.hasScope = p.session.hasScope || command.Scope != nil; p.session.hasScope {
		p.shardConfirmedAt = receivedAt
	}
	p.applyCommand(command)
	return nil
}

// applyLeaderTimeout ends a silent session, and frees the peers' connection slots for other
// probers unless a standing grant needs them. The credits in use and the batches remain, because the sweep can continue.
func (p *Prober) applyLeaderTimeout(now time.Duration) {
	if sender := p.session.sender; sender != nil && now-p.session.commandReceivedAt > timing.LeaderTimeout {
		sender.Close()
		p.CloseSession(sender)
	}
	if len(p.peersByIndex) > 0 && p.standing.grant == nil && now-p.shardConfirmedAt > timing.LeaderTimeout {
		p.Logger.Warn("closing all peer connections: no leader has confirmed the shard", "timeout", timing.LeaderTimeout)
		p.removeAllPeers()
	}
}

// CloseSession reports that the connection of sender has ended.
func (p *Prober) CloseSession(sender control.Sender) {
	if p.session.sender == sender {
		p.session = session{}
	}
}

// IsReady reports whether a leader has sent a command recently.
func (p *Prober) IsReady() bool {
	return p.session.sender != nil && p.Runtime.ReadClock()-p.session.commandReceivedAt < timing.ReadinessTimeout
}

// SubmitObservation sends a spooled observation to each leader until one acknowledges it.
func (p *Prober) SubmitObservation(observation *measurement.Observation) {
	p.unacknowledged = append(p.unacknowledged, observation)
	if p.session.sender != nil {
		p.session.sender.Send(&control.Report{Observation: observation})
	}
}

func (p *Prober) applyAcknowledgement(id measurement.ObservationID) {
	index := slices.IndexFunc(p.unacknowledged, func(o *measurement.Observation) bool { return o.ID() == id })
	if index < 0 {
		return
	}
	p.Logger.Info("observation acknowledged", "observation_id", id, "epoch_ns", int64(p.unacknowledged[index].Epoch))
	p.unacknowledged = slices.Delete(p.unacknowledged, index, index+1)
	p.Statistics.AcknowledgedCount++
	p.Runtime.RemoveObservation(id)
}

func (p *Prober) openSession(sender control.Sender) {
	if p.session.sender != nil {
		p.session.sender.Close()
	}
	p.Logger.Info("session opened", "term", p.term)
	p.session = session{sender: sender}
	p.updates.requeueHistory()
	for _, observation := range p.unacknowledged {
		sender.Send(&control.Report{Observation: observation})
	}
}

func (p *Prober) sendHeartbeat(now time.Duration) {
	s := &p.session
	isAwaited := len(p.writes) == 0 && p.updates.hasUnsent() // the leader waits for the last write of a grant
	if age := now - s.heartbeatAt; s.sender == nil || age < timing.UpdateInterval || age < timing.HeartbeatInterval-timing.ProberTick/2 && !isAwaited {
		return
	}
	heartbeat := &control.Heartbeat{
		Time: now, CommandSentAt: s.commandSentAt, CommandReceivedAt: s.commandReceivedAt,
		ClockOrigin: p.scope.ClockOrigin, WallOrigins: p.Runtime.ReadWallOrigins(),
		Sweep: p.scope.Sweep, SweepStartedAt: p.scope.SweepStartedAt, SweepJoinedAt: p.sweepJoinedAt,
		Lag: p.Statistics.Lag, MaxLeg: p.maxLeg, Updates: p.updates.takeUnsent(), IsDialing: p.dials.hasFirstDials(),
		Standing: p.describeStandingGrant(),
	}
	if !p.usable.Equal(s.reportedUsable) || !maps.Equal(p.slowPeers, s.reportedSlowPeers) {
		s.reportedSlowPeers = maps.Clone(p.slowPeers)
		heartbeat.SlowPeers, heartbeat.AddressIndexes = s.reportedSlowPeers, p.listAddressIndexes()
		heartbeat.Usable, s.reportedUsable = p.usable, p.usable
	}
	if !maps.Equal(p.dials.errorCounts, s.reportedDialErrors) {
		s.reportedDialErrors = maps.Clone(p.dials.errorCounts)
		heartbeat.DialErrors = new(s.reportedDialErrors)
	}
	if p.anomalies != (control.Anomalies{}) {
		heartbeat.Anomalies, p.anomalies = new(p.anomalies), control.Anomalies{}
	}
	heartbeat.FailedDials, p.dials.unreportedFailures = p.dials.unreportedFailures, nil
	s.heartbeatAt = now
	s.sender.Send(&control.Report{Heartbeat: heartbeat})
}
