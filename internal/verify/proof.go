package verify

import (
	"errors"
	"fmt"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// echo is a hit that causally precedes the check, as an evidence entry describes it.
type echo struct {
	observation  *measurement.Observation
	layerIndex   int
	source, sink measurement.PeerIndex
	observedAt   snapshot.Time
}

// conditionalProof is a star, or a proof in a layer with unaccounted peers.
type conditionalProof struct {
	citation
	layer *layer
}

// batchEvidence is what the citations of one batch are compared with.
type batchEvidence struct {
	releasedAt, checkedAt snapshot.Time
	observations          map[measurement.ObservationID]*measurement.Observation
	echoes                map[echo]bool
}

func newBatchEvidence(result *measurement.Result) *batchEvidence {
	b := &batchEvidence{
		releasedAt: snapshot.NewTime(result.Batch.ReleasedAt), checkedAt: snapshot.NewTime(result.Batch.CheckedAt),
		observations: map[measurement.ObservationID]*measurement.Observation{},
		echoes:       make(map[echo]bool, result.Batch.PeerCount),
	}
	for _, observation := range result.Observations {
		b.observations[observation.ID()] = observation
		epoch := b.releasedAt + snapshot.Time(observation.EpochTime.Sub(result.Batch.ReleasedAt).Microseconds())
		for _, hit := range observation.Hits {
			if hit.BeforeCheck {
				observedAt := min(max(epoch+snapshot.Time(hit.At), b.releasedAt), b.checkedAt)
				b.echoes[echo{observation, int(hit.Layer), hit.Source, hit.Peer, observedAt}] = true
			}
		}
	}
	return b
}

// checkCitations checks the evidence entries that cite result, except for the
// absences on which they rely, which later batches may show.
func (c *checker) checkCitations(result *measurement.Result, layers []*layer) error {
	batch := newBatchEvidence(result)
	for _, cited := range c.citations[result.Batch.ID] {
		if err := c.checkEcho(cited, batch); err != nil {
			return cited.annotateError(err)
		}
		isLast := cited.Evidence == &cited.link.Evidence[len(cited.link.Evidence)-1]
		hasRelays := c.published.Settings.Calibrated && c.published.Coverage.EstimatedHiddenRelays > 0 // earlier releases cited any first proof
		if (isLast || hasRelays) && c.published.Settings.ExclusiveChannels && result.Batch.Members == nil {
			return cited.annotateError(errors.New("the batch is not exclusive, but exclusive_channels is true"))
		}
		if err := c.checkHolders(cited, layers[cited.Layer]); err != nil {
			return cited.annotateError(err)
		}
		if cited.Kind == snapshot.ProofRecheckedStar {
			c.addRecheck(cited, result.Batch.CheckedAt, layers[cited.Layer].holders[cited.source])
		}
	}
	delete(c.citations, result.Batch.ID)
	return nil
}

func (c *checker) checkEcho(cited citation, batch *batchEvidence) error {
	observation, instant := batch.observations[cited.ObservationID], c.published.Window.Instant
	switch {
	case cited.Source != c.getPeerID(cited.source):
		return fmt.Errorf("source %q is not an end of the link", cited.Source)
	case cited.ReleasedAt != batch.releasedAt:
		return fmt.Errorf("released_at is %s, but the batch was released at %s", cited.ReleasedAt, batch.releasedAt)
	case batch.releasedAt < instant && instant < batch.checkedAt:
		return fmt.Errorf("the batch spans the instant %s", instant)
	case observation == nil || observation.Prober != cited.Prober:
		return fmt.Errorf("the batch has no observation %q by prober %q", cited.ObservationID, cited.Prober)
	case !batch.echoes[echo{observation, cited.Layer, cited.source, cited.sink, cited.ObservedAt}]:
		return fmt.Errorf("observation %q has no echo of the marker by the sink at %s, before the check", cited.ObservationID, cited.ObservedAt)
	default:
		return nil
	}
}

func (c *checker) checkHolders(cited citation, l *layer) error {
	holders := l.holders[cited.source]
	switch {
	case cited.Kind != snapshot.ProofStrict && cited.Kind != snapshot.ProofStar && cited.Kind != snapshot.ProofRecheckedStar:
		return fmt.Errorf("kind %q is not strict, star or rechecked-star", cited.Kind)
	case l.unaccounted.Contains(cited.source) || l.unaccounted.Contains(cited.sink):
		return errors.New("the source or the sink is unaccounted for")
	case slices.ContainsFunc(holders, func(holder measurement.PeerIndex) bool { return !l.sinks.Contains(holder) }):
		return errors.New("a holder of the marker is not a sink")
	case cited.Kind == snapshot.ProofStrict && len(holders) > 1:
		return fmt.Errorf("it is not strict: %d sinks held the marker", len(holders))
	case len(holders) > 1 || l.unaccounted.Count() > 0:
		c.conditionalProofs = append(c.conditionalProofs, conditionalProof{cited, l})
	}
	return nil
}

// checkConditionalProofs checks that the marker of each had no other path to its sink.
func (c *checker) checkConditionalProofs() error {
	for _, proof := range c.conditionalProofs {
		if relay, exists := c.findPossibleRelay(proof); exists {
			return proof.annotateError(fmt.Errorf("no absence rules out a path through peer %q", c.getPeerID(relay)))
		}
	}
	return nil
}

func (c *checker) checkReceipts() error {
	if !c.published.Settings.Receipts {
		return nil
	}
	for peer := range measurement.PeerIndex(len(c.links)) {
		for _, link := range c.links[peer] {
			if err := c.receipts.checkLink(peer, link.partner); err != nil {
				return fmt.Errorf("link %q-%q: %w", c.getPeerID(peer), c.getPeerID(link.partner), err)
			}
		}
	}
	return nil
}

// findPossibleRelay searches from the sink, through unaccounted peers and over pairs
// that were never shown absent, for the source or another holder. It returns a peer
// on such a path.
func (c *checker) findPossibleRelay(proof conditionalProof) (relay measurement.PeerIndex, exists bool) {
	unvisited := slices.Clone(proof.layer.unaccounted)
	for queue := []measurement.PeerIndex{proof.sink}; len(queue) > 0; queue = queue[1:] {
		possibleNeighbors := c.possibleNeighbors[queue[0]]
		if queue[0] != proof.sink && possibleNeighbors.Contains(proof.source) {
			return queue[0], true
		}
		for _, holder := range proof.layer.holders[proof.source] {
			if holder != proof.sink && possibleNeighbors.Contains(holder) {
				return holder, true
			}
		}
		queue = slices.AppendSeq(queue, unvisited.Common(possibleNeighbors))
		unvisited.Subtract(possibleNeighbors)
	}
	return 0, false
}

func (c *checker) getPeerID(peer measurement.PeerIndex) string { return c.published.Peers[peer].ID }
