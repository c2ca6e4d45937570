package prober

import (
	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// indexVersions passes the versions of the prober's peers, and all markers, to a
// dialer that needs them. The list has duplicates.
func (p *Prober) indexVersions(batch *batchRecorder) {
	if p.Indexer == nil {
		return
	}
	var versions []gossip.Message
	for _, peer := range p.peers {
		versions = append(versions, batch.listVersions(peer.index)...)
	}
	for layerIndex, roles := range batch.Layers {
		for source := range roles.Sources.EachSet() {
			versions = append(versions, batch.listVersions(measurement.PeerIndex(source))[1+layerIndex])
		}
	}
	if err := p.Indexer.IndexVersions(batch.Channel, versions); err != nil {
		p.Logger.Error("the peer protocol cannot represent the batch", "batch_id", batch.Batch, "error", err)
	}
}
