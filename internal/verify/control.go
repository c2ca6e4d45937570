package verify

import (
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
	reader := layerReader{Result: result, responses: mergeResponses(result, len(v.peers)), replaceable: pairs.NewSet(len(v.peers)),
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
	if c.version < controlRulesVersion || !c.channels.hasAlarm || !c.settings.ExclusiveChannels {
		return c.checkBaselines(link)
	}
	roundCount, hasControlPass := 1+c.countEarlierRounds(link), c.hasControlPass(link)
	switch {
	case c.version < fillRoundRulesVersion:
		if !hasControlPass && roundCount == 1 && !slices.Contains(c.Quality.Weakens, snapshot.ResultLinks) {
			return errors.New("it has passed no probe on a control channel or on the reused channels of a baseline, and the grade does not state that")
		}
	case roundCount < measurement.MinFillRoundCount:
		return errors.New("it has passed no probe on the reused channels of a baseline")
	case c.version >= mandatoryControlRulesVersion && !hasControlPass:
		return errors.New("it has passed no probe on a control channel")
	case roundCount == measurement.MinFillRoundCount && !hasControlPass:
		return errors.New("it has passed no probe on a control channel or on the reused channels of a further baseline")
	}
	return c.checkBaselines(link)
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
