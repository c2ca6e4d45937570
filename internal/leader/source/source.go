// Package source is the interface between the batch pipeline and the packages that give it batches
// of their own: the flood test, the canaries and the channel pairs. The engine gets the turns that they leave.
package source

import (
	"log/slog"
	"time"

	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/channel"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
)

// Source queues batches without layers. The pipeline calls the methods with an Entry for the frames of the source's kinds.
type Source interface {
	// OwnsKind reports whether the source queues the frames of kind.
	OwnsKind(kind Kind) bool
	// TakeTurn may queue a batch. It reports whether the sources of lower priority, and the engine, must leave the turn.
	TakeTurn(turn Turn, now time.Time) bool
	// PrepareRelease may shorten the frame, and reports whether it may start at startAt. The guard decides after that.
	PrepareRelease(frame *Entry, startAt, now time.Time) bool
	// SelectOrigins returns false to leave the choice among candidates to the pipeline. Only the
	// peers for which isAwaited is true can become candidates later.
	SelectOrigins(frame *Entry, candidates []measurement.PeerIndex, isAwaited func(measurement.PeerIndex) bool) ([]measurement.PeerIndex, bool)
	// RecordInjection precedes each group of grants for the frame, and RecordRelease follows the first.
	RecordInjection(frame *Entry, now time.Time)
	RecordRelease(frame *Entry, now time.Time)
	// RecordEchoes takes the length of the shortest echo of peers.
	RecordEchoes(frame *Entry, peers []measurement.PeerIndex, length int, now time.Time)
	// RecordSpread runs once for each leader, when the frame has first spread.
	RecordSpread(frame *Entry, now time.Time)
}

// Turn is the opportunity to queue the next batch.
type Turn struct {
	// ReleaseAt predicts the release of that batch.
	ReleaseAt time.Time
	Demand    measurement.ChannelDemand
	// IsEngineIdle is true if the engine has declined its latest turn.
	IsEngineIdle bool
}

// Pipeline stages, releases and follows batches within the budget.
type Pipeline interface {
	// ListEntries returns the batches that can still cause a message, and ListQueued the unreleased ones, in the order of release.
	ListEntries() []*Entry
	ListQueued() []*Entry
	// QueueFrame queues keys, which no probe may use before the frame has spread. QueueSeed queues a KindSeed on a new channel.
	QueueFrame(kind Kind, keys []measurement.Key, now time.Time) *Entry
	QueueSeed(now time.Time)
	// SaveEntry saves a change of the Record. AbandonEntry ends an unreleased batch.
	SaveEntry(entry *Entry)
	AbandonEntry(entry *Entry, now time.Time)
	// AllocateChannel returns a channel that no cluster has used. Its results are consecutive.
	AllocateChannel() uint64
	// DescribeRelay requires a released batch.
	DescribeRelay(entry *Entry) channel.Relay

	// IsCalibrated is true once the rules of the reachable peers are saved.
	IsCalibrated() bool
	// GetLimit returns the budget. LowerLimit takes the length of a short echo, and ApplyLimit a change by the calibrator.
	GetLimit() int
	LowerLimit(limit int)
	ApplyLimit()
	// PredictRelease estimates the start of a batch that is queued now, and CountFreeMessages the longest frame that fits at startAt.
	PredictRelease(now time.Time) time.Time
	CountFreeMessages(startAt time.Time) int
	// GetReleaseLead returns the time from the decision on a release to its start.
	GetReleaseLead() time.Duration

	// StartChain lets open batches continue the first channel of frame, and EndChain revokes that.
	StartChain(frame *Entry, startAt time.Time)
	EndChain(frame *Entry)
	// GetLatestChannelStart returns the predicted start of the latest new channel of an open batch, or that of RecordChannelStart.
	GetLatestChannelStart() time.Time
	RecordChannelStart(startAt time.Time)

	// AreClocksTested is false until enough batches have had every peer as an origin. PingWitnesses prepares that test.
	AreClocksTested() bool
	PingWitnesses(now time.Time)
}

// Base holds what every source uses, and implements the methods of Source that a source may omit.
type Base struct {
	Pipeline
	Sweep *measurement.Sweep
	// Pool also provides the peers, the grants and the saved state.
	Pool       *channel.Pool
	Guard      *budget.Guard
	Calibrator *calibrate.Calibrator
	Logger     *slog.Logger
}

// AllocateKeys returns the first keys of count new channels.
func (b *Base) AllocateKeys(count int) (keys []measurement.Key) {
	for range count {
		keys = append(keys, measurement.Key{Channel: b.AllocateChannel()})
	}
	return keys
}

// TakeTurn implements Source.
func (*Base) TakeTurn(Turn, time.Time) bool { return false }

// PrepareRelease implements Source.
func (*Base) PrepareRelease(*Entry, time.Time, time.Time) bool { return true }

// SelectOrigins implements Source.
func (*Base) SelectOrigins(*Entry, []measurement.PeerIndex, func(measurement.PeerIndex) bool) ([]measurement.PeerIndex, bool) {
	return nil, false
}

// RecordInjection implements Source.
func (*Base) RecordInjection(*Entry, time.Time) {}

// RecordRelease implements Source.
func (*Base) RecordRelease(*Entry, time.Time) {}

// RecordEchoes implements Source.
func (*Base) RecordEchoes(*Entry, []measurement.PeerIndex, int, time.Time) {}

// RecordSpread implements Source.
func (*Base) RecordSpread(*Entry, time.Time) {}
