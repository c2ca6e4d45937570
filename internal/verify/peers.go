package verify

import (
	"errors"
	"fmt"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

const (
	// unreachableTimeout is how long a listed peer must have shown nothing before open
	// batches need not account for it. It then counts as a hidden relay.
	unreachableTimeout = 60 * time.Second
	// A peer that answers within firstAnswerTimeout of its listing can have relayed for joinLag before it.
	firstAnswerTimeout = 10 * time.Second
	joinLag            = 7 * time.Second
)

type peerIndex = measurement.PeerIndex

type peerState struct {
	// leftAt is zero while the directory lists the peer.
	joinedAt, leftAt time.Time
	// missingSince is the release of the first of the consecutive batches in which the
	// peer showed nothing. It is zero if the peer responded to the latest batch.
	missingSince time.Time
	// hasAnswered is true once a calibration has named the peer, or it has responded to a batch.
	hasAnswered bool
	// lastAnswerAt is the release of the latest batch in which the peer showed anything, or firstAnswerAt.
	firstAnswerAt, lastAnswerAt time.Time
	calibration                 *measurement.PeerCalibration
	// passes holds the probes in which the peer or its partner was the only holder of the other's marker.
	passes []pass
}

type pass struct {
	partner     peerIndex
	batchNumber int32
}

func (p *peerState) isAlias() bool { return p.calibration != nil && p.calibration.AliasOf != nil }

// isPeer is false for a dead entry and for an alias.
func (p *peerState) isPeer() bool { return p.hasAnswered && !p.isAlias() }

func (p *peerState) getRules() measurement.PeerRules {
	if p.calibration == nil || p.isAlias() {
		return measurement.PeerRules{}
	}
	return p.calibration.Rules
}

func (v *Verifier) applyRosterChange(change *measurement.RosterChange) error {
	if count := len(v.peers) + len(change.Joined); count > maxPeerCount {
		return fmt.Errorf("the roster has %d peers, but the limit is %d", count, maxPeerCount)
	}
	for range change.Joined {
		v.peers = append(v.peers, peerState{joinedAt: change.At, hasAnswered: !v.settings.Calibrated})
	}
	if err := v.validatePeerIndexes(change.Left, change.Returned); err != nil {
		return err
	}
	v.roster.Apply(*change)
	for _, peer := range change.Left {
		v.peers[peer].leftAt = change.At
	}
	for _, peer := range change.Returned {
		if v.peers[peer].isPeer() {
			v.addUnseenPeer(peer, v.peers[peer].leftAt)
		}
		v.peers[peer].leftAt = time.Time{}
	}
	return nil
}

func (v *Verifier) applyCalibration(calibration *measurement.Calibration) error {
	if !v.settings.Calibrated {
		return errors.New("it is a calibration, but calibrated is false")
	}
	for _, tested := range calibration.Peers {
		named := []peerIndex{tested.Peer}
		if tested.AliasOf != nil {
			named = append(named, *tested.AliasOf)
		}
		if err := v.validatePeerIndexes(named); err != nil {
			return err
		}
		v.peers[tested.Peer].calibration = &tested
		v.recordAnswer(tested.Peer, calibration.At)
	}
	v.channels.expiry = calibration.LongestExpiry
	return nil
}

func (v *Verifier) recordAnswer(peer peerIndex, at time.Time) {
	state := &v.peers[peer]
	if !state.hasAnswered && !state.isAlias() && at.Sub(state.joinedAt) <= firstAnswerTimeout {
		v.addUnseenPeer(peer, state.joinedAt.Add(-joinLag))
	}
	if !state.hasAnswered {
		state.hasAnswered, state.firstAnswerAt, state.lastAnswerAt = true, at, at
	}
}

// addUnseenPeer makes the open batches that ended after since account for a peer that
// the directory did not list then.
func (v *Verifier) addUnseenPeer(peer peerIndex, since time.Time) {
	for _, b := range v.batches {
		if v.rules.accountsForUnlistedPeers && !b.isExclusive && !b.checkedAt.Before(since) {
			for _, l := range b.layers {
				l.unaccounted = append(l.unaccounted, peer)
			}
		}
	}
}

func (v *Verifier) recordResponses(record *measurement.Batch, responses []response) {
	for peer := range peerIndex(record.PeerCount) {
		if state := &v.peers[peer]; responses[peer].hasRelayed || responses[peer].held != 0 {
			state.missingSince = time.Time{}
			v.recordAnswer(peer, record.ReleasedAt)
			state.lastAnswerAt = record.ReleasedAt
		} else if state.missingSince.IsZero() && state.hasAnswered {
			state.missingSince = record.ReleasedAt
		}
	}
}

// selectRequiredPeers returns the peers for which a proof in record must account. members is nil
// for an open batch, which also accounts for some of the departed peers: see listCarriers.
func (v *Verifier) selectRequiredPeers(record *measurement.Batch, members pairs.Set) (required pairs.Set, departed []peerIndex) {
	required = pairs.NewSet(len(v.peers))
	for peer := range peerIndex(len(v.peers)) {
		state := &v.peers[peer]
		isListed := state.leftAt.IsZero() || state.leftAt.After(record.ReleasedAt)
		hasJoined := int(peer) < record.PeerCount || v.rules.accountsForUnlistedPeers && state.joinedAt.Sub(record.CheckedAt) <= joinLag
		switch {
		case !state.isPeer() || !hasJoined:
		case members != nil:
			if members.Contains(peer) && (isListed || v.settings.Calibrated) { // a member that has vanished may still relay
				required.Add(peer)
			}
		case !isListed:
			if v.rules.accountsForUnlistedPeers {
				departed = append(departed, peer)
			}
		case state.missingSince.IsZero() || record.ReleasedAt.Sub(state.missingSince) < unreachableTimeout:
			required.Add(peer)
		}
	}
	return required, departed
}
