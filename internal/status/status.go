// Package status defines what a coordinator reports to clients, and the
// interface through which the HTTP API controls sweeps.
package status

import (
	"context"
	"errors"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/membership"
)

// Errors of a Controller. The API maps each to a status code.
var (
	ErrSweepRunning    = errors.New("a sweep is already running")
	ErrSweepNotRunning = errors.New("the sweep is not running")
	ErrUnknownProber   = errors.New("unknown prober")
	ErrInvalidRequest  = errors.New("invalid request")
)

// NotLeaderError is returned by a Controller on any coordinator but the leader.
type NotLeaderError struct {
	// LeaderURL is the base URL of the leader's API. It is empty without a leader.
	LeaderURL string
}

func (e *NotLeaderError) Error() string {
	if e.LeaderURL == "" {
		return "no leader: the coordinators have no quorum, or an election is in progress"
	}
	return "not the leader: the leader is at " + e.LeaderURL
}

// Controller is implemented by the coordinator.
type Controller interface {
	// RunWrite admits attempt and then calls operation, after all earlier operations have returned.
	// It fails with a *StaleRevisionError or ErrWriteSuperseded instead of undoing a later write.
	RunWrite(ctx context.Context, attempt WriteAttempt, operation func(context.Context) (any, error)) (any, error)
	// StartSweep returns the saved record. A sweep that is refused immediately
	// is returned with that outcome and a nil error.
	StartSweep(ctx context.Context, request SweepRequest) (measurement.Sweep, error)
	CancelSweep(ctx context.Context, id measurement.SweepID) error
	// SetProberDrained moves all peers away from a prober, or allows them back.
	SetProberDrained(ctx context.Context, name string, drained bool) error
	GetCluster(ctx context.Context) (Cluster, error)
	// CheckReady returns an error while this coordinator is elected but repeatedly fails to lead.
	CheckReady() error
}

// SweepRequest overrides the coordinator's settings for one sweep.
type SweepRequest struct {
	Planner       string   `json:"planner,omitempty"`
	Budget        int      `json:"budget,omitempty"`
	MaxFalseLinks *float64 `json:"max_false_links,omitempty"`
	// ColdStart plans without the latest snapshot.
	ColdStart bool `json:"cold_start,omitempty"`
}

// Cluster is the leader's view of the mapper.
type Cluster struct {
	Leader  string   `json:"leader"`
	Term    uint64   `json:"term"`
	Probers []Prober `json:"probers"`
	Budget  Budget   `json:"budget"`
	// Coordinators includes the leader.
	Coordinators []membership.Member `json:"coordinators"`
	// Disk is that of the leader, or nil if it is unknown.
	Disk *membership.DiskForecast `json:"disk,omitempty"`
	// MinProberCount is the number of usable probers below which a sweep is refused.
	MinProberCount int `json:"min_prober_count"`
	// SchedulePending is true while a new leader has a schedule, but waits for its
	// probers before it decides NextSweepAt.
	SchedulePending bool `json:"schedule_pending"`
	// NextSweepAt is zero if the schedule is off, paused or pending.
	NextSweepAt time.Time `json:"next_sweep_at,omitzero"`
	// SchedulePaused is true from a restore until a client requests a sweep.
	SchedulePaused bool `json:"schedule_paused"`
	// DialErrors counts the probers' missing peer connections by cause.
	DialErrors map[string]int `json:"dial_errors,omitempty"`
	OptOuts    OptOutSummary  `json:"opt_outs"`
	// Sweep is nil unless a sweep is running.
	Sweep *Sweep `json:"sweep,omitempty"`
}

// Sweep is a sweep's record with, while it runs, its progress.
type Sweep struct {
	measurement.Sweep
	Progress *measurement.Progress `json:"progress,omitempty"`
}

// ProberState is the leader's assessment of a prober.
type ProberState string

// The states of a prober.
const (
	ProberHealthy      ProberState = "healthy"
	ProberOverloaded   ProberState = "overloaded"
	ProberUnresponsive ProberState = "unresponsive"
	ProberDrained      ProberState = "drained"
	// ProberNoConnections reaches none of its peers, although other probers do.
	ProberNoConnections ProberState = "no_connections"
	// ProberFlapping has repeatedly lost most of its peer connections.
	ProberFlapping ProberState = "flapping"
	// ProberHighLatency gets the leader's commands too late to use them.
	ProberHighLatency ProberState = "high_latency"
)

// Prober is the load of one prober.
type Prober struct {
	Name           string      `json:"name"`
	Region         string      `json:"region"`
	State          ProberState `json:"state"`
	OwnedPeers     int         `json:"owned_peers"`
	WitnessedPeers int         `json:"witnessed_peers"`
	Connections    int         `json:"connections"`
	// LagMilliseconds is the smoothed scheduling delay of the prober's process.
	LagMilliseconds float64 `json:"lag_ms"`
}

// Budget is the use of the marked-message budget.
type Budget struct {
	Limit int `json:"limit"`
	// CreditsInUse is the highest number of credits in use at any one peer.
	CreditsInUse int `json:"credits_in_use"`
	// LayersPerBatch is the layer count of the next batch.
	LayersPerBatch int `json:"layers_per_batch"`
}
