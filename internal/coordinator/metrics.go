package coordinator

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/status"
	"gossipmap/internal/sweep"
	"gossipmap/internal/sweep/calibrate"
)

type metrics struct {
	failures                           failureLog
	observations, layers, breakerTrips prometheus.Counter
	sweeps                             *prometheus.CounterVec
}

func newMetrics(controller status.Controller, registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	// The gauges are 0 on a follower.
	addGauge := func(name, help string, labels prometheus.Labels, getValue func(status.Cluster) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 {
			if cluster, err := controller.GetCluster(context.Background()); err == nil {
				return getValue(cluster)
			}
			return 0
		})
	}
	addGauge("gossipmap_leader", "1 if this coordinator is the leader.", nil, func(status.Cluster) float64 { return 1 })
	addGauge("gossipmap_budget_credits_in_use", "Highest number of credits in use at one peer.", nil,
		func(cluster status.Cluster) float64 { return float64(cluster.Budget.CreditsInUse) })
	addGauge("gossipmap_sweep_progress_ratio", "Progress of the running sweep.", nil, func(cluster status.Cluster) float64 {
		if cluster.Sweep == nil || cluster.Sweep.Progress == nil {
			return 0
		}
		return cluster.Sweep.Progress.Fraction
	})
	for _, state := range []status.ProberState{status.ProberHealthy, status.ProberOverloaded, status.ProberUnresponsive, status.ProberDrained} {
		addGauge("gossipmap_probers", "Probers by state.", prometheus.Labels{"state": string(state)}, func(cluster status.Cluster) (count float64) {
			for _, prober := range cluster.Probers {
				if prober.State == state {
					count++
				}
			}
			return count
		})
	}
	return &metrics{
		observations: factory.NewCounter(prometheus.CounterOpts{Name: "gossipmap_observations_saved_total", Help: "Observations saved as leader."}),
		layers:       factory.NewCounter(prometheus.CounterOpts{Name: "gossipmap_layers_total", Help: "Layers completed as leader."}),
		breakerTrips: factory.NewCounter(prometheus.CounterOpts{Name: "gossipmap_circuit_breaker_trips_total", Help: "Sweeps stopped on signs of harm."}),
		sweeps:       factory.NewCounterVec(prometheus.CounterOpts{Name: "gossipmap_sweeps_total", Help: "Sweeps ended as leader."}, []string{"outcome"}),
	}
}

func (m *metrics) countEvent(event measurement.Event) {
	if event.Result != nil {
		m.layers.Add(float64(len(event.Result.Batch.Layers)))
	}
}

func (m *metrics) countOutcome(record measurement.Sweep) {
	m.sweeps.WithLabelValues(string(record.Outcome)).Inc()
	if record.ReasonCode == calibrate.RefusalCircuitBreaker || record.ReasonCode == sweep.RefusalExclusion {
		m.breakerTrips.Inc()
	}
}
