package coordinator

import "time"

// The leader's timers. The simulator applies them in virtual time.
const (
	// StepInterval is the period of the leader's loop.
	StepInterval = 10 * time.Millisecond
	// GuardGap separates the instant from the evidence on both sides of it.
	GuardGap = 50 * time.Millisecond
	// ReplanInterval is how often an engine without work is asked again, if no event arrives.
	ReplanInterval = 500 * time.Millisecond
	// DirectoryPollInterval is how often a running sweep reads the directory.
	DirectoryPollInterval = time.Second
	// SettleTimeout limits the wait for the last releases of an ended sweep. It is below the
	// API's timeout, because a cancellation waits for it.
	SettleTimeout = 6 * time.Second
)
