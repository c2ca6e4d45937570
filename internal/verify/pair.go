package verify

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// The fill of a pair starts with a head of headLength sequences on the filled channel. It has controlLength on the control channel.
const (
	headLength    = 2
	controlLength = 2
)

// channelPair holds what the batches on both channels of a pair state.
type channelPair struct {
	// Pair holds the facts of the latest batch.
	measurement.Pair
	// layerCount is the number of blockers that precede the control message in the fill's body.
	layerCount     int
	hasFilledBatch bool
	// controlBatches holds those since the latest alarm.
	controlBatches []*batch
	// violation is the first rule that a batch on the pair has broken. Such a pair proves no link.
	violation error
}

// requiresPairs reports whether hidden relays need not expire channels, so that each link needs the probes of a channel pair.
func (v *Verifier) requiresPairs() bool {
	return v.rules.usesPairs && v.settings.ExclusiveChannels && (v.settings.ReusedChannels || v.channels.hasAlarm)
}

// getStatedPair returns nil unless record states that its channel is one of a pair.
func getStatedPair(record *measurement.Batch) *measurement.Pair {
	if record.Channel == nil {
		return nil
	}
	return record.Channel.Pair
}

func isOnFilledChannel(record *measurement.Batch) bool {
	stated := getStatedPair(record)
	return stated != nil && stated.FilledChannel == record.Channel.Slot.Channel
}

// recordPairUse checks record against the earlier batches on its pair, and returns that pair, or nil.
// It must precede deriveMembers, which marks the channel as used.
func (t *channelTable) recordPairUse(record *measurement.Batch) *channelPair {
	if record.Channel == nil {
		return nil
	}
	stated, pair := record.Channel.Pair, t.pairs[record.Channel.Slot.Channel]
	if stated != nil && (pair == nil || pair.FilledChannel != stated.FilledChannel || pair.ControlChannel != stated.ControlChannel) {
		pair.addViolation(record, errors.New("it states other channels for the pair"))
		pair = t.addPair(record)
	}
	if pair != nil {
		pair.addViolation(record, pair.applyBatch(record))
	}
	return pair
}

// addPair adds the pair that record states.
func (t *channelTable) addPair(record *measurement.Batch) *channelPair {
	pair := &channelPair{Pair: *record.Channel.Pair}
	var err error
	pair.layerCount, err = countFilledLayers(&pair.Pair)
	pair.addViolation(record, err)
	for _, channel := range []uint64{pair.ControlChannel, pair.FilledChannel} {
		if other := t.pairs[channel]; other != nil {
			err := fmt.Errorf("channel %d belongs to two pairs", channel)
			pair.addViolation(record, err)
			other.addViolation(record, err)
		}
		if _, isUsed := t.latest[channel]; isUsed {
			pair.addViolation(record, fmt.Errorf("channel %d has had a batch outside the pair", channel))
		}
		t.pairs[channel] = pair
	}
	return pair
}

// addViolation does nothing if p or err is nil.
func (p *channelPair) addViolation(record *measurement.Batch, err error) {
	if p != nil && err != nil && p.violation == nil {
		p.violation = fmt.Errorf("batch %d: %w", record.ID, err)
	}
}

// countFilledLayers requires the order of messages that docs/verification.md states.
func countFilledLayers(pair *measurement.Pair) (int, error) {
	filled := func(sequence int) measurement.Key {
		return measurement.Key{Channel: pair.FilledChannel, Sequence: uint32(sequence)}
	}
	control := func(sequence uint32) measurement.Key {
		return measurement.Key{Channel: pair.ControlChannel, Sequence: sequence}
	}
	selectOwnKeys := func(frame []measurement.Key) []measurement.Key {
		return slices.DeleteFunc(slices.Clone(frame), func(key measurement.Key) bool {
			return key.Channel != pair.FilledChannel && key.Channel != pair.ControlChannel
		})
	}
	first, second := pair.Frames[0], pair.Frames[1]
	head, body := selectOwnKeys(first), selectOwnKeys(second)
	layerCount := max(1, len(body)-2)
	var expectedBody []measurement.Key
	for layerIndex := range layerCount {
		expectedBody = append(expectedBody, filled(headLength+layerIndex))
	}
	expectedBody = append(expectedBody, control(1))
	if len(body) > len(expectedBody) { // the lowest budgets have room for only one blocker
		expectedBody = append(expectedBody, filled(headLength+layerCount))
	}
	switch {
	case !slices.Equal(head, []measurement.Key{filled(0), filled(1), control(0)}) || !slices.Equal(head, first[len(first)-len(head):]):
		return 0, errors.New("the first frame of the fill does not end with the pair's head")
	case !slices.Equal(body, expectedBody) || !slices.Equal(body, second[:len(body)]):
		return 0, errors.New("the second frame of the fill does not start with the pair's body")
	case len(first) < len(body):
		return 0, fmt.Errorf("the first frame of the fill has %d messages, but the body has %d", len(first), len(body))
	default:
		return layerCount, nil
	}
}

