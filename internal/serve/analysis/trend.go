package analysis

import (
	"cmp"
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
		return analyzeSnapshot(ctx, index, options)
	}
	trend := &finding.Trend{SourceCount: options.SourceCount, Points: []finding.TrendPoint{}, Withdrawn: []finding.WithdrawnSnapshot{}}
	churn := &churnTracker{steps: []finding.TrendStep{}, lifetimes: []finding.LifetimeRow{}}
	var shapes []graphShape
	for analyzed, err := range parallel.Map(slices.Values(references), analyze) {
		if err != nil {
			return nil, err
		}
		if point := analyzed.point; point.Withdrawal.Reason != "" {
			trend.Withdrawn = append(trend.Withdrawn, finding.WithdrawnSnapshot{Snapshot: point.Snapshot, Withdrawal: point.Withdrawal})
			continue
		}
		trend.Points, shapes = append(trend.Points, analyzed.point), append(shapes, analyzed.shape)
		if err := churn.addSnapshot(analyzed.index); err != nil {
			return nil, err
		}
	}
	churn.fillTrend(trend, shapes)
	return trend, nil
}

type analyzedSnapshot struct {
	index *query.Index
	point finding.TrendPoint
	shape graphShape
}

// graphShape holds the properties of a graph on which the intervals of its links' lifetimes depend.
type graphShape struct {
	// linkProbability is the probability of a link between peers that are as close as linked ones are:
	// the transitivity, which grows with hubs and regional links, or at least the density.
	linkProbability float64
	// meanEndDegree is the mean degree of a link's end, and at least 1.
	meanEndDegree float64
}

func measureShape(g *graph, transitivity float64) graphShape {
	squaredDegreeSum := 0
	for _, degree := range listDegrees(g) {
		squaredDegreeSum += degree * degree
	}
	return graphShape{
		linkProbability: max(transitivity, computeRatio(len(g.neighbors), len(g.peers)*(len(g.peers)-1))),
		meanEndDegree:   max(1, computeRatio(squaredDegreeSum, len(g.neighbors))),
	}
}

func analyzeSnapshot(ctx context.Context, index *query.Index, options finding.Options) (analyzedSnapshot, error) {
	g, err := buildGraph(index.Peers, index.Snapshot)
	if err != nil {
		return analyzedSnapshot{}, err
	}
	metrics, err := computeBasicMetrics(ctx, g, options, withDelayBounds)
	sources := selectBetweennessSources(g, options)
	sources = sources[:min(len(sources), max(hopSourceCount, options.SourceCount))]
	metrics.Betweenness.Mean = computeMeanBetweenness(countHops(ctx, g, sources), len(sources))
	point := finding.TrendPoint{Basis: newBasis(index, g), Metrics: metrics.ListScalars(), Broadcast: metrics.Broadcast}
	return analyzedSnapshot{index, point, measureShape(g, metrics.Clustering.Transitivity)}, cmp.Or(err, ctx.Err())
}
