// Package analysis computes the robustness metrics of a snapshot, and of a random
// graph with the same degrees. docs/analysis.md defines each metric.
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

	"gossipmap/snapshot"
)

// Defaults and limits of Options.
const (
	DefaultSourceCount = 256
	DefaultTrialCount  = 20
	maxTrialCount      = 10_000
)

// ErrInvalidOptions is wrapped by the error for an option that is out of range.
var ErrInvalidOptions = errors.New("invalid analysis options")

// Options configures Analyze. A zero field selects its default.
type Options struct {
	// Seed selects the sampled peers, the removal orders and the random graph.
	Seed uint64 `json:"seed"`
	// SourceCount is the number of peers from which betweenness and broadcast time
	// are computed. A value of at least the peer count makes both exact.
	SourceCount int `json:"source_count"`
	// TrialCount is the number of random removal orders that are averaged.
	TrialCount int `json:"trial_count"`
	// WorkerCount is the largest number of goroutines that compute concurrently.
	// The default is GOMAXPROCS. It does not affect the report.
	WorkerCount int `json:"-"`
}

func (o Options) applyDefaults() (Options, error) {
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

// Analyze computes the report of a snapshot. It returns ctx's error if ctx ends first.
func Analyze(ctx context.Context, source *snapshot.Snapshot, options Options) (*Report, error) {
	options, err := options.applyDefaults()
	if err != nil {
		return nil, err
	}
	mapped, err := buildGraph(source)
	if err != nil {
		return nil, err
	}
	report := &Report{
		FormatVersion:      FormatVersion,
		Snapshot:           source.Number,
		Options:            options,
		PeerCount:          len(mapped.peers),
		LinkCount:          len(mapped.edges),
		ExcludedPeerCount:  len(source.Peers) - len(mapped.peers),
		UndecidedPairCount: source.Coverage.UndecidedPairCount,
	}
	for _, peer := range mapped.peers {
		if peer.Status != snapshot.StatusMeasured {
			report.PartialPeerCount++
		}
	}
	if report.Map, err = computeMetrics(ctx, mapped, options); err != nil {
		return nil, err
	}
	random, err := rewireGraph(ctx, mapped, options.Seed)
	if err != nil {
		return nil, err
	}
	if report.Random, err = computeMetrics(ctx, random, options); err != nil {
		return nil, err
	}
	return report, nil
}

func computeMetrics(ctx context.Context, g *graph, options Options) (Metrics, error) {
	var metrics Metrics
	var inLargestComponent []bool
	metrics.Components, inLargestComponent = findComponents(g)
	order := g.shufflePeers(options.Seed, 0)
	betweenness := newBetweennessJob(g, order, options.SourceCount)
	broadcast := newBroadcastJob(g, order, inLargestComponent, options.SourceCount)
	tasks := []func(){
		func() { metrics.Cores = findCores(g) },
		func() { metrics.Removal = computeRemoval(ctx, g, order, options) },
		func() { metrics.Clustering = computeClustering(g) },
		func() { metrics.Bridges, metrics.ArticulationPoints = findCuts(g) },
		func() { metrics.Degrees, metrics.Assortativity = summarizeDegrees(g), computeAssortativity(g) },
	}
	for shard := range shardCount {
		tasks = append(tasks, func() { broadcast.runShard(ctx, shard) }, func() { betweenness.runShard(ctx, shard) })
	}
	var group errgroup.Group
	group.SetLimit(options.WorkerCount)
	for _, task := range tasks {
		group.Go(func() error {
			if ctx.Err() == nil {
				task()
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return Metrics{}, err
	}
	metrics.Betweenness, metrics.Broadcast = betweenness.buildSummary(), broadcast.buildSummary()
	return metrics, nil
}
