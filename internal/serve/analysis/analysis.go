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
	}
	o.SourceCount = cmp.Or(o.SourceCount, DefaultSourceCount)
	o.TrialCount = cmp.Or(o.TrialCount, DefaultTrialCount)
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

// ComputeReport returns the metrics of the snapshot and of a random graph with the same degrees.
func (a *Analyzer) ComputeReport(ctx context.Context) (*finding.Report, error) {
	report := &finding.Report{FormatVersion: finding.FormatVersion, Basis: a.basis, Options: a.options}
	random, err := rewireGraph(ctx, a.graph, a.options.Seed)
	if err != nil {
		return nil, err
	}
	for g, metrics := range map[*graph]*finding.Metrics{a.graph: &report.Map, random: &report.Random} {
		if *metrics, err = computeMetrics(ctx, g, a.options); err != nil {
			return nil, err
		}
		if metrics.Betweenness, err = computeBetweenness(ctx, g, selectBetweennessSources(g, a.options), a.options); err != nil {
			return nil, err
		}
	}
	return report, nil
}

// computeMetrics returns all metrics but betweenness.
func computeMetrics(ctx context.Context, g *graph, options finding.Options) (metrics finding.Metrics, err error) {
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
	metrics.Broadcast, err = computeBroadcast(ctx, g, order, options)
	return metrics, err
}
