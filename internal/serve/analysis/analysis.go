// Package analysis computes the robustness metrics of a snapshot, the effect of removing
// peers, minimum cuts and trends over snapshots. docs/analysis.md defines each result.
//
// A report depends only on the set of peers, the set of links and the options.
// Random samples are drawn by hashing peer IDs, so two snapshots of one network
// are sampled at the same peers and their reports are comparable.
package analysis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
)

// Defaults and limits of finding.Options. All findings share them, so that a quantity has one value.
const (
	DefaultSourceCount = 256
	DefaultTrialCount  = 20
	maxTrialCount      = 10_000
	// DefaultRandomGraphCount keeps the ensemble of a full-size map about as expensive as the rest of its report.
	DefaultRandomGraphCount = 12
	maxRandomGraphCount     = 1000
)

// ErrInvalidOptions is wrapped by the error for an option that is out of range.
var ErrInvalidOptions = errors.New("invalid analysis options")

func applyDefaults(o finding.Options) (finding.Options, error) {
	switch {
	case o.SourceCount < 0:
		return o, fmt.Errorf("%w: source count %d is negative", ErrInvalidOptions, o.SourceCount)
	case o.WorkerCount < 0:
		return o, fmt.Errorf("%w: worker count %d is negative", ErrInvalidOptions, o.WorkerCount)
	case o.TrialCount < 0 || o.TrialCount > maxTrialCount:
		return o, fmt.Errorf("%w: trial count %d is outside [0, %d]", ErrInvalidOptions, o.TrialCount, maxTrialCount)
	case o.RandomGraphCount != 0 && (o.RandomGraphCount < 2 || o.RandomGraphCount > maxRandomGraphCount):
		return o, fmt.Errorf("%w: random graph count %d is outside [2, %d]", ErrInvalidOptions, o.RandomGraphCount, maxRandomGraphCount)
	}
	o.SourceCount = cmp.Or(o.SourceCount, DefaultSourceCount)
	o.TrialCount = cmp.Or(o.TrialCount, DefaultTrialCount)
	o.RandomGraphCount = cmp.Or(o.RandomGraphCount, DefaultRandomGraphCount)
	o.WorkerCount = cmp.Or(o.WorkerCount, runtime.GOMAXPROCS(0))
	return o, nil
}

// runTasks calls run for each index below taskCount. If ctx ends, it skips tasks and returns ctx's error.
func runTasks(ctx context.Context, workerCount, taskCount int, run func(index int)) error {
	var group errgroup.Group
	group.SetLimit(workerCount)
	for index := 0; index < taskCount && ctx.Err() == nil; index++ {
		group.Go(func() error {
			run(index)
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// Analyzer computes the findings of one snapshot. Its methods return ctx's error if ctx ends first.
type Analyzer struct {
	index   *query.Index
	graph   *graph
	basis   finding.Basis
	options finding.Options
}

// NewAnalyzer validates options and builds the graph of index.
func NewAnalyzer(index *query.Index, options finding.Options) (*Analyzer, error) {
	resolved, err := applyDefaults(options)
	if err != nil {
		return nil, err
	}
	g, err := buildGraph(index.Peers, index.Snapshot)
	if err != nil {
		return nil, err
	}
	return &Analyzer{index: index, graph: g, basis: newBasis(index, g), options: resolved}, nil
}

// GetBasis describes the snapshot.
func (a *Analyzer) GetBasis() finding.Basis { return a.basis }

// ComputeReport returns the metrics of the snapshot, and compares them with those of random graphs with the same degrees.
func (a *Analyzer) ComputeReport(ctx context.Context) (*finding.Report, error) {
	report := &finding.Report{FormatVersion: finding.FormatVersion, Basis: a.basis, Options: a.options}
	random, err := rewireGraph(ctx, a.graph, a.options.Seed, 0)
	if err != nil {
		return nil, err
	}
	if report.Map, report.Centrality, err = analyzeGraph(ctx, a.graph, a.options); err != nil {
		return nil, err
	}
	if report.Random, _, err = analyzeGraph(ctx, random, a.options); err != nil {
		return nil, err
	}
	if report.Ensemble, err = computeEnsemble(ctx, a.graph, report); err != nil {
		return nil, err
	}
	return report, nil
}

// analyzeGraph returns all metrics of g, and the centrality of each peer.
func analyzeGraph(ctx context.Context, g *graph, options finding.Options) (finding.Metrics, []finding.CentralPeer, error) {
	metrics, hops, err := computeComparedMetrics(ctx, g, options, withDelayBounds)
	if err != nil {
		return metrics, nil, err
	}
	sources := selectBetweennessSources(g, options)
	dependencies, err := sumDependencies(ctx, g, sources, options)
	if err != nil {
		return metrics, nil, err
	}
	ranking := rankPeers(g, sources, dependencies, hops)
	metrics.Betweenness = summarizeBetweenness(ranking, len(sources))
	return metrics, ranking, nil
}

// computeComparedMetrics returns all metrics, but only the mean of the betweenness.
func computeComparedMetrics(ctx context.Context, g *graph, options finding.Options, delays delaySelection) (finding.Metrics, []peerHops, error) {
	metrics, err := computeBasicMetrics(ctx, g, options, delays)
	sources := selectBetweennessSources(g, options)
	hops := countHops(ctx, g, sources)
	metrics.Distances, metrics.Betweenness.Mean = summarizeDistances(g, hops, len(sources)), computeMeanBetweenness(hops, len(sources))
	metrics.Communities = summarizeCommunities(g, findCommunities(g, g.shufflePeers(options.Seed, 0)))
	return metrics, hops, cmp.Or(err, ctx.Err())
}

// computeBasicMetrics omits the distances, the communities and the betweenness.
func computeBasicMetrics(ctx context.Context, g *graph, options finding.Options, delays delaySelection) (metrics finding.Metrics, err error) {
	order := g.shufflePeers(options.Seed, 0)
	tasks := []func(){
		func() { metrics.Removal = computeRemoval(ctx, g, order, options) },
		func() { metrics.Components, _ = findComponents(g) },
		func() { metrics.Cores = findCores(g) },
		func() { metrics.Clustering = computeClustering(g) },
		func() { metrics.Bridges, metrics.ArticulationPoints = findCuts(g) },
		func() { metrics.Degrees, metrics.Assortativity = summarizeDegrees(g), computeAssortativity(g) },
	}
	if err = runTasks(ctx, options.WorkerCount, len(tasks), func(index int) { tasks[index]() }); err != nil {
		return metrics, err
	}
	metrics.Broadcast, err = computeBroadcast(ctx, g, order, options, delays)
	return metrics, err
}
