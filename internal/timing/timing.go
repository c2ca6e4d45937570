// Package timing holds the durations of the leader and the probers that depend on each
// other. Its test states the dependencies.
package timing

import (
	"time"

	"gossipmap/gossip"
)

// MaxClockDriftInverse bounds the relative drift of two monotonic clocks: 1 part in 1,000.
const MaxClockDriftInverse = 1000

// Periods.
const (
	// LeaderTick is the period of the leader's event loop.
	LeaderTick = 10 * time.Millisecond
	// ProberTick bounds the delay of a prober's update.
	ProberTick = 20 * time.Millisecond
	// MaintenanceInterval is how often a prober runs the timers of its connections.
	MaintenanceInterval = 100 * time.Millisecond
	// HeartbeatInterval and CommandInterval are the longest silences of a prober and a leader.
	HeartbeatInterval = 100 * time.Millisecond
	CommandInterval   = 500 * time.Millisecond
	// DirectoryPollInterval is how often a running sweep reads the directory.
	DirectoryPollInterval = time.Second
	// ReplanInterval is how often an engine without work is asked again, if no event arrives.
	ReplanInterval = 250 * time.Millisecond
)

// Failure detection.
const (
	// A prober that has been silent for SuspectTimeout gets no new grant. After
	// TakeoverTimeout another prober repeats its open writes. After ReassignTimeout its peers move.
	SuspectTimeout  = 200 * time.Millisecond
	TakeoverTimeout = 600 * time.Millisecond
	ReassignTimeout = time.Second
	// MaxTimeoutExtension limits how far a delay of most probers extends those timeouts.
	MaxTimeoutExtension = 4 * time.Second
	// RegistrationTime is how long a new leader gives probers to open their sessions.
	RegistrationTime = 600 * time.Millisecond
	// ReadinessTimeout is the silence of the leader after which a prober is not ready.
	ReadinessTimeout = 5 * time.Second
	// LeaderTimeout ends a silent session. After it a prober accepts a lower term too,
	// because a cluster restored from a backup can have one. That is safe: a deposed
	// leader cannot save, and so cannot send, a new grant.
	LeaderTimeout = 15 * time.Second
	// StartTimeout is how long a new sweep waits for enough probers, and CapacityTimeout
	// how long a running one waits for probers or peers to return.
	StartTimeout    = 3 * time.Second
	CapacityTimeout = time.Minute
)

// Peer connections.
const (
	DialTimeout       = 10 * time.Second
	MinRedialInterval = 250 * time.Millisecond
	MaxRedialInterval = time.Second
	KeepaliveInterval = gossip.IdleTimeout / 3
	// AnswerTimeout is how long a query may stay unanswered before its connection is
	// unusable. After CloseTimeout the connection is replaced.
	AnswerTimeout = 3 * time.Second
	CloseTimeout  = 20 * time.Second
)

// Sweeps.
const (
	// SettleTimeout limits the wait for the last releases of an ended sweep. It is below the
	// API's timeout, because the next request waits for it.
	SettleTimeout = 6 * time.Second
)
