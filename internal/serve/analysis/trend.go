package analysis

import (
	"context"
	"runtime"
	"slices"

	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
)

// maxConcurrentSnapshots bounds the memory for the documents of a trend.
const maxConcurrentSnapshots = 8

// ComputeTrend calls load for each of references, which must be in chronological order. It
// processes up to maxConcurrentSnapshots concurrently.
func ComputeTrend[Reference any](
	ctx context.Context, references []Reference, load func(context.Context, Reference) (*query.Index, error), options finding.Options,
) (*finding.Trend, error) {
	options, err := applyDefaults(options)
	if err != nil {
		return nil, err
	}
	slots := make(chan struct{}, min(options.WorkerCount, maxConcurrentSnapshots))
	if options.WorkerCount < runtime.GOMAXPROCS(0) { // otherwise surplus tasks fill the cores that wait for an earlier snapshot
		options.WorkerCount /= cap(slots)
	}
	analyze := func(reference Reference) (analyzedSnapshot, error) {
		slots <- struct{}{}
		defer func() { <-slots }()
		index, err := load(ctx, reference)
		if err != nil {
			return analyzedSnapshot{}, err
		}
		point, err := computeTrendPoint(ctx, index, options)
		return analyzedSnapshot{index, point}, err
	}
	trend := &finding.Trend{SourceCount: options.SourceCount, Points: []finding.TrendPoint{}, Withdrawn: []finding.WithdrawnSnapshot{}}
	churn := &churnTracker{steps: []finding.TrendStep{}, lifetimes: []finding.LifetimeRow{}}
	for analyzed, err := range parallel.Map(slices.Values(references), analyze) {
		if err != nil {
			return nil, err
		}
		if point := analyzed.point; point.Withdrawal.Reason != "" {
			trend.Withdrawn = append(trend.Withdrawn, finding.WithdrawnSnapshot{Snapshot: point.Snapshot, Withdrawal: point.Withdrawal})
			continue
		}
		trend.Points = append(trend.Points, analyzed.point)
		if err := churn.addSnapshot(analyzed.index); err != nil {
			return nil, err
		}
	}
	churn.fillTrend(trend)
	return trend, nil
}

type analyzedSnapshot struct {
	index *query.Index
	point finding.TrendPoint
}

func computeTrendPoint(ctx context.Context, index *query.Index, options finding.Options) (finding.TrendPoint, error) {
	g, err := buildGraph(index.Peers, index.Snapshot)
	if err != nil {
		return finding.TrendPoint{}, err
	}
	metrics, err := computeMetrics(ctx, g, options)
	sources := selectBetweennessSources(g, options)
	metrics.Betweenness.Mean = computeMeanBetweenness(g, sources[:min(len(sources), max(hopSourceCount, options.SourceCount))])
	return finding.TrendPoint{Basis: newBasis(index, g), Metrics: metrics.ListScalars(), Broadcast: metrics.Broadcast}, err
}
