package prober

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// standingState is the use of control.StandingGrant. Apart from grant and presencePeriod, it outlasts the sweep.
type standingState struct {
	// grant is nil unless the prober holds one.
	grant *standingGrant
	// openCount counts the frames that are neither answered nor lost. The others have arrived by settledAt, if at all.
	openCount             int
	lastSentAt, settledAt time.Duration
	renewedUntil          time.Duration
	presencePeriod        int64
}

type standingGrant struct {
	*control.StandingGrant
	// peers is parallel to Peers.
	peers []standingPeer
	// leaseEnd is 0 until half of the peers have answered.
	leaseEnd time.Duration
}

// standingPeer is the progress of a standing grant at one peer. It implements request.
type standingPeer struct {
	prober *Prober
	grant  *standingGrant
	slot   slotIndex
	// renewalCount renewals of the schedule are answered. presencePeriod is that of the latest presence message.
	renewalCount   int
	presencePeriod int64
	// unfencedAt is when the latest query that was answered without the fence was sent, or 0.
	unfencedAt time.Duration
	// The fields below describe the latest request.
	isPending                      bool
	sentAt                         time.Duration
	messageCount, sentRenewalCount int
}

func (p *Prober) applyStandingGrant(granted *control.StandingGrant) {
	p.standing.grant = &standingGrant{StandingGrant: granted, peers: make([]standingPeer, len(granted.Peers))}
	for index, peer := range granted.Peers {
		p.standing.grant.peers[index] = standingPeer{prober: p, grant: p.standing.grant, slot: p.getSlotIndex(peer)}
	}
}

func (p *Prober) describeStandingGrant() control.StandingStatus {
	s := &p.standing
	status := control.StandingStatus{
		NotBefore: p.shardConfirmedAt + timing.StandingDelay, SettledAt: s.settledAt, RenewedUntil: s.renewedUntil, PresencePeriod: s.presencePeriod,
	}
	if s.grant != nil {
		status.Grant = s.grant.ID
	}
	if s.openCount > 0 {
		status.SettledAt = max(s.settledAt, getLatestArrival(s.lastSentAt))
	}
	return status
}

// getLatestArrival bounds the arrival of a frame under a standing grant. A pause can delay it until the end of the lease.
func getLatestArrival(sentAt time.Duration) time.Duration {
	return sentAt + timing.StandingLease + timing.StalledWriteLifetime
}

// advanceStandingGrant ends the grant, or sends the requests that are due.
func (p *Prober) advanceStandingGrant(now time.Duration) {
	g := p.standing.grant
	if g == nil {
		return
	}
	if now > max(g.StartBy, g.leaseEnd) || now > g.IssuedAt+timing.StandingDuration {
		p.standing.grant = nil
		return
	}
	if len(g.peers) == 0 || now < p.shardConfirmedAt+timing.StandingDelay {
		return
	}
	times := make([]time.Duration, len(g.peers))
	for index := range g.peers {
		times[index] = g.peers[index].unfencedAt
	}
	slices.Sort(times)
	if median := times[len(times)/2]; median > 0 {
		g.leaseEnd = median + timing.StandingLease
	}
	p.standing.renewedUntil = now
	for index := range g.peers {
		progress := &g.peers[index]
		peer := p.slots[progress.slot].peer
		if peer == nil || !peer.isAssigned || !peer.isUsable() {
			continue
		}
		p.standing.renewedUntil = min(p.standing.renewedUntil, g.IssuedAt+g.Schedule.GetDelay(progress.renewalCount))
		if !progress.isPending && peer.stream.canQuery(now) {
			progress.sendDueRequest(peer)
		}
	}
}

// sendDueRequest sends the due messages for which the peer has credits, or only the query if none was sent for a flood window.
func (s *standingPeer) sendDueRequest(peer *peerConnection) {
	p, g, slot := s.prober, s.grant, &s.prober.slots[s.slot]
	now, freeCount, messages := p.Runtime.ReadClock(), 0, p.messageBuffer[:0]
	if now < min(g.leaseEnd, g.IssuedAt+timing.StandingDuration) {
		freeCount = min(g.FrameSize, g.Allowance-slot.countCreditsInUse(now))
	}
	if slot.hasOpenFrame() { // the leader reserves only one stalled frame
		freeCount = 0
	}
	period := measurement.GetPresencePeriod(p.scope.ClockOrigin.Add(now))
	if freeCount > 0 && s.presencePeriod != period && slices.Contains(g.PresencePeers, peer.index) {
		messages, s.presencePeriod, p.standing.presencePeriod = append(messages, measurement.NewPresenceMessage(period)), period, period
	}
	number := s.renewalCount
	for ; len(messages) < freeCount && g.IssuedAt+g.Schedule.GetDelay(number) <= now; number++ {
		if renewal := g.Schedule.GetRenewal(number); renewal.Index < measurement.MaxRenewalCount {
			messages = append(messages, renewal.NewMessage())
		}
	}
	if p.messageBuffer = messages; len(messages) == 0 && now-s.sentAt < gossip.FloodWindow {
		return
	}
	s.isPending, s.sentAt, s.messageCount, s.sentRenewalCount = true, now, len(messages), number
	if len(messages) > 0 {
		slot.frames = append(slot.frames, sentFrame{request: s, messageCount: len(messages), freeAt: getLatestArrival(now) + timing.CreditReturn, isStanding: true})
		p.Statistics.MessageCount += len(messages)
		p.standing.openCount, p.standing.lastSentAt = p.standing.openCount+1, now
	}
	p.queryBuffer = append(p.queryBuffer[:0], g.Fence)
	peer.stream.sendRequest(s, messages, p.queryBuffer)
}

func (s *standingPeer) handleAnswer(_ *Stream, held []bool, _ time.Duration, received Timestamp) {
	s.endRequest(received.At)
	s.renewalCount = s.sentRenewalCount
	if p := s.prober; !held[0] {
		s.unfencedAt = s.sentAt
	} else if p.standing.grant == s.grant {
		p.Logger.Warn("ending the standing grant: a leader has fenced it", "grant", s.grant.ID)
		p.standing.grant = nil
	}
}

func (s *standingPeer) handleLoss(isClosedByPeer bool) {
	if isClosedByPeer {
		s.endRequest(s.prober.Runtime.ReadClock())
	} else {
		s.endRequest(getLatestArrival(s.sentAt))
	}
}

// endRequest records that the latest request cannot arrive after settledAt.
func (s *standingPeer) endRequest(settledAt time.Duration) {
	if s.isPending = false; s.messageCount > 0 {
		state := &s.prober.standing
		state.openCount, state.settledAt = state.openCount-1, max(state.settledAt, settledAt)
		s.prober.slots[s.slot].returnCredits(s, settledAt+timing.CreditReturn)
	}
}
