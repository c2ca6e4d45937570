package protocol

import (
	"context"
	"time"
)

// Preparer runs in the leading coordinator, for a protocol whose messages depend on the
// state of the network or have a cost. It is safe for concurrent use.
type Preparer interface {
	// PrepareSweep precedes a sweep's first message. An error is the public reason of a refusal.
	// ctx ends with the sweep.
	PrepareSweep(ctx context.Context) (Preparation, error)
	// FinishSweep follows the end of a prepared sweep, whatever its outcome. A new leader repeats
	// a call that has not succeeded. Unless a later sweep has been prepared, nil means that the clean-up is complete.
	FinishSweep(ctx context.Context) error
}

// Preparation is saved with its sweep, so it survives a change of leader.
type Preparation struct {
	// Parameters is passed to the SweepConfigurer of every prober.
	Parameters []byte
	// ChannelLimit is the number of channels that the sweep may use, or 0 for any number.
	ChannelLimit int
	// KeyCost is the cost of each release and each layer, in CostUnit. A sweep is refused
	// before its cost exceeds CostLimit, unless that is 0.
	KeyCost, CostLimit uint64
	CostUnit           string
	// InitialCost is the cost of the preparation. It counts toward CostLimit and the reported cost.
	InitialCost uint64
	// State is only saved, and passed to a UsageRecorder.
	State []byte
}

// UsageRecorder is implemented by a Preparer that must know which messages a sweep can have left in the peers.
// It requires a KeyCost above 0.
type UsageRecorder interface {
	// RecordUsage describes the latest prepared sweep, if any, before each PrepareSweep, ResumeSweep and FinishSweep,
	// and before the first message of each batch. keyCounts maps each channel to its releases and layers, including those of
	// batches that were staged and never released. keyCounts and preparation.State are nil once
	// FinishSweep has succeeded. It must not block. An error is only logged.
	RecordUsage(preparation Preparation, keyCounts map[uint64]int) error
}

// SweepGuard is implemented by a Preparer whose limits or preconditions can change during a sweep.
// An error of either method is the public reason of a refusal.
type SweepGuard interface {
	// ResumeSweep applies this coordinator's limits to the preparation of a running sweep. It must not block.
	ResumeSweep(saved Preparation) (Preparation, error)
	// CheckSweep is called every few seconds while the sweep runs.
	CheckSweep(ctx context.Context) error
}

// OutageGuard is implemented by a Preparer whose preconditions can be lost while a sweep has no leader, or its leader is paused.
type OutageGuard interface {
	// CheckOutage precedes the first message of a resumed sweep, whose latest saved event was at lastEventAt.
	// For a SweepGuard, it also precedes the first message after a pause of the leader that began at lastEventAt.
	// It may block until ctx ends with the sweep. An error is the public reason of a refusal.
	CheckOutage(ctx context.Context, lastEventAt time.Time) error
}

// SweepConfigurer is implemented by a Dialer that needs Preparation.Parameters.
type SweepConfigurer interface {
	// ConfigureSweep precedes every other call of a sweep. It must not block.
	ConfigureSweep(parameters []byte) error
}
