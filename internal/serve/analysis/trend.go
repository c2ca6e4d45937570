package analysis

import (
	"cmp"
	"context"
	"slices"

	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

// maxConcurrentSnapshots bounds the memory for the documents of a trend.
const maxConcurrentSnapshots = 8

// Trend describes a sequence of snapshots.
type Trend struct {
	SourceCount int          `json:"source_count"`
	Points      []TrendPoint `json:"points"`
	// Steps[i] compares Points[i] with Points[i+1].
	Steps []TrendStep `json:"steps"`
	// ChurnPerHour is the mean of the steps' rates, weighted by duration. MeanLifetimeHours is its inverse.
	ChurnPerHour      *float64      `json:"churn_per_hour"`
	MeanLifetimeHours *float64      `json:"mean_lifetime_hours"`
	Lifetimes         []LifetimeRow `json:"lifetimes"`
	// Withdrawn lists the snapshots that were left out.
	Withdrawn []WithdrawnSnapshot `json:"withdrawn"`
}

// TrendPoint holds the scalar metrics of one snapshot.
type TrendPoint struct {
	Basis
	Metrics   map[string]float64 `json:"metrics"`
	Broadcast []Broadcast        `json:"broadcast"`
}

// WithdrawnSnapshot is a snapshot's number and its withdrawal.
type WithdrawnSnapshot struct {
	Snapshot uint64 `json:"snapshot"`
	snapshot.Withdrawal
}

// ComputeTrend calls load for each of references, which must be in chronological order. It
// processes up to maxConcurrentSnapshots concurrently.
func ComputeTrend[Reference any](
	ctx context.Context, references []Reference, load func(context.Context, Reference) (*query.Index, error), options Options,
) (*Trend, error) {
	options.SourceCount = cmp.Or(options.SourceCount, DefaultSeriesSourceCount)
	options.TrialCount = cmp.Or(options.TrialCount, DefaultSeriesTrialCount)
	options, err := options.applyDefaults()
	if err != nil {
		return nil, err
	}
	slots := make(chan struct{}, min(options.WorkerCount, maxConcurrentSnapshots))
	options.WorkerCount /= cap(slots)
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
	trend := &Trend{SourceCount: options.SourceCount, Points: []TrendPoint{}, Withdrawn: []WithdrawnSnapshot{}}
	churn := &churnTracker{steps: []TrendStep{}, lifetimes: []LifetimeRow{}}
	for analyzed, err := range parallel.Map(slices.Values(references), analyze) {
		if err != nil {
			return nil, err
		}
		if point := analyzed.point; point.Withdrawal.Reason != "" {
			trend.Withdrawn = append(trend.Withdrawn, WithdrawnSnapshot{point.Snapshot, point.Withdrawal})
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
	point TrendPoint
}

func computeTrendPoint(ctx context.Context, index *query.Index, options Options) (TrendPoint, error) {
	g, err := buildGraph(index.Snapshot)
	if err != nil {
		return TrendPoint{}, err
	}
	metrics, err := computeMetrics(ctx, g, options.SourceCount, options)
	return TrendPoint{newBasis(index, g), metrics.ListScalars(), metrics.Broadcast}, err
}

// ListScalars returns the metrics that are one number, except the highest betweenness, which a sample overstates.
func (m *Metrics) ListScalars() map[string]float64 {
	scalars := map[string]float64{
		"mean_degree":              m.Degrees.Mean,
		"max_degree":               float64(m.Degrees.Max),
		"component_count":          float64(m.Components.Count),
		"largest_component_size":   float64(m.Components.LargestSize),
		"isolated_peer_count":      float64(m.Components.IsolatedPeerCount),
		"bridge_count":             float64(len(m.Bridges)),
		"articulation_point_count": float64(len(m.ArticulationPoints)),
		"max_core_number":          float64(m.Cores.MaxCoreNumber),
		"average_clustering":       m.Clustering.Average,
		"transitivity":             m.Clustering.Transitivity,
		"mean_betweenness":         m.Betweenness.Mean,
		"robustness_random":        m.Removal.Random.Robustness,
		"robustness_by_degree":     m.Removal.ByDegree.Robustness,
		"robustness_by_region":     m.Removal.ByRegion.Robustness,
	}
	if m.Assortativity != nil {
		scalars["assortativity"] = *m.Assortativity
	}
	return scalars
}
