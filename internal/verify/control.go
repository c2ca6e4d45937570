package verify

import (
	"cmp"
	"errors"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// controlBatch is what a result on a control channel shows. A keeper that has lost a fill, or has
// joined after it, lacks the first sequence of each channel that started earlier, and so relays no such batch.
type controlBatch struct {
	// startID is the batch that started the channel.
	id, startID measurement.BatchID
	// layers have only markers and holders.
	layers []*layer
}

// applyControlBatch takes a batch that starts or continues a control channel.
func (v *Verifier) applyControlBatch(result *measurement.Result) error {
	record := result.Batch
	if record.Channel == nil || !v.channels.hasAlarm || record.IsFill != (record.Channel.Slot.ReleaseSequence == 0) {
		return errors.New("it is a control batch, but no baseline precedes it, or it neither starts a channel with a fill nor continues one")
	}
	if record.IsFill {
		v.channels.controlStarts[record.Channel.Slot.Channel] = record.ID
		return nil
	}
	startID, isKnown := v.channels.controlStarts[record.Channel.Slot.Channel]
	if !isKnown {
		return nil
	}
	b := controlBatch{id: record.ID, startID: startID}
	reader := layerReader{Result: result, responses: indexResponses(result, len(v.peers)), replaceable: pairs.NewSet(len(v.peers)),
		required: pairs.NewSet(len(v.peers)), unconfirmed: pairs.NewSet(len(v.peers))}
	for index := range record.Layers {
		read := reader.readLayer(index)
		b.layers = append(b.layers, &layer{markers: read.markers, holders: read.holders})
	}
	v.controlBatches = append(v.controlBatches, b)
	return nil
}

// hasControlPass reports whether link has passed a probe after its last proof, on a channel that started before the fill of that proof.
func (c *proofChecker) hasControlPass(link claimedLink) bool {
	last := c.findBatch(link.Evidence[len(link.Evidence)-1].BatchID)
	return slices.ContainsFunc(c.controlBatches, func(b controlBatch) bool {
		return b.startID < last.fillID && last.id < b.id && c.hasPass(b.layers, link)
	})
}

// hasPass reports whether, in one of layers, an end of link held the marker of the other, and none of its published neighbors did.
func (c *proofChecker) hasPass(layers []*layer, link claimedLink) bool {
	hasReached := func(l *layer, source, sink peerIndex) bool {
		holders := l.getHolders(source)
		return containsPeer(holders, sink) && !slices.ContainsFunc(holders, func(holder peerIndex) bool { return containsPeer(c.linked[sink], holder) })
	}
	return slices.ContainsFunc(layers, func(l *layer) bool { return hasReached(l, link.a, link.b) || hasReached(l, link.b, link.a) })
}

// checkKeepers requires that no single keeper can have carried all probes of link, whose proofs are valid.
func (c *proofChecker) checkKeepers(link claimedLink) error {
	if c.rules.checkRelayPasses == nil || !c.channels.hasAlarm || !c.settings.ExclusiveChannels {
		return c.checkBaselines(link)
	}
	return cmp.Or(c.rules.checkRelayPasses(c, link), c.checkBaselines(link))
}

var errNoEarlierRound = errors.New("it has passed no probe on the reused channels of a baseline")

// checkAnyPass requires a pass on a control channel or in an earlier fill round, unless the grade admits false links.
func (c *proofChecker) checkAnyPass(link claimedLink) error {
	if c.hasControlPass(link) || c.countEarlierRounds(link) > 0 || slices.Contains(c.Quality.Weakens, snapshot.ResultLinks) {
		return nil
	}
	return errors.New("it has passed no probe on a control channel or on the reused channels of a baseline, and the grade does not state that")
}

// checkTwoPasses requires a pass in minFillRoundCount rounds, and one on a control channel or in a further round.
func (c *proofChecker) checkTwoPasses(link claimedLink) error {
	roundCount := 1 + c.countEarlierRounds(link)
	switch {
	case roundCount < minFillRoundCount:
		return errNoEarlierRound
	case roundCount == minFillRoundCount && !c.hasControlPass(link):
		return errors.New("it has passed no probe on a control channel or on the reused channels of a further baseline")
	default:
		return nil
	}
}

// checkRoundAndControlPass requires a pass in minFillRoundCount rounds, and one on a control channel.
func (c *proofChecker) checkRoundAndControlPass(link claimedLink) error {
	switch {
	case 1+c.countEarlierRounds(link) < minFillRoundCount:
		return errNoEarlierRound
	case !c.hasControlPass(link):
		return errors.New("it has passed no probe on a control channel")
	default:
		return nil
	}
}

// countEarlierRounds counts the baselines in which link has passed a probe on a reused channel.
func (c *proofChecker) countEarlierRounds(link claimedLink) (count int) {
	for _, earlier := range c.baselines {
		if slices.ContainsFunc(earlier.batches, func(b *batch) bool { return b.isExclusive && b.fillID != 0 && c.hasPass(b.layers, link) }) {
			count++
		}
	}
	return count
}
