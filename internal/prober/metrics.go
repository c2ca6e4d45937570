package prober

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	connections, lag       prometheus.Gauge
	messages, observations prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	return metrics{
		connections: factory.NewGauge(prometheus.GaugeOpts{Name: "gossipmap_prober_connections", Help: "Peer connections that answer queries."}),
		lag:         factory.NewGauge(prometheus.GaugeOpts{Name: "gossipmap_prober_lag_seconds", Help: "Smoothed scheduling delay of the process."}),
		messages:    factory.NewCounter(prometheus.CounterOpts{Name: "gossipmap_prober_messages_total", Help: "Marked messages sent to peers."}),
		observations: factory.NewCounter(prometheus.CounterOpts{
			Name: "gossipmap_prober_observations_total", Help: "Observations that a leader acknowledged.",
		}),
	}
}
