package execute

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/sweep/calibrate"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

// savedState holds the saved records, and the changes that the next save includes.
type savedState struct {
	counters counters
	record   sweepRecord
	changes  state.Changes
}

// counters outlast sweeps and leaders.
type counters struct {
	LastBatch    measurement.BatchID
	LastGrant    control.GrantID
	LastChannel  uint32
	ClusterID    uint32
	RestoreCount uint64
}

// sweepRecord is what an executor has learned of its sweep.
type sweepRecord struct {
	Sweep            measurement.SweepID
	Tail             budget.Tail
	LastHorizonBatch measurement.BatchID
	BatchCount       int
	Cost             uint64
	// KeyCounts maps each channel to its charged keys.
	KeyCounts map[uint64]int `cbor:",omitempty"`
}

// Config holds what an executor starts from.
type Config struct {
	Fleet       *fleet.Fleet
	Sweep       measurement.Sweep
	Preparation protocol.Preparation
	Logger      *slog.Logger
	// Anchor estimates cluster time. New advances it past every saved time.
	Anchor clock.Anchor
	// State is the accumulated result of TakeStateChanges of all earlier executors.
	State map[string][]byte
	// PredecessorStoppedAt is a local time after which no earlier executor saved state.
	PredecessorStoppedAt time.Time
	// RestoreCount changes when the store is restored from a backup.
	RestoreCount uint64
	Random       *rand.Rand
	// RosterChanges, Calibrations, LastResult and LastHorizonBatch describe the saved events of the sweep.
	RosterChanges                []measurement.RosterChange
	Calibrations                 []*measurement.Calibration
	LastResult, LastHorizonBatch measurement.BatchID
}

// New returns an executor that starts config.Sweep, or resumes it.
func New(config Config, now time.Time) (*Executor, error) {
	e := assembleExecutor(config, now)
	for _, calibration := range config.Calibrations {
		e.ApplyCalibration(calibration)
	}
	if err := e.restoreRecords(config, now); err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(config.State)) { // batches precede their grants
		if err := e.restoreEntry(key, config, now); err != nil {
			return nil, err
		}
	}
	e.applyLimits(now)
	e.hasSeed = e.rules.isReady || e.record.BatchCount > 0
	err := e.calibration.startCalibrator(config, now)
	e.calibrator, e.releaser.calibrator = e.calibration.calibrator, e.calibration.calibrator
	e.sourceBase.Calibrator = e.calibrator
	e.issuer.Ledger.IsBlocked = e.calibrator.MayBeAlias
	return e, err
}

// assembleExecutor gives each part its dependencies.
func assembleExecutor(config Config, now time.Time) *Executor {
	queue, saved, schedule := &batchQueue{}, &savedState{changes: state.Changes{}}, &releaseSchedule{fleet: config.Fleet}
	placement := config.Fleet.NewPlacement(config.Sweep.ID, config.RosterChanges, now)
	issuer := &grant.Issuer{Fleet: config.Fleet, Sweep: config.Sweep.ID, Changes: saved.changes, LastID: &saved.counters.LastGrant}
	e := &Executor{
		batchQueue: queue, savedState: saved, releaseSchedule: schedule, placement: placement, issuer: issuer,
		sweep: config.Sweep, preparation: config.Preparation, anchor: config.Anchor, logger: config.Logger,
		rules: newPeerRules(config.Sweep.Settings.Budget, len(placement.Roster.Peers)), backoff: calibrate.Backoff{Random: config.Random},
		// Ended grants are not saved, and their credits are in use for one more window.
		quietUntil: config.PredecessorStoppedAt.Add(timing.CreditReturn),
	}
	queue.pool = &channel.Pool{Issuer: issuer, Placement: placement, Tested: &e.rules.tested}
	schedule.channels = queue.pool
	e.stager = stager{batchQueue: queue, releaseSchedule: schedule, placement: placement, issuer: issuer, rules: &e.rules}
	e.releaser = releaser{
		batchQueue: queue, savedState: saved, releaseSchedule: schedule, sweep: &e.sweep, anchor: &e.anchor, logger: e.logger,
		placement: placement, issuer: issuer, rules: &e.rules, clockTest: clockTest{epoch: -1},
	}
	e.checker = checker{batchQueue: queue, savedState: saved, releaseSchedule: schedule, sweep: &e.sweep, anchor: &e.anchor, placement: placement}
	e.calibration = calibrationHost{
		batchQueue: queue, savedState: saved, sweep: &e.sweep, anchor: &e.anchor, placement: placement, issuer: issuer, rules: &e.rules, needsSeed: e.needsSeed,
	}
	return e
}

