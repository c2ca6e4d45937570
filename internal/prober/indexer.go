package prober

import (
	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

// indexVersions passes the versions of the prober's peers, and all markers, to a
// dialer that needs them. The list has duplicates.
func (p *Prober) indexVersions(batch *BatchRecorder) {
	indexer, ok := p.config.PeerDialer.(protocol.VersionIndexer)
	if !ok {
		return
	}
	var versions []gossip.Message
	for peer := range p.peers {
		versions = append(versions, batch.ListVersions(peer)...)
	}
	for layerIndex, roles := range batch.Layers {
		for source := range roles.Sources.EachSet() {
			versions = append(versions, batch.ListVersions(measurement.PeerIndex(source))[1+layerIndex])
		}
	}
	if err := indexer.IndexVersions(batch.Channel, versions); err != nil {
		p.config.Logger.Error("the peer protocol cannot represent the batch", "batch_id", batch.Batch, "error", err)
	}
}
