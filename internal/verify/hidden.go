package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// The rules for hidden peers show that each cited marker has crossed only unmapped peers. They cannot show that those are one peer.
// These values are part of the released rules.
const (
	minHiddenLinkCount = 3
	minHiddenPrecision = 0.99
)

// applyHiddenBatch takes a result that maps hidden peers. It proves no link and shows no absence, but can carry horizons.
// The rules read none of its peer records.
func (v *Verifier) applyHiddenBatch(result *measurement.Result) error {
	record := result.Batch
	reader := layerReader{Result: result, responses: make([]response, len(v.peers))}
	if record.Members != nil || v.findMembers(record, reader.responses) != nil || record.Channel != nil && record.Channel.Pair != nil {
		return fmt.Errorf("batch %d maps hidden peers, but is not open", record.ID)
	}
	if count := len(v.hiddenBatches); count > 0 && record.ID <= v.hiddenBatches[count-1].id {
		return fmt.Errorf("batch %d follows batch %d", record.ID, v.hiddenBatches[count-1].id)
	}
	v.applyHorizons(result)
	b := newBatch(result)
	parallel.ProcessIndexes(len(b.layers), func(index int) { b.layers[index] = reader.readHiddenLayer(index) })
	v.hiddenBatches = append(v.hiddenBatches, b)
	return nil
}

// readHiddenLayer sets layer.roles to the planned roles, except for unconfirmed sinks.
func (r *layerReader) readHiddenLayer(index int) *layer {
	planned, peerCount := &r.Batch.Layers[index], len(r.responses)
	l, levels := &layer{roles: make([]role, peerCount)}, planned.GetLevels(peerCount)
	for _, sink := range planned.Sinks {
		l.roles[sink] = -role(levels[sink]) - 1
	}
	for _, peer := range r.Batch.Unconfirmed {
		l.roles[peer] = 0
	}
	for _, source := range planned.Sources {
		l.roles[source] = role(levels[source]) + 1
	}
	markers := r.readHits(l, index, pairs.NewSet(peerCount, planned.Sources...))
	for peer, marker := range markers {
		if marker == severalMarkers {
			l.unaccounted = append(l.unaccounted, peerIndex(peer))
		} else if marker != noMarker {
			l.holders = append(l.holders, peerIndex(peer))
		}
	}
	l.sortHolders(markers)
	return l
}

// checkHiddenPeers requires that the hidden peers agree with their summary, and that each of their links has evidence.
func (v *Verifier) checkHiddenPeers(c *claims) error {
	stated := cmp.Or(c.Coverage.HiddenPeerInference, &snapshot.Inference{})
	switch linkCount := snapshot.CountHiddenLinks(c.HiddenPeers); {
	case stated.PeerCount != len(c.HiddenPeers) || stated.LinkCount != linkCount:
		return fmt.Errorf("coverage counts %d hidden peers with %d links, but the map has %d with %d", stated.PeerCount, stated.LinkCount, len(c.HiddenPeers), linkCount)
	case linkCount > 0 && (stated.Status != snapshot.InferenceDone || !(stated.EstimatedPrecision >= minHiddenPrecision)):
		return fmt.Errorf("the map has hidden peers with status %q and estimated_precision %g, expected %q and at least %g",
			stated.Status, stated.EstimatedPrecision, snapshot.InferenceDone, minHiddenPrecision)
	}
	for _, hidden := range c.HiddenPeers {
		if len(hidden.Links) < minHiddenLinkCount {
			return fmt.Errorf("hidden peer %q has %d links, expected at least %d", hidden.ID, len(hidden.Links), minHiddenLinkCount)
		}
	}
	_, firstRejection := v.selectHiddenPeers(c)
	return firstRejection
}

