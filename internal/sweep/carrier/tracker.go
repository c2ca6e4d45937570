package carrier

import (
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// JoinLag is how long a peer may have relayed before a roster change lists it: the
// directory's lag of 5 s and the interval between two readings.
const JoinLag = 7 * time.Second

const (
	// firstAnswerTimeout is the time after its listing within which a joiner answers a prober.
	// An entry that takes longer has been a hidden peer, and voids no proof of that period.
	firstAnswerTimeout = 10 * time.Second
	// A listed peer is unreachable once it has answered nothing for both
	// unreachableTimeout and unreachableBatchCount batches. The count keeps a pause
	// of the whole cluster from expiring the timeout.
	unreachableTimeout    = 60 * time.Second
	unreachableBatchCount = 10
	// Open proofs account for a departed peer while under 1/departedUndecidedInverse of its
	// pairs are undecided. Any other would void every proof, and counts as a hidden peer.
	departedUndecidedInverse = 8
)

// Tracker updates Peers from valid events.
type Tracker struct {
	Peers
	// UsesPairs is true if the sweep has channel pairs, and so expects non-expiring relays.
	UsesPairs bool
	unseen    []UnseenPeer
	// connectionCounts holds the peer records of each incarnation in the latest result.
	connectionCounts map[uint64]int
}

// UnseenPeer may have relayed from Since until the directory listed it.
type UnseenPeer struct {
	Peer  measurement.PeerIndex
	Since time.Time
}

// Response merges what all probers saw of one peer in one batch.
type Response struct {
	// Echoed and Held refer to the peer's own versions.
	Echoed, Held measurement.LayerMask
	// AnswerCount is the number of probers that recorded the whole batch and got an answer.
	AnswerCount uint8
	HasEchoed   bool
}

// TakeUnseenPeers returns the peers, new since the last call, for which earlier batches must account.
func (t *Tracker) TakeUnseenPeers() []UnseenPeer {
	unseen := t.unseen
	t.unseen = nil
	return unseen
}

// ApplyRosterChange adds a reading of the directory.
func (t *Tracker) ApplyRosterChange(change *measurement.RosterChange) {
	t.roster.Apply(*change)
	for range change.Joined {
		t.peers = append(t.peers, peerState{joinedAt: change.At})
	}
	for _, peer := range change.Left {
		t.peers[peer].leftAt = change.At
	}
	for _, peer := range change.Returned {
		if t.IsPeer(peer) {
			t.unseen = append(t.unseen, UnseenPeer{peer, t.peers[peer].leftAt})
		}
	}
}

// ApplyCalibration adds the results of tests.
func (t *Tracker) ApplyCalibration(calibration *measurement.Calibration) {
	for _, tested := range calibration.Peers {
		t.peers[tested.Peer].calibration, t.peers[tested.Peer].canShowAbsence = &tested, tested.GetUsableBump() > 0
		t.recordAnswer(tested.Peer, calibration.At)
	}
}

// ApplyResponses adds a batch. responses is indexed by peer.
func (t *Tracker) ApplyResponses(record *measurement.Batch, responses []Response) {
	if record.Members != nil {
		t.members = record.Members
	}
	for peer := range measurement.PeerIndex(record.PeerCount) {
		if responses[peer].HasEchoed || responses[peer].Held != 0 {
			t.recordAnswer(peer, record.ReleasedAt)
			t.peers[peer].lastAnswerAt = record.ReleasedAt
		}
		if t.IsPeer(peer) {
			t.peers[peer].addResponse(record, &responses[peer], t.roster.Listed[peer], record.Members.Contains(peer))
		}
	}
	for peer := range measurement.PeerIndex(record.PeerCount) {
		if t.isUnexpectedRelay(peer, record, responses) {
			for _, member := range t.listFormerIDs(peer, record) {
				t.peers[member].mayBeFormerID = true
			}
		}
	}
}

// FindRelayingNonMember returns a peer that relayed record although its channel should have
// expired there. It skips one that can be the new id of a member, for which the proofs account.
func (t *Tracker) FindRelayingNonMember(record *measurement.Batch, responses []Response) (measurement.PeerIndex, bool) {
	for peer := range measurement.PeerIndex(record.PeerCount) {
		if t.isUnexpectedRelay(peer, record, responses) && len(t.listFormerIDs(peer, record)) == 0 {
			return peer, true
		}
	}
	return 0, false
}

// isUnexpectedRelay is false for an entry without a calibration, which can be an alias of a member. With channel pairs, a
// non-expiring peer can hold any channel but a filled one, and that too if it lacked the fill. Its echoes make it a holder.
func (t *Tracker) isUnexpectedRelay(peer measurement.PeerIndex, record *measurement.Batch, responses []Response) bool {
	if !responses[peer].HasEchoed || t.peers[peer].calibration == nil || !t.IsPeer(peer) || record.Members.Contains(peer) {
		return false
	}
	use, isPaired := record.GetPairUse()
	return !t.UsesPairs || isPaired && !use.IsControl && !t.peers[peer].calibration.KeepsChannels && !t.peers[peer].joinedAt.After(record.Channel.Pair.FilledAt)
}

// listFormerIDs returns the members of record that have shown nothing in it, nor since the first answer of peer.
func (t *Tracker) listFormerIDs(peer measurement.PeerIndex, record *measurement.Batch) (members []measurement.PeerIndex) {
	for member := range measurement.PeerIndex(record.PeerCount) {
		lastAnswerAt := t.peers[member].lastAnswerAt
		if t.IsPeer(member) && lastAnswerAt.Before(record.ReleasedAt) && lastAnswerAt.Before(t.peers[peer].firstAnswerAt) && record.Members.Contains(member) {
			members = append(members, member)
		}
	}
	return members
}

// recordAnswer makes proofs account for an entry from its first answer, and for a joiner
// also during the time that it may have relayed before that.
func (t *Tracker) recordAnswer(peer measurement.PeerIndex, at time.Time) {
	state := &t.peers[peer]
	if !state.hasAnswered && !state.isAlias() && at.Sub(state.joinedAt) <= firstAnswerTimeout {
		t.unseen = append(t.unseen, UnseenPeer{peer, state.joinedAt.Add(-JoinLag)})
	}
	if !state.hasAnswered {
		state.hasAnswered, state.firstAnswerAt, state.lastAnswerAt = true, at, at
	}
}

func (p *peerState) addResponse(record *measurement.Batch, response *Response, isListed, isMember bool) {
	// A healthy peer ignores an exclusive batch if the channel has expired there, and only stages it if it has a gap.
	hasIgnored := record.Members != nil && response.AnswerCount > 0 && (response.Held == 0 || !isMember)
	switch {
	case response.HasEchoed:
		p.hasEchoed, p.echolessCount = true, 0
	case response.AnswerCount >= 2 && !hasIgnored:
		p.echolessCount++
	}
	if response.HasEchoed || response.Held != 0 || hasIgnored || !isListed {
		p.missedCount, p.unreachable = 0, false
		return
	}
	if p.missedCount == 0 {
		p.missingSince = record.ReleasedAt
	}
	p.missedCount++
	p.unreachable = p.missedCount >= unreachableBatchCount && record.ReleasedAt.Sub(p.missingSince) >= unreachableTimeout
	p.wasExempt = p.wasExempt || p.unreachable
}

// SelectPresentPeers returns the peers for which the proofs of record must account.
func (t *Tracker) SelectPresentPeers(record *measurement.Batch, table *pairs.Table) pairs.Set {
	latestJoin, peers := record.CheckedAt.Add(JoinLag), t.SelectPeers(t.IsPeer)
	maxUndecidedCount := peers.Count() / departedUndecidedInverse
	return t.SelectPeers(func(peer measurement.PeerIndex) bool {
		switch state := &t.peers[peer]; {
		case !peers.Contains(peer):
			return false
		case record.Members != nil: // a member that has vanished may still relay
			return record.Members.Contains(peer)
		case !t.roster.Listed[peer] && !state.leftAt.After(record.ReleasedAt):
			return table.CountUndecidedAmong(peer, peers) < maxUndecidedCount
		default:
			return !state.unreachable && (int(peer) < record.PeerCount || !state.joinedAt.After(latestJoin))
		}
	})
}
