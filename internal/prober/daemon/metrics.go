package daemon

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gossipmap/internal/prober"
)

func (d *Daemon) registerMetrics() {
	factory := promauto.With(d.config.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "gossipmap_prober_connections", Help: "Peer connections that answer queries."},
		func() float64 { return float64(d.getStatistics().ConnectionCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "gossipmap_prober_lag_seconds", Help: "Smoothed scheduling delay of the process."},
		func() float64 { return d.getStatistics().Lag.Seconds() })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "gossipmap_prober_messages_total", Help: "Marked messages sent to peers."},
		func() float64 { return float64(d.getStatistics().MessageCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "gossipmap_prober_observations_total", Help: "Observations that a leader acknowledged."},
		func() float64 { return float64(d.getStatistics().AcknowledgedCount) })
}

func (d *Daemon) getStatistics() (statistics prober.Statistics) {
	d.runLocked(func() { statistics = d.core.Statistics })
	return statistics
}
