package host

import (
	"log/slog"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"gossipmap/gossip"
	"gossipmap/internal/lab/emulator/control"
)

const (
	// meshConnectTimeout is how long a host waits for all its neighbors before it
	// reports that it is ready. Traffic is routed around the missing connections.
	meshConnectTimeout = 45 * time.Second
	// reportCheckInterval is the shortest time between two reports of changes.
	reportCheckInterval = 200 * time.Millisecond
	// reportInterval is the period of reports without changes. It keeps 1,000 hosts cheap for the directory.
	reportInterval = 10 * time.Second
)

// reportChanges sends a report if one is due, or if the readiness or the flood
// counters have changed. It never blocks.
func (h *host) reportChanges(now time.Duration) {
	if now < min(h.nextReportCheckAt, h.nextReportAt) || len(h.reports) == cap(h.reports) {
		return
	}
	h.nextReportCheckAt = now + reportCheckInterval
	isReady := h.report.IsReady || h.mesh.CountMissingNeighbors() == 0 || now >= meshConnectTimeout
	if now >= h.nextReportAt || isReady != h.report.IsReady || h.meter.Counters != h.report.Counters || len(h.report.Disconnects) > 0 {
		h.report.IsReady, h.report.Counters = isReady, h.meter.Counters
		h.reports <- h.buildReport()
		h.report.Disconnects, h.nextReportAt = nil, now+reportInterval
	}
}

func (h *host) buildReport() *control.Report {
	report := h.report
	report.Lag, report.LinkLag, report.EchoLag = slices.Clone(report.Lag), slices.Clone(report.LinkLag), slices.Clone(report.EchoLag)
	report.PeerCount, report.MeshBytes = len(h.peers), h.mesh.SentBytes
	report.MissingNeighborCount, report.RetransmissionCount = h.mesh.CountMissingNeighbors(), h.mesh.CountRetransmissions()
	for _, p := range h.peers {
		report.ProberConnectionCount += len(p.probers)
	}
	report.CPUTime, report.PeakMemoryBytes = getResourceUsage()
	return &report
}

func getResourceUsage() (cpuTime time.Duration, peakMemoryBytes int64) {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for invalid arguments
	peakMemoryBytes = usage.Maxrss
	if runtime.GOOS != "darwin" {
		peakMemoryBytes *= 1024
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), peakMemoryBytes
}

func checkDescriptorLimit(peerCount int, logger *slog.Logger) {
	var limit unix.Rlimit
	required := peerCount * gossip.MaxProberConnections
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil && limit.Cur < uint64(required) {
		logger.Warn("the open-file limit is below the possible number of prober connections; raise it or use more hosts",
			"limit", limit.Cur, "connections", required)
	}
}
