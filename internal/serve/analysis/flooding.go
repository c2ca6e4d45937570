package analysis

import (
	"context"

	"gossipmap/snapshot"
)

// ComputeBroadcastTimes returns Metrics.Broadcast alone, from sourceCount peers.
func ComputeBroadcastTimes(source *snapshot.Snapshot, sourceCount int) ([]Broadcast, error) {
	g, err := buildGraph(source)
	if err != nil {
		return nil, err
	}
	_, inLargestComponent := findComponents(g)
	job := newBroadcastJob(g, g.shufflePeers(0, 0), inLargestComponent, sourceCount)
	for shard := range shardCount {
		job.runShard(context.Background(), shard)
	}
	return job.buildSummary(), nil
}
