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
	return computeBroadcast(context.Background(), g, g.shufflePeers(0, 0), Options{SourceCount: sourceCount, WorkerCount: 1})
}
