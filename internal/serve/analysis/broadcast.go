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

// delaySelection states whether broadcast times get the bounds that follow from those of the delays.
type delaySelection bool

const withDelayBounds, withoutDelayBounds delaySelection = true, false

// ComputeBroadcastTimes returns Metrics.Broadcast alone, from sourceCount peers.
func ComputeBroadcastTimes(source *snapshot.Snapshot, sourceCount int) ([]finding.Broadcast, error) {
	g, err := buildGraph(source.Peers, source)
	if err != nil {
		return nil, err
	}
	return computeBroadcast(context.Background(), g, g.shufflePeers(0, 0), finding.Options{SourceCount: sourceCount, WorkerCount: 1}, withDelayBounds)
}

// computeBroadcast computes flooding times from the first options.SourceCount peers of
// order that are in the largest component.
func computeBroadcast(ctx context.Context, g *graph, order []int32, options finding.Options, delays delaySelection) ([]finding.Broadcast, error) {
	components, inLargestComponent := findComponents(g)
	sources := slices.DeleteFunc(slices.Clone(order), func(peer int32) bool { return !inLargestComponent[peer] })
	sources = sources[:min(len(sources), options.SourceCount)]
	boundedCount := len(sources)
	if delays == withoutDelayBounds {
		boundedCount = 0
	} else if options.SourceCount < len(g.peers) {
		boundedCount = min(boundedCount, max(minBoundedSourceCount, boundsWorkLimit/max(1, len(g.edges))))
	}
	// times maps a number of reached peers to the times of each source.
	times := map[int][][delayKindCount]float64{}
	for _, percent := range reachedPercents {
		for _, peerCount := range [...]int{components.LargestSize, len(g.peers)} {
			if count := countPercent(peerCount, percent); 0 < count && count <= components.LargestSize {
				times[count] = make([][delayKindCount]float64, len(sources))
			}
		}
	}
	taskCount := min(len(sources), shardCount, 4*options.WorkerCount) // each task allocates the buffers once
	err := runTasks(ctx, options.WorkerCount, taskCount, func(task int) {
		search := newFloodSearch(g)
		for kind, count := range [...]int{delayEstimate: len(sources), delayLower: boundedCount, delayUpper: boundedCount} {
			for index := task; index < count && ctx.Err() == nil; index += taskCount {
				search.computeArrivals(sources[index], delayKind(kind))
				for reachedCount, sourceTimes := range times {
					sourceTimes[index][kind] = search.selectArrival(reachedCount)
				}
			}
		}
	})
	summary := make([]finding.Broadcast, len(reachedPercents))
	for row, percent := range reachedPercents {
		broadcast := summarizeTimes(times[countPercent(components.LargestSize, percent)], boundedCount)
		broadcast.ReachedPercent, broadcast.ComponentSize, broadcast.PeerCount = percent, components.LargestSize, len(g.peers)
		if sourceTimes, isReached := times[countPercent(len(g.peers), percent)]; isReached {
			all := summarizeTimes(sourceTimes, boundedCount)
			broadcast.AllPeers = &snapshot.Delay{Estimate: all.MeanMilliseconds, Lower: all.MeanLowerMilliseconds, Upper: all.MeanUpperMilliseconds}
		}
		summary[row] = broadcast
	}
	return summary, err
}

// summarizeTimes takes the times of each source. Only the first boundedCount have their bounds.
func summarizeTimes(times [][delayKindCount]float64, boundedCount int) (summary finding.Broadcast) {
	for _, source := range times[:boundedCount] {
		addSource(&summary, source, float64(len(times)))
	}
	lowerRatio := computeRatio(summary.MeanLowerMilliseconds, summary.MeanMilliseconds)
	upperRatio := computeRatio(summary.MeanUpperMilliseconds, summary.MeanMilliseconds)
	for _, source := range times[boundedCount:] {
		estimate := source[delayEstimate]
		addSource(&summary, [...]float64{estimate, lowerRatio * estimate, upperRatio * estimate}, float64(len(times)))
	}
	return summary
}

func addSource(b *finding.Broadcast, times [delayKindCount]float64, sourceCount float64) {
	b.MeanMilliseconds += times[delayEstimate] / sourceCount
	b.MeanLowerMilliseconds += times[delayLower] / sourceCount
	b.MeanUpperMilliseconds += times[delayUpper] / sourceCount
	b.MaxMilliseconds = max(b.MaxMilliseconds, times[delayEstimate])
	b.MaxLowerMilliseconds = max(b.MaxLowerMilliseconds, times[delayLower])
	b.MaxUpperMilliseconds = max(b.MaxUpperMilliseconds, times[delayUpper])
}