// GetAnchor returns the mapping to cluster time that the executor uses.
func (e *Executor) GetAnchor() clock.Anchor { return e.anchor }

// TakeStateChanges returns the entries to save, atomically. A nil value deletes its key.
func (e *Executor) TakeStateChanges() (map[string][]byte, error) {
	if len(e.changes) > 0 {
		e.changes[state.CountersKey] = e.counters
	}
	return e.changes.TakeEncoded()
}

func (s *savedState) saveBatch(b *batch) {
	record := batchRecord{b.Record, b.progressRecord}
	record.Batch.Plan = measurement.Plan{Origins: b.Batch.Origins}
	s.changes[state.MakeKey(state.BatchPrefix, b.Batch.ID)] = record
}

func (e *Executor) restoreRecords(config Config, now time.Time) error {
	if err := errors.Join(state.DecodeValue(config.State, state.CountersKey, &e.counters), state.DecodeValue(config.State, state.SweepKey, &e.record)); err != nil {
		return err
	}
	areChannelsUsable := e.record.Sweep == e.sweep.ID && e.counters.RestoreCount == config.RestoreCount
	if e.record.Sweep != e.sweep.ID {
		e.record = sweepRecord{Sweep: e.sweep.ID}
	}
	if e.counters.RestoreCount != config.RestoreCount {
		// Probers can still hold observations of batches that the backup lacks. The time
		// in the upper bits keeps new IDs distinct from those, also after a second restore.
		restoredID := measurement.BatchID(e.anchor.Convert(now).Unix())<<32 | measurement.BatchID(uint32(e.counters.LastBatch))
		e.counters.LastBatch, e.counters.RestoreCount = max(e.counters.LastBatch, restoredID), config.RestoreCount
		// The next channels and slots may have been used since the backup.
		e.counters.LastGrant, e.counters.ClusterID = max(e.counters.LastGrant, control.GrantID(restoredID)), 0
	}
	e.counters.ClusterID = cmp.Or(e.counters.ClusterID, max(1, config.Random.Uint32()))
	e.counters.LastGrant += 1 << 32 // skips the IDs of earlier grants without messages, which are not saved
	e.changes[state.SweepKey] = &e.record
	return e.startSources(config, areChannelsUsable)
}

// restoreEntry applies one saved batch or grant. For one of an earlier sweep, it waits until
// that entry's messages can no longer count.
func (e *Executor) restoreEntry(key string, config Config, now time.Time) error {
	discardAfter := func(duration time.Duration, keys ...string) {
		settledAt := config.PredecessorStoppedAt.Add(duration + e.sweep.Settings.AbsenceHorizon + gossip.FloodWindow)
		e.obsoleteKeys, e.quietUntil = append(e.obsoleteKeys, keys...), clock.GetLater(e.quietUntil, settledAt)
	}
	switch {
	case strings.HasPrefix(key, state.BatchPrefix):
		var record batchRecord
		if err := state.DecodeValue(config.State, key, &record); err != nil {
			return err
		}
		planKey := state.MakeKey(state.PlanPrefix, record.Batch.ID)
		switch {
		case record.Batch.Sweep == e.sweep.ID:
			return e.restoreBatch(record, config, now)
		case record.Batch.ReleasedAt.IsZero():
			e.obsoleteKeys = append(e.obsoleteKeys, key, planKey)
		case record.HasSpread:
			discardAfter(0, key, planKey)
		default:
			discardAfter(gossip.ChannelExpiry, key, planKey)
		}
	case strings.HasPrefix(key, state.StandingPrefix):
		var record grant.StandingRecord
		if err := state.DecodeValue(config.State, key, &record); err != nil {
			return err
		}
		e.issuer.RestoreStandingGrant(record, config.PredecessorStoppedAt, now)
	case strings.HasPrefix(key, state.GrantPrefix):
		var record grant.Record
		if err := state.DecodeValue(config.State, key, &record); err != nil {
			return err
		}
		if record.Sweep == e.sweep.ID {
			e.restoreGrant(record, now)
		} else {
			discardAfter(timing.GrantLifetime, key)
		}
	}
	return nil
}