// selectHiddenPeers returns the hidden peers of c without the links that lack evidence, and without the peers that then have too few.
func (v *Verifier) selectHiddenPeers(c *claims) (accepted []snapshot.HiddenPeer, firstRejection error) {
	accepted, rejections := slices.Clone(c.HiddenPeers), make([]error, len(c.HiddenPeers))
	parallel.ProcessIndexes(len(accepted), func(index int) {
		hidden := &accepted[index]
		hidden.Links = slices.DeleteFunc(slices.Clone(hidden.Links), func(link snapshot.HiddenLink) bool {
			err := v.checkHiddenLink(c, &link)
			if err != nil && rejections[index] == nil {
				rejections[index] = fmt.Errorf("inferred link %q-%q: %w", hidden.ID, link.Peer, err)
			}
			return err != nil
		})
	})
	return slices.DeleteFunc(accepted, func(hidden snapshot.HiddenPeer) bool { return len(hidden.Links) < minHiddenLinkCount }), cmp.Or(rejections...)
}

// checkHiddenLink requires two independent passes around the instant, each with the link's peer as the sink.
func (v *Verifier) checkHiddenLink(c *claims, link *snapshot.HiddenLink) error {
	if len(link.Evidence) != 2 {
		return fmt.Errorf("it has %d evidence entries, expected 2", len(link.Evidence))
	}
	switch first, second := &link.Evidence[0], &link.Evidence[1]; {
	case first.Source == second.Source || first.Prober == second.Prober:
		return errors.New("its passes have the same source or the same prober")
	case first.ReleasedAt >= c.Window.Instant || second.ReleasedAt < c.Window.Instant:
		return fmt.Errorf("its passes are not on both sides of the instant %s", c.Window.Instant)
	}
	for index := range link.Evidence {
		cited := &link.Evidence[index]
		err := v.checkHiddenPass(c, link.Peer, cited)
		if err != nil {
			return fmt.Errorf("pass in layer %d of batch %d: %w", cited.Layer, cited.BatchID, err)
		}
	}
	return nil
}

// checkHiddenPass requires that the cited echo exists, and that no link of the map can have carried its marker to the sink.
func (v *Verifier) checkHiddenPass(c *claims, sinkID string, cited *snapshot.Evidence) error {
	source, hasSource := c.indexes[cited.Source]
	sink, hasSink := c.indexes[sinkID]
	p := probe{batch: searchBatches(v.hiddenBatches, cited.BatchID), source: source, sink: sink}
	switch {
	case cited.Kind != snapshot.ProofInferred:
		return fmt.Errorf("kind is %q, expected %q", cited.Kind, snapshot.ProofInferred)
	case !hasSource || !hasSink:
		return errors.New("its source or its sink is not in peers")
	case p.batch == nil || cited.Layer < 0 || cited.Layer >= len(p.layers):
		return errors.New("the events do not contain the layer in a batch that maps hidden peers")
	}
	p.layer = p.layers[cited.Layer]
	holders := p.getHolders(source)
	if p.getRole(source) <= 0 || !p.getRole(source).isAbsentWith(p.getRole(sink)) || !containsPeer(holders, sink) {
		return errors.New("the link's peer is no confirmed sink whose decoy the source's marker has replaced")
	}
	for _, neighbor := range c.linked[sink] {
		if neighbor == source || containsPeer(holders, neighbor) || containsPeer(p.unaccounted, neighbor) {
			return fmt.Errorf("the sink's neighbor %q can have sent the marker", c.Peers[neighbor].ID)
		}
	}
	return p.checkEcho(cited, c.Window.Instant)
}

// withholdHiddenLinks removes from draft the inferred links that lack evidence, which degrades the map.
func (v *Verifier) withholdHiddenLinks(draft *claims) {
	accepted, firstRejection := v.selectHiddenPeers(draft)
	if firstRejection == nil || draft.Coverage.HiddenPeerInference == nil {
		return
	}
	count := snapshot.CountHiddenLinks(draft.HiddenPeers) - snapshot.CountHiddenLinks(accepted)
	draft.SetHiddenPeers(accepted)
	draft.Coverage.HiddenPeerInference.WithheldLinkCount += count
	draft.Quality.AddReason([]snapshot.ResultKind{snapshot.ResultConnectivity}, "verification withheld %d inferred links; first %v", count, firstRejection)
}
