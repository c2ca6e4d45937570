package verify

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// A link of a sweep with Settings.Receipts needs mutual receipt in minReceiptCount batches, and no
// missing receipt. Each end must have led minLeadCount of them by minReceiptLead. Without
// rules.needsReceiptLeads it must have been the pair's only origin in one.
const minReceiptCount, minLeadCount = 10, 2

// receiptChecker collects the receipts of a sweep. The zero value is ready for use.
type receiptChecker struct {
	// tallies is keyed by the owner of a version and the peer that was asked about it.
	tallies map[measurement.Probe]receiptTally
}

type receiptTally struct {
	receiptCount, leadCount int
	wasOnlyOrigin           bool
	// latestBatch is the latest batch with an answer, and missingBatch the latest without a receipt.
	latestBatch, missingBatch *measurement.Batch
	// firstLead and lastLead are nil while leadCount is 0.
	firstLead, lastLead *measurement.Batch
}

func (c *receiptChecker) addResult(result *measurement.Result) {
	batch, plan := result.Batch, result.Batch.Receipts
	if plan == nil || plan.Layer < 0 || plan.Layer >= len(batch.Layers) {
		return
	}
	if roles := batch.Layers[plan.Layer]; len(roles.Sources)+len(roles.Sinks) > 0 {
		return // a hidden relay could have held two versions in turn
	}
	if c.tallies == nil {
		c.tallies = map[measurement.Probe]receiptTally{}
	}
	records := map[measurement.PeerIndex][]measurement.ReceiptRecord{}
	for _, observation := range result.Observations {
		for _, record := range observation.Receipts {
			records[record.Peer] = append(records[record.Peer], record)
		}
	}
	for _, peer := range batch.Unconfirmed {
		delete(records, peer)
	}
	echoTimes := result.CollectEchoTimes()
	for receiver, owners := range plan.GroupPartners() {
		for _, owner := range owners {
			if len(records[receiver]) == 1 && len(records[owner]) == 1 {
				c.addAnswer(batch, echoTimes, measurement.Probe{Source: owner, Sink: receiver}, slices.Contains(records[receiver][0].Received, owner))
			}
		}
	}
}

func (c *receiptChecker) addAnswer(batch *measurement.Batch, echoTimes measurement.EchoTimes, direction measurement.Probe, isReceived bool) {
	tally, origins := c.tallies[direction], batch.Receipts.Origins
	if tally.latestBatch == batch {
		return
	}
	if tally.latestBatch = batch; isReceived {
		tally.receiptCount++
		sourceEchoAt, hasSourceEcho := echoTimes[direction.Source]
		sinkEchoAt, hasSinkEcho := echoTimes[direction.Sink]
		if hasSourceEcho && hasSinkEcho && sinkEchoAt.Sub(sourceEchoAt) >= minReceiptLead {
			tally.leadCount++
			tally.firstLead, tally.lastLead = cmp.Or(tally.firstLead, batch), batch
		}
		tally.wasOnlyOrigin = tally.wasOnlyOrigin || slices.Contains(origins, direction.Source) && !slices.Contains(origins, direction.Sink)
	} else {
		tally.missingBatch = batch
	}
	c.tallies[direction] = tally
}

// checkLink returns an error unless the receipts confirm the link between a and b.
func (c *receiptChecker) checkLink(a, b peerIndex, selected rules) error {
	for _, direction := range []measurement.Probe{{Source: a, Sink: b}, {Source: b, Sink: a}} {
		switch tally := c.tallies[direction]; {
		case tally.missingBatch != nil:
			return fmt.Errorf("peer %d has no receipt of peer %d in batch %d", direction.Sink, direction.Source, tally.missingBatch.ID)
		case tally.receiptCount < minReceiptCount:
			return fmt.Errorf("peer %d has %d receipts of peer %d, expected at least %d", direction.Sink, tally.receiptCount, direction.Source, minReceiptCount)
		case selected.needsReceiptLeads && tally.leadCount < minLeadCount:
			return fmt.Errorf("peer %d has led peer %d in %d batches, expected at least %d", direction.Source, direction.Sink, tally.leadCount, minLeadCount)
		case !selected.needsReceiptLeads && !tally.wasOnlyOrigin:
			return fmt.Errorf("peer %d has no receipt from a batch with peer %d as the only origin of the two", direction.Sink, direction.Source)
		}
	}
	return nil
}

// checkLinkAt is checkLink for a link at instant. A hidden relay can carry either proof, so each end must have led
// a layer that was checked before instant, and one that was released after it.
func (c *receiptChecker) checkLinkAt(a, b peerIndex, selected rules, instant time.Time) error {
	err := c.checkLink(a, b, selected)
	if err != nil || !selected.needsTwoSidedLeads {
		return err
	}
	for _, direction := range []measurement.Probe{{Source: a, Sink: b}, {Source: b, Sink: a}} {
		if tally := c.tallies[direction]; !tally.firstLead.CheckedAt.Before(instant) || tally.lastLead.ReleasedAt.Before(instant) {
			return fmt.Errorf("peer %d has led peer %d only in batches %d to %d, expected one on each side of the instant",
				direction.Source, direction.Sink, tally.firstLead.ID, tally.lastLead.ID)
		}
	}
	return nil
}
