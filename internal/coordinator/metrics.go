package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
	"gossipmap/internal/sweep/calibrate"
)

// metrics holds the counters of one process. docs/monitoring.md lists all metrics.
type metrics struct {
	failures                           failureLog
	observations, layers, breakerTrips prometheus.Counter
	sweeps                             *prometheus.CounterVec
	followedEvents                     prometheus.Gauge
}

func newMetrics(c *Coordinator, registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{
		observations:   factory.NewCounter(prometheus.CounterOpts{Name: "gossipmap_observations_saved_total", Help: "Observations saved as leader."}),
		layers:         factory.NewCounter(prometheus.CounterOpts{Name: "gossipmap_layers_total", Help: "Layers completed as leader."}),
		breakerTrips:   factory.NewCounter(prometheus.CounterOpts{Name: "gossipmap_circuit_breaker_trips_total", Help: "Sweeps stopped on signs of harm."}),
		sweeps:         factory.NewCounterVec(prometheus.CounterOpts{Name: "gossipmap_sweeps_total", Help: "Sweeps ended as leader."}, []string{"outcome"}),
		followedEvents: factory.NewGauge(prometheus.GaugeOpts{Name: "gossipmap_followed_events", Help: "Events of the running sweep applied as follower."}),
	}
	// Prometheus sees no increase in a series whose first sample is 1.
	for _, outcome := range []measurement.Outcome{measurement.OutcomePublished, measurement.OutcomeRefused, measurement.OutcomeCancelled} {
		m.sweeps.WithLabelValues(string(outcome))
	}
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "gossipmap_leader_failures_total", Help: "Restarts of the leader core within a term."},
		m.failures.getCount)
	registerer.MustRegister(&gaugeCollector{coordinator: c})
	return m
}

func (m *metrics) countEvent(event measurement.Event) {
	if event.Result != nil {
		m.layers.Add(float64(event.Result.Batch.CountLayers()))
	}
}

func (m *metrics) countOutcome(record measurement.Sweep) {
	m.sweeps.WithLabelValues(string(record.Outcome)).Inc()
	if isBreakerTrip(record) {
		m.breakerTrips.Inc()
	}
}

func isBreakerTrip(record measurement.Sweep) bool {
	return record.ReasonCode == calibrate.RefusalCircuitBreaker || record.ReasonCode == sweep.RefusalExclusion
}
