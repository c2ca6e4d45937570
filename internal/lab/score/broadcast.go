package score

import (
	"fmt"

	"gossipmap/internal/lab/truth"
	"gossipmap/internal/serve/analysis"
	"gossipmap/snapshot"
)

const (
	broadcastSourceCount    = 64
	broadcastReachedPercent = 90
)

// BroadcastTime is the mean time in which a message reaches broadcastReachedPercent of
// the largest component: in the map, and in the whole true network at the instant.
type BroadcastTime struct {
	MappedMs float64 `json:"mapped_ms"`
	TrueMs   float64 `json:"true_ms"`
}

// String returns both times and their relative difference.
func (b BroadcastTime) String() string {
	if b.TrueMs == 0 {
		return "no link"
	}
	return fmt.Sprintf("%.1f ms, true %.1f ms (%+.1f%%)", b.MappedMs, b.TrueMs, 100*(b.MappedMs/b.TrueMs-1))
}

func (r *Report) compareBroadcastTimes(published *snapshot.Snapshot, peers []truth.Peer, alive []truth.Link) {
	var actual snapshot.Snapshot
	for _, peer := range peers {
		actual.Peers = append(actual.Peers, snapshot.Peer{ID: peer.ID})
	}
	for _, link := range alive {
		actual.Links = append(actual.Links, snapshot.Link{A: link.A, B: link.B, Delay: snapshot.Delay{Estimate: link.DelayMs}})
	}
	r.Broadcast = BroadcastTime{MappedMs: computeBroadcastTime(published), TrueMs: computeBroadcastTime(&actual)}
}

// computeBroadcastTime returns 0 for a graph with an invalid link, which is also a false link.
func computeBroadcastTime(graph *snapshot.Snapshot) float64 {
	times, _ := analysis.ComputeBroadcastTimes(graph, broadcastSourceCount)
	for _, entry := range times {
		if entry.ReachedPercent == broadcastReachedPercent {
			return entry.MeanMilliseconds
		}
	}
	return 0
}
