package analysis

import (
	"context"
	"slices"

	"gossipmap/internal/serve/finding"
	"gossipmap/snapshot"
)

// The relative width of a source's interval varies little. So in a large graph only the first sources
// are searched at the delay bounds, and the others get their mean relative width.
const (
	// boundsWorkLimit bounds the product of those sources and links.
	boundsWorkLimit       = 2_000_000
	minBoundedSourceCount = 16
)

var reachedPercents = [...]int{50, 90, 99, 100}

// sourceTimes holds the times of one source's flood, by index in reachedPercents.
type sourceTimes [len(reachedPercents)][delayKindCount]float64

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
	boundedCount := len(sources)
	if options.SourceCount < len(g.peers) {
		boundedCount = min(boundedCount, max(minBoundedSourceCount, boundsWorkLimit/max(1, len(g.edges))))
	}
	times := make([]sourceTimes, len(sources))
	taskCount := min(len(sources), shardCount, 4*options.WorkerCount) // each task allocates the buffers once
	err := runTasks(ctx, options.WorkerCount, taskCount, func(task int) {
		search := newFloodSearch(g)
		for kind, count := range [...]int{delayEstimate: len(sources), delayLower: boundedCount, delayUpper: boundedCount} {
			for index := task; index < count && ctx.Err() == nil; index += taskCount {
				search.computeArrivals(sources[index], delayKind(kind))
				for row, percent := range reachedPercents {
					times[index][row][kind] = search.selectTime(percent)
				}
			}
		}
	})
	summary := make([]finding.Broadcast, len(reachedPercents))
	for row, percent := range reachedPercents {
		summary[row].ReachedPercent = percent
		for index := range boundedCount {
			addSource(&summary[row], times[index][row], float64(len(sources)))
		}
		lowerRatio := computeRatio(summary[row].MeanLowerMilliseconds, summary[row].MeanMilliseconds)
		upperRatio := computeRatio(summary[row].MeanUpperMilliseconds, summary[row].MeanMilliseconds)
		for index := boundedCount; index < len(sources); index++ {
			estimate := times[index][row][delayEstimate]
			addSource(&summary[row], [...]float64{estimate, lowerRatio * estimate, upperRatio * estimate}, float64(len(sources)))
		}
	}
	return summary, err
}

func addSource(b *finding.Broadcast, times [delayKindCount]float64, sourceCount float64) {
	b.MeanMilliseconds += times[delayEstimate] / sourceCount
	b.MeanLowerMilliseconds += times[delayLower] / sourceCount
	b.MeanUpperMilliseconds += times[delayUpper] / sourceCount
	b.MaxMilliseconds = max(b.MaxMilliseconds, times[delayEstimate])
	b.MaxLowerMilliseconds = max(b.MaxLowerMilliseconds, times[delayLower])
	b.MaxUpperMilliseconds = max(b.MaxUpperMilliseconds, times[delayUpper])
}
