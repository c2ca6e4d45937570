package emulator

import (
	"time"

	"gossipmap/internal/lab/emulator/control"
	"gossipmap/internal/lab/truth"
)

// Phase is the stage of a run.
type Phase string

// The phases, in order.
const (
	// PhaseJoining waits for hosts.
	PhaseJoining Phase = "joining"
	// PhaseConnecting waits for the hosts to connect to each other.
	PhaseConnecting Phase = "connecting"
	// PhaseRunning serves the peer list.
	PhaseRunning Phase = "running"
)

// Status is the progress of a run.
type Status struct {
	Phase             Phase `json:"phase"`
	ExpectedHostCount int   `json:"expected_hosts"`
	JoinedHostCount   int   `json:"joined_hosts"`
	ReadyHostCount    int   `json:"ready_hosts"`
	FailedHostCount   int   `json:"failed_hosts"`
	// Elapsed is the time since the network started.
	Elapsed time.Duration `json:"elapsed_ns"`
}

// Report holds the counters of a run. A failed host contributes its last report.
type Report struct {
	Network NetworkReport `json:"network"`
	Hosts   []HostReport  `json:"hosts"`
}

// NetworkReport is the "network" object of report.json. Lag is the actual minus
// the scheduled delivery time, over all frames on links and prober connections.
type NetworkReport struct {
	truth.Counters
	LagP50Ms   float64 `json:"lag_p50_ms"`
	LagMaxMs   float64 `json:"lag_max_ms"`
	FrameCount uint64  `json:"frame_count"`
	// The link fields cover only frames between peers.
	LinkFrameCount uint64  `json:"link_frame_count"`
	LinkLagP50Ms   float64 `json:"link_lag_p50_ms"`
	LinkLagP99Ms   float64 `json:"link_lag_p99_ms"`
	// The echo lag covers only writes of echoes, which is the lag within delay samples.
	EchoLagP50Ms float64 `json:"echo_lag_p50_ms"`
	EchoLagP90Ms float64 `json:"echo_lag_p90_ms"`
	EchoLagP99Ms float64 `json:"echo_lag_p99_ms"`
	// ProberBytes were exchanged between probers and peers, and MeshBytes between hosts.
	ProberBytes int64 `json:"prober_bytes"`
	MeshBytes   int64 `json:"mesh_bytes"`
}

// HostReport describes one host process.
type HostReport struct {
	Index                 int     `json:"index"`
	Address               string  `json:"address"`
	Alive                 bool    `json:"alive"`
	PeerCount             int     `json:"peer_count"`
	ProberConnectionCount int     `json:"prober_connection_count"`
	MissingNeighborCount  int     `json:"missing_neighbor_count"`
	RetransmissionCount   int     `json:"retransmission_count"`
	CPUSeconds            float64 `json:"cpu_seconds"`
	PeakMemoryBytes       int64   `json:"peak_memory_bytes"`
	LagP99Ms              float64 `json:"lag_p99_ms"`
}

func (d *Directory) getStatus() Status {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	status := Status{Phase: d.phase, ExpectedHostCount: d.config.HostCount, JoinedHostCount: len(d.hosts), FailedHostCount: len(d.listFailedHosts())}
	for _, host := range d.hosts {
		if host.isAlive() && host.report.IsReady {
			status.ReadyHostCount++
		}
	}
	if d.phase != PhaseJoining {
		status.Elapsed = time.Since(d.startedAt)
	}
	return status
}

func (d *Directory) buildReport() Report {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var report Report
	var lag, linkLag, echoLag control.Histogram
	for index, host := range d.hosts {
		latest := &host.report
		report.Network.Merge(latest.Counters)
		report.Network.ProberBytes += latest.ProberBytes
		report.Network.MeshBytes += latest.MeshBytes
		lag.Merge(latest.Lag)
		linkLag.Merge(latest.LinkLag)
		echoLag.Merge(latest.EchoLag)
		report.Hosts = append(report.Hosts, HostReport{
			Index: index, Address: host.join.ProberAddress, Alive: host.isAlive(),
			PeerCount: latest.PeerCount, ProberConnectionCount: latest.ProberConnectionCount,
			MissingNeighborCount: latest.MissingNeighborCount, RetransmissionCount: latest.RetransmissionCount,
			CPUSeconds: latest.CPUTime.Seconds(), PeakMemoryBytes: latest.PeakMemoryBytes, LagP99Ms: latest.Lag.GetQuantileMs(0.99),
		})
	}
	totals := &report.Network
	totals.LagP50Ms, totals.LagP99Ms, totals.LagMaxMs = lag.GetQuantileMs(0.5), lag.GetQuantileMs(0.99), lag.GetQuantileMs(1)
	totals.EchoLagP50Ms, totals.EchoLagP90Ms = echoLag.GetQuantileMs(0.5), echoLag.GetQuantileMs(0.9)
	totals.EchoLagP99Ms = echoLag.GetQuantileMs(0.99)
	totals.LinkLagP50Ms, totals.LinkLagP99Ms = linkLag.GetQuantileMs(0.5), linkLag.GetQuantileMs(0.99)
	totals.FrameCount, totals.LinkFrameCount = lag.CountSamples(), linkLag.CountSamples()
	return report
}

// buildTruth returns the history up to now, in which the peers of a failed host
// leave, and later churn that involves that host does not happen. start is the
// start of the network on the clock of the result; zero selects the local clock.
func (d *Directory) buildTruth(start time.Time) *truth.Truth {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if start.IsZero() {
		start = d.startedAt
	}
	drawn := d.network.BuildTruth(start, time.Since(d.startedAt))
	actual := &truth.Truth{Peers: drawn.Peers[:0], Links: drawn.Links[:0]}
	for index, row := range drawn.Peers {
		peer := &d.network.Peers[index]
		failedAt := d.getHost(peer.Index).failedAt
		if failedAt < peer.Left {
			row.Left = start.Add(failedAt)
		}
		if peer.Joined <= failedAt {
			actual.Peers = append(actual.Peers, row)
		}
	}
	for index, row := range drawn.Links {
		link := &d.network.Links[index]
		failedAt := min(d.getHost(link.A).failedAt, d.getHost(link.B).failedAt)
		if failedAt < link.Down {
			row.Down = start.Add(failedAt)
		}
		if link.Up <= failedAt {
			actual.Links = append(actual.Links, row)
		}
	}
	return actual
}
