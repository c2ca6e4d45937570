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
	// ProberTick bounds the delay of a scheduled write, and UpdateInterval that of a prober's update.
	UpdateInterval = 50 * time.Millisecond
	ProberTick     = 20 * time.Millisecond
	// MaintenanceInterval is how often a prober runs the timers of its connections.
	MaintenanceInterval = 100 * time.Millisecond
	// HeartbeatInterval and CommandInterval are the longest silences of a prober and a leader.
	HeartbeatInterval = 100 * time.Millisecond
	CommandInterval   = 500 * time.Millisecond
	// DirectoryPollInterval is how often a running sweep reads the directory.
	DirectoryPollInterval = time.Second
	// OptOutPollInterval is how often every coordinator reads its opt-out file.
	OptOutPollInterval = 500 * time.Millisecond
	// FollowInterval is how often a follower applies the new events of the running sweep.
	FollowInterval = 250 * time.Millisecond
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
	// DeadRedialInterval replaces MaxRedialInterval for an entry that has never accepted a connection.
	DeadRedialInterval = time.Minute
	KeepaliveInterval  = gossip.IdleTimeout / 3
	// AnswerTimeout is how long a query may stay unanswered before its connection is
	// unusable. After CloseTimeout the connection is replaced.
	AnswerTimeout = 3 * time.Second
	CloseTimeout  = 20 * time.Second
)

// The message budget. docs/budget.md has the argument.
const (
	// CreditReturn is the flood window with an allowance for clock drift.
	CreditReturn = gossip.FloodWindow + 5*time.Millisecond
	// Lease is how long after its latest heartbeat a prober may use a grant. It has room to
	// wait for CreditReturn, and is extended like the timeouts of failure detection.
	Lease = 2500 * time.Millisecond
	// GrantTimeout is the time from the end of a lease until an open write counts as stalled.
	GrantTimeout = time.Second
	// StalledWriteLifetime is how long after the lease a frame can still arrive. If it stalls
	// for longer, the peer closes the idle connection. The margin is for the path's delay.
	StalledWriteLifetime = gossip.IdleTimeout + 2*time.Second
	// GrantLifetime bounds the time from a grant to the return of its last credit.
	GrantLifetime = Lease + MaxTimeoutExtension + StalledWriteLifetime + CreditReturn
	// MinBurstSlack is the least excess of the time between two bursts over the flood window.
	MinBurstSlack = 20 * time.Millisecond
	// MinHitReserve is the least time for which a sink role counts after its release has spread.
	MinHitReserve = 1100 * time.Millisecond
	// AbsenceHorizon is the link delay up to which every absence holds, unless the operator assumes more.
	AbsenceHorizon = 10 * time.Second
)

// Standing grants. docs/budget.md has the argument.
const (
	// A standing grant is active from StandingDelay after the latest command, for at most StandingDuration from its issue.
	StandingDelay    = 3 * time.Second
	StandingDuration = 11 * time.Minute
	// StandingLease is how long after a query without the fence a prober may send.
	StandingLease = 4 * time.Second
	// MaxClockError bounds the error of a conversion between the clocks of the leader and of a prober that gets grants.
	MaxClockError = MaxTimeoutExtension / 2
	// StandingLifetime bounds the time from a standing grant to the arrival of its last frame.
	StandingLifetime = MaxClockError + StandingDuration + StandingDuration/MaxClockDriftInverse + StalledWriteLifetime
)

// Batches.
const (
	// ConnectTimeout is how long the first batch waits after the latest new connection.
	ConnectTimeout = 700 * time.Millisecond
	// ReconnectTimeout is how long batches wait for peers that lost both probers.
	ReconnectTimeout = 8 * time.Second
	// StagingTime is the usual time from a plan to its release.
	StagingTime = 1150 * time.Millisecond
	// StagingTimeout is how long a release waits for unstaged peers after the last
	// confirmation. It allows for one takeover and the end of a lease.
	StagingTimeout = 5 * time.Second
	// MaxStagedTime is the age at which an unreleased batch is abandoned.
	MaxStagedTime = 40 * time.Second
	// WaveTime is how long staging and checks stay away from the start of a release. Their
	// traffic would delay the echoes from which link delays are measured.
	WaveTime = 250 * time.Millisecond
	// MaxSendWindow limits the time over which staging and checks are spread after that.
	MaxSendWindow = 700 * time.Millisecond
	// A release is injected at the peers that have not echoed it once it is MinSpreadTime old
	// and no echo has been reported for StragglerTimeout, and at MaxSpreadTime in any case.
	MinSpreadTime    = 600 * time.Millisecond
	StragglerTimeout = 200 * time.Millisecond
	MaxSpreadTime    = 5 * time.Second
	// MaxCheckDelay limits how long a check waits for the end of a wave.
	MaxCheckDelay = time.Second
	// ObservationTimeout is how long a batch waits for a responsive prober's observation.
	ObservationTimeout = 6 * time.Second
)

// Sweeps.
const (
	// SettleTimeout limits the wait for the last releases of an ended sweep. It is below the
	// API's timeout, because the next request waits for it.
	SettleTimeout = 6 * time.Second
)