// restoreBatch resumes a released batch and abandons an unreleased one.
func (e *Executor) restoreBatch(record batchRecord, config Config, now time.Time) error {
	var plan measurement.Plan
	if err := state.DecodeValue(config.State, state.MakeKey(state.PlanPrefix, record.Batch.ID), &plan); err != nil {
		return err
	}
	b := &batch{
		Entry: source.Entry{Record: record.Record, State: source.Staging, IsRestored: true}, progressRecord: record.progressRecord, hadSpread: record.HasSpread,
		source: e.findSource(record.Kind), roles: newRoleTable(plan.Layers, record.PaddingCount, e.rules.bumps, e.rules.getLowestBump()),
	}
	plan.Origins = b.Batch.Origins
	b.Batch.Plan, b.peers, e.batches = plan, make([]peerProgress, len(e.rules.bumps)), append(e.batches, b)
	if b.Batch.ReleasedAt.IsZero() {
		e.abandonBatch(b, now)
		return nil
	}
	savedTime := clock.GetLater(b.Batch.ReleasedAt, b.Batch.CheckedAt)
	e.anchor = clock.Anchor{Local: now, Cluster: clock.GetLater(e.anchor.Convert(now), savedTime)}
	for index := range b.Batch.PeerCount {
		b.peers[index].isStaged = true
	}
	for _, peer := range b.Unstaged {
		b.peers[peer].isStaged = false
	}
	// The times of the release are bounded again from what the probers report.
	startAt := e.anchor.ConvertToLocal(b.Batch.ReleasedAt)
	e.releaser.startSpreading(b, &budget.Release{Load: b.measureLoad(len(b.peers)), StartAt: startAt, LastEchoAt: startAt}, now)
	switch {
	case b.IsVoid || b.Batch.ID <= config.LastHorizonBatch:
		b.State = source.Finished
	case b.Batch.ID <= config.LastResult && b.isProbe():
		b.State = source.AwaitingHorizon
	case !b.Batch.CheckedAt.IsZero():
		b.State = source.Checking
	}
	return nil
}

func (e *Executor) restoreGrant(record grant.Record, now time.Time) {
	b := e.findBatch(cmp.Or(record.Batch, record.FrameBatch))
	if b == nil {
		e.issuer.Restore(record, func(grant.Result) {}, now)
		return
	}
	if record.Markers != nil {
		b.markers.restoreGrant(e.issuer, record, now)
		return
	}
	restored := e.issuer.Restore(record, b.applyWriteResult, now)
	for _, write := range record.Writes {
		b.recordWrite(restored, write)
		b.peers[write.Peer].stagingCount += 2 // ended grants may have had the same versions
	}
}

// ListExpectedObservations returns the IDs of the observations that batches without
// a result have requested. A new leader passes the saved ones to AddObservation.
func (c *Config) ListExpectedObservations() []measurement.ObservationID {
	var ids []measurement.ObservationID
	for key := range c.State {
		var record batchRecord
		if strings.HasPrefix(key, state.BatchPrefix) && state.DecodeValue(c.State, key, &record) == nil && record.Batch.ID > c.LastResult { // New reports an error
			for name := range record.Checks {
				ids = append(ids, (&measurement.Observation{Sweep: c.Sweep.ID, Batch: record.Batch.ID, Prober: name}).ID())
			}
		}
	}
	slices.Sort(ids)
	return ids
}
