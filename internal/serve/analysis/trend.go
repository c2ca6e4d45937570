package analysis

import (
	"context"

	"golang.org/x/sync/errgroup"

	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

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

// ComputeTrend calls load for each of references, which must be in chronological order. It loads,
// analyzes and compares in a pipeline, so its memory is that of five snapshots.
func ComputeTrend[Reference any](
	ctx context.Context, references []Reference, load func(context.Context, Reference) (*query.Index, error), options Options,
) (*Trend, error) {
	trend := &Trend{Points: []TrendPoint{}, Withdrawn: []WithdrawnSnapshot{}}
	churn := &churnTracker{steps: []TrendStep{}, lifetimes: []LifetimeRow{}}
	loaded, compared := make(chan *query.Index), make(chan *Analyzer)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(loaded)
		for _, reference := range references {
			index, err := load(ctx, reference)
			if err != nil {
				return err
			}
			if index.Withdrawal.Reason != "" {
				trend.Withdrawn = append(trend.Withdrawn, WithdrawnSnapshot{index.Snapshot.Number, index.Withdrawal})
			} else if err := sendValue(ctx, loaded, index); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		defer close(compared)
		return compareSnapshots(ctx, churn, loaded, compared, options)
	})
	group.Go(func() error { return trend.addPoints(ctx, compared) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	churn.fillTrend(trend)
	return trend, nil
}

func sendValue[Value any](ctx context.Context, channel chan<- Value, value Value) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func compareSnapshots(ctx context.Context, churn *churnTracker, indexes <-chan *query.Index, analyzers chan<- *Analyzer, options Options) error {
	for index := range indexes {
		if err := churn.addSnapshot(index); err != nil {
			return err
		}
		analyzer, err := NewAnalyzer(index, options)
		if err != nil {
			return err
		}
		if err := sendValue(ctx, analyzers, analyzer); err != nil {
			return err
		}
	}
	return nil
}

func (t *Trend) addPoints(ctx context.Context, analyzers <-chan *Analyzer) error {
	for a := range analyzers {
		t.SourceCount = a.seriesOptions.SourceCount
		metrics, err := computeMetrics(ctx, a.graph, t.SourceCount, a.seriesOptions)
		if err != nil {
			return err
		}
		t.Points = append(t.Points, TrendPoint{a.basis, metrics.ListScalars(), metrics.Broadcast})
	}
	return nil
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