// applyBatch returns the rule that record breaks, or nil.
func (p *channelPair) applyBatch(record *measurement.Batch) error {
	stated, slot := record.Channel.Pair, record.Channel.Slot
	if stated == nil || slot.Channel != p.FilledChannel && slot.Channel != p.ControlChannel {
		return errors.New("its channel and its pair do not match")
	}
	earlier, isFilled, hadFilledBatch := p.Pair, slot.Channel == p.FilledChannel, p.hasFilledBatch
	p.Pair, p.hasFilledBatch = *stated, hadFilledBatch || isFilled
	switch {
	case !slices.Equal(stated.Frames[0], earlier.Frames[0]) || !slices.Equal(stated.Frames[1], earlier.Frames[1]):
		return errors.New("it states other frames than an earlier batch")
	case stated.FilledAt.After(earlier.FilledAt) || stated.SeededUntil.Before(earlier.SeededUntil) || stated.IgnoreDuration > earlier.IgnoreDuration:
		return errors.New("it states a later fill, an earlier seed or a longer ignore duration than an earlier batch")
	case stated.FilledAt.IsZero() || stated.IgnoreDuration < 0 || stated.GetLongestExpiry() <= 0:
		return errors.New("its seed does not follow its fill by more than the ignore duration")
	case record.ReleasedAt.Before(stated.SeededUntil):
		return errors.New("it was released before the seed had spread")
	case !isFilled && slot.ReleaseSequence < controlLength:
		return fmt.Errorf("its release repeats sequence %d of the control channel", slot.ReleaseSequence)
	case isFilled && hadFilledBatch:
		return errors.New("it is the second batch on the filled channel")
	case isFilled && (slot.ReleaseSequence != 1 || len(record.Layers) > p.layerCount):
		return fmt.Errorf("it has release sequence %d and %d layers, but the fill covers release sequence 1 and %d layers",
			slot.ReleaseSequence, len(record.Layers), p.layerCount)
	default:
		return nil
	}
}

// getPairExpiry is getExpiry under the rules of channel pairs. A hidden peer that has accepted
// the seed of a filled channel can have a longer expiry than the measured one.
func (v *Verifier) getPairExpiry(record *measurement.Batch) time.Duration {
	if v.channels.expiry == 0 || !isOnFilledChannel(record) {
		return v.channels.expiry
	}
	return max(v.channels.expiry, record.Channel.Pair.GetLongestExpiry())
}

// canRelayAsNonMember reports whether a non-expiring peer explains an echo of record by peer. It can hold any channel,
// but a filled one only if it lacked the fill. Its echoes make it a holder, which voids the proofs that it can have carried.
func (v *Verifier) canRelayAsNonMember(peer peerIndex, record *measurement.Batch) bool {
	state := &v.peers[peer]
	return v.requiresPairs() && (!isOnFilledChannel(record) || state.calibration.KeepsChannels || state.joinedAt.After(record.Channel.Pair.FilledAt))
}

// checkPairPasses requires that the last proof of link is on a filled channel, and that link has passed a
// probe on the control channel of the same pair. No single relay can carry both.
func (c *proofChecker) checkPairPasses(link claimedLink) error {
	last := c.findBatch(link.Evidence[len(link.Evidence)-1].BatchID)
	switch pair := last.filledPair; {
	case pair == nil:
		return errors.New("its last proof is not on the filled channel of a pair")
	case pair.violation != nil:
		return fmt.Errorf("the channel pair of its last proof is invalid: %w", pair.violation)
	case !slices.ContainsFunc(pair.controlBatches, func(b *batch) bool { return c.hasDirectPass(b, link.a, link.b) || c.hasDirectPass(b, link.b, link.a) }):
		return fmt.Errorf("it has passed no probe on control channel %d", pair.ControlChannel)
	default:
		return nil
	}
}

// hasDirectPass reports whether sink got the marker of source in b, and no listed peer can have carried it.
func (c *proofChecker) hasDirectPass(b *batch, source, sink peerIndex) bool {
	return b.isExclusive && slices.ContainsFunc(b.layers, func(l *layer) bool {
		holders := l.getHolders(source)
		hasMarker := containsPeer(holders, sink) || slices.Contains(l.stagedPasses, measurement.Probe{Source: source, Sink: sink})
		if !hasMarker || !l.sinks.Contains(sink) || slices.Contains(l.unaccounted, sink) {
			return false
		}
		otherHolders := slices.DeleteFunc(slices.Clone(holders), func(holder peerIndex) bool { return holder == sink })
		_, hasRelay := c.findPossibleRelay(&probe{batch: b, layer: l, source: source, sink: sink, otherHolders: otherHolders})
		return !hasRelay
	})
}
