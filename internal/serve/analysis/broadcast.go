package analysis

import (
	"context"
	"slices"

	"gossipmap/internal/serve/finding"
	"gossipmap/snapshot"
)

// ComputeBroadcastTimes returns Metrics.Broadcast alone, from sourceCount peers.
func ComputeBroadcastTimes(source *snapshot.Snapshot, sourceCount int) ([]finding.Broadcast, error) {
	g, err := buildGraph(source.Peers, source)
	if err != nil {
		return nil, err
	}
	return computeBroadcast(context.Background(), g, g.shufflePeers(0, 0), finding.Options{SourceCount: sourceCount, WorkerCount: 1})
}

// computeBroadcast computes flooding times from the first options.SourceCount peers of
// order that are in the largest component.
func computeBroadcast(ctx context.Context, g *graph, order []int32, options finding.Options) ([]finding.Broadcast, error) {
	_, inLargestComponent := findComponents(g)
	sources := slices.DeleteFunc(slices.Clone(order), func(peer int32) bool { return !inLargestComponent[peer] })
	sources = sources[:min(len(sources), options.SourceCount)]
	summary := [...]finding.Broadcast{{ReachedPercent: 50}, {ReachedPercent: 90}, {ReachedPercent: 99}, {ReachedPercent: 100}}
	times := make([][len(summary)][delayKindCount]float64, len(sources))
	taskCount := min(len(sources), shardCount, 4*options.WorkerCount) // each task allocates the buffers once
	err := runTasks(ctx, options.WorkerCount, taskCount, func(task int) {
		search, ranks := newFloodSearch(g), &percentileSelector{}
		for index := task; index < len(sources) && ctx.Err() == nil; index += taskCount {
			for kind := range delayKindCount {
				if kind == delayEstimate {
					search.computeArrivals(sources[index])
				} else {
					search.adjustArrivals(kind)
				}
				ranks.setValues(search.times)
				for row, entry := range summary {
					times[index][row][kind] = ranks.selectPercentile(entry.ReachedPercent)
				}
			}
		}
	})
	for _, sourceTimes := range times {
		for row := range summary {
			addSource(&summary[row], sourceTimes[row], float64(len(sources)))
		}
	}
	return summary[:], err
}

func addSource(b *finding.Broadcast, times [delayKindCount]float64, sourceCount float64) {
	b.MeanMilliseconds += times[delayEstimate] / sourceCount
	b.MeanLowerMilliseconds += times[delayLower] / sourceCount
	b.MeanUpperMilliseconds += times[delayUpper] / sourceCount
	b.MaxMilliseconds = max(b.MaxMilliseconds, times[delayEstimate])
	b.MaxLowerMilliseconds = max(b.MaxLowerMilliseconds, times[delayLower])
	b.MaxUpperMilliseconds = max(b.MaxUpperMilliseconds, times[delayUpper])
}
