package coordinator

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/membership"
	"gossipmap/snapshot"
)

// gaugeTimeout bounds the wait of a scrape for a quorum.
const gaugeTimeout = 2 * time.Second

// gaugeCollector reads a coordinator's state once for each scrape.
type gaugeCollector struct {
	coordinator *Coordinator
	// latest is the last manifest that a quorum confirmed, or nil.
	latest atomic.Pointer[snapshot.Manifest]
}

// Describe sends nothing, so that registration does not call Collect before the event loop runs.
func (*gaugeCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (g *gaugeCollector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), gaugeTimeout)
	defer cancel()
	hasQuorum := g.coordinator.node.AwaitReadIndex(ctx) == nil
	cluster, err := g.coordinator.GetCluster(ctx)
	if !hasQuorum { // The core of a leader with a hung disk still runs.
		cluster = status.Cluster{}
	}
	gaugeWriter(output).addCluster(cluster, hasQuorum && err == nil)
	gaugeWriter(output).addGauge("gossipmap_ready", "1 if this coordinator has caught up and reaches a quorum.", nil, convertBool(hasQuorum))
	gaugeWriter(output).addGauge("gossipmap_earliest_prober_certificate_expiry_timestamp_seconds",
		"Earliest expiry of a connected prober's certificate, or +Inf.", nil, g.coordinator.getEarliestProberExpiry())
	gaugeWriter(output).addMembership(g.coordinator.node.GetStatus())
	gaugeWriter(output).addDisk(g.coordinator.archive.GetDiskForecast())
	if manifest, err := g.coordinator.archive.GetLatestManifest(ctx); err == nil {
		g.latest.Store(&manifest)
	}
	gaugeWriter(output).addMap(g.latest.Load())
	sweeps, err := g.coordinator.archive.ListRecentSweeps(ctx)
	if err != nil { // Without a quorum, both gauges are 0.
		sweeps = nil
	}
	gaugeWriter(output).addRefusals(sweeps)
}

type gaugeWriter chan<- prometheus.Metric

func (w gaugeWriter) addGauge(name, help string, labels prometheus.Labels, value float64) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

// addCluster adds gauges that are 0 on a follower.
func (w gaugeWriter) addCluster(cluster status.Cluster, isLeader bool) {
	var progress, dialErrorCount float64
	if cluster.Sweep != nil && cluster.Sweep.Progress != nil {
		progress = cluster.Sweep.Progress.Fraction
	}
	for _, count := range cluster.DialErrors {
		dialErrorCount += float64(count)
	}
	proberCounts := map[status.ProberState]float64{
		status.ProberHealthy: 0, status.ProberOverloaded: 0, status.ProberUnresponsive: 0, status.ProberDrained: 0,
		status.ProberNoConnections: 0, status.ProberHighLatency: 0, status.ProberFlapping: 0,
	}
	for _, prober := range cluster.Probers {
		proberCounts[prober.State]++
	}
	w.addGauge("gossipmap_leader", "1 if this coordinator is the leader.", nil, convertBool(isLeader))
	w.addGauge("gossipmap_budget_credits_in_use", "Highest number of credits in use at one peer.", nil, float64(cluster.Budget.CreditsInUse))
	w.addGauge("gossipmap_sweep_progress_ratio", "Progress of the running sweep.", nil, progress)
	w.addGauge("gossipmap_schedule_paused", "1 from a restore until a client requests a sweep.", nil, convertBool(cluster.SchedulePaused))
	w.addGauge("gossipmap_dial_errors", "Peer connections that the probers fail to open.", nil, dialErrorCount)
	for state, count := range proberCounts {
		w.addGauge("gossipmap_probers", "Probers by state.", prometheus.Labels{"state": string(state)}, count)
	}
}

func (w gaugeWriter) addRefusals(sweeps []measurement.Sweep) {
	var refusedAt, trippedAt float64
	for _, record := range sweeps {
		if record.Outcome == measurement.OutcomeRefused {
			refusedAt = float64(record.EndedAt.Unix())
		}
		if isBreakerTrip(record) {
			trippedAt = refusedAt
		}
	}
	w.addGauge("gossipmap_last_refusal_timestamp_seconds", "End of the latest refused sweep, or 0.", nil, refusedAt)
	w.addGauge("gossipmap_last_circuit_breaker_trip_timestamp_seconds", "End of the latest sweep that was stopped on signs of harm, or 0.", nil, trippedAt)
}

func (w gaugeWriter) addMembership(node membership.Status) {
	var disconnectedCount float64
	for _, member := range node.Members {
		disconnectedCount += convertBool(!member.Connected)
	}
	w.addGauge("gossipmap_disconnected_coordinators", "Coordinators that this one does not reach.", nil, disconnectedCount)
	w.addGauge("gossipmap_store_diverged", "1 if this coordinator serves nothing because its data differs from that of the others.", nil, convertBool(node.Diverged))
	w.addGauge("gossipmap_disk_full", "1 if the disk of the store is full.", nil, convertBool(node.DiskFull))
}

func (w gaugeWriter) addMap(latest *snapshot.Manifest) {
	manifest, ageSeconds := snapshot.Manifest{}, math.Inf(1)
	if latest != nil {
		manifest, ageSeconds = *latest, time.Since(latest.Window.Instant.Time()).Seconds()
	}
	w.addGauge("gossipmap_last_success_timestamp_seconds", "End of the latest map's window, or 0.", nil, float64(manifest.Window.End.Time().Unix()))
	w.addGauge("gossipmap_map_age_seconds", "Time since the latest map's instant, or +Inf.", nil, ageSeconds)
	w.addGauge("gossipmap_map_links", "Links of the latest map.", nil, float64(manifest.LinkCount))
	w.addGauge("gossipmap_map_withdrawn", "1 if the latest map is withdrawn.", nil, convertBool(manifest.Withdrawal.Reason != ""))
	for _, grade := range []snapshot.Grade{snapshot.GradeGood, snapshot.GradeDegraded} {
		w.addGauge("gossipmap_map_grade", "1 for the grade of the latest map.", prometheus.Labels{"grade": string(grade)},
			convertBool(manifest.Quality.Grade == grade))
	}
}
