package execute

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/platform/codec"
)

// Keys of the saved state. The prefix versions its format.
const (
	channelsKey     = "execute/v1/channels"
	countersKey     = "execute/v1/counters"
	flightKeyPrefix = "execute/v1/flight/"
	grantKeyPrefix  = "execute/v1/grant/"
)

func getFlightKey(id measurement.BatchID) string { return fmt.Sprintf("%s%020d", flightKeyPrefix, id) }
func getGrantKey(id budget.GrantID) string       { return fmt.Sprintf("%s%020d", grantKeyPrefix, id) }

// counters increase over all sweeps and leaders.
type counters struct {
	LastBatch    measurement.BatchID
	LastRenewal  measurement.BatchID
	LastGrant    budget.GrantID
	RestoreCount uint64
	// ControlledSweep is the latest sweep whose control test has passed.
	ControlledSweep measurement.SweepID
}

// Config holds what an executor starts from.
type Config struct {
	Fleet *Fleet
	Sweep measurement.Sweep
	// Anchor estimates cluster time. New advances it past every saved time.
	Anchor clock.Anchor
	// State is the accumulated result of TakeStateChanges of all earlier executors.
	State map[string][]byte
	// PredecessorStoppedAt is a local time after which no earlier executor saved state.
	PredecessorStoppedAt time.Time
	// RestoreCount changes when the store is restored from a backup.
	RestoreCount uint64
	// RosterChanges and LastResult describe the saved events of the sweep.
	RosterChanges []measurement.RosterChange
	LastResult    measurement.BatchID
}

// New returns an executor that starts config.Sweep, or resumes it.
func New(config Config, now time.Time) (*Executor, error) {
	settings := config.Sweep.Settings
	e := &Executor{
		fleet: config.Fleet, sweep: config.Sweep, anchor: config.Anchor,
		ledger: budget.NewLedger(settings.Budget), pacer: budget.NewPacer(settings.Budget, settings.MaxLinkDelay),
		placement: placement{limit: settings.Budget, proberFailureAt: now}, stateChanges: map[string]any{}, preparationTime: time.Second,
	}
	if len(config.RosterChanges) == 0 {
		e.placement.connectDeadline = now.Add(initialConnectTime)
	}
	for _, change := range config.RosterChanges {
		e.ApplyRosterChange(change, now)
	}
	e.placement.adoptConnections(e.fleet, e.sweep.ID)
	for _, m := range e.fleet.members {
		m.needsState = true
	}
	// Settled grants are not saved, and their credits are in use for one more window.
	quietTime := gossip.FloodWindow
	for _, key := range slices.Sorted(maps.Keys(config.State)) { // channels, then flights, then grants
		remainingTime, err := e.restoreEntry(key, config, now)
		if err != nil {
			return nil, fmt.Errorf("restore executor state %q: %w", key, err)
		}
		quietTime = max(quietTime, remainingTime)
	}
	if e.counters.RestoreCount != config.RestoreCount {
		// Probers can still hold observations of batches that the backup lacks. The time
		// in the upper bits keeps new IDs distinct from those, also after a second restore.
		restoredID := measurement.BatchID(e.anchor.Cluster.Unix())<<32 | measurement.BatchID(uint32(e.counters.LastBatch))
		e.counters.LastBatch, e.counters.RestoreCount = max(e.counters.LastBatch, restoredID), config.RestoreCount
		e.channels = nil // their next slots may have been used since the backup
		e.saveChannels(now)
	}
	e.quietUntil = config.PredecessorStoppedAt.Add(quietTime)
	return e, nil
}

// GetAnchor returns the mapping to cluster time that the executor uses.
func (e *Executor) GetAnchor() clock.Anchor { return e.anchor }

// TakeStateChanges returns the entries to save, atomically. A nil value deletes its key.
func (e *Executor) TakeStateChanges() (map[string][]byte, error) {
	changes := make(map[string][]byte, len(e.stateChanges))
	if len(e.stateChanges) > 0 {
		e.stateChanges[countersKey] = e.counters
	}
	for key, value := range e.stateChanges {
		changes[key] = nil
		if value != nil {
			data, err := codec.Marshal(value)
			if err != nil {
				return nil, fmt.Errorf("encode executor state %q: %w", key, err)
			}
			changes[key] = data
		}
	}
	clear(e.stateChanges)
	return changes, nil
}

func (e *Executor) saveFlight(f *flight) { e.stateChanges[getFlightKey(f.Batch.ID)] = &f.flightRecord }

// restoreEntry applies one saved entry. For an entry of an earlier sweep, it
// returns for how long that entry's messages can still count.
func (e *Executor) restoreEntry(key string, config Config, now time.Time) (time.Duration, error) {
	settleTime := e.sweep.Settings.MaxLinkDelay + gossip.FloodWindow
	switch data := config.State[key]; {
	case key == channelsKey:
		var records []channelRecord
		if err := codec.Unmarshal(data, &records); err != nil {
			return 0, err
		}
		e.restoreChannels(records, config.PredecessorStoppedAt)
	case key == countersKey:
		return 0, codec.Unmarshal(data, &e.counters)
	case strings.HasPrefix(key, flightKeyPrefix):
		var record flightRecord
		if err := codec.Unmarshal(data, &record); err != nil {
			return 0, err
		}
		if record.Batch.Sweep != e.sweep.ID {
			e.obsoleteKeys = append(e.obsoleteKeys, key)
			if !record.Batch.ReleasedAt.IsZero() && record.Batch.CheckedAt.IsZero() { // it may still be spreading
				settleTime += gossip.ChannelExpiry
			}
			return settleTime, nil
		}
		e.restoreFlight(record, config.LastResult, now)
	case strings.HasPrefix(key, grantKeyPrefix):
		var record grantRecord
		if err := codec.Unmarshal(data, &record); err != nil {
			return 0, err
		}
		f := e.findFlight(record.Batch)
		if f == nil {
			e.obsoleteKeys = append(e.obsoleteKeys, key)
			return budget.ReservationLifetime + settleTime, nil
		}
		g := f.addGrant(record, now)
		for _, write := range g.Writes {
			e.openWrite(f, g, write, now)
		}
	}
	return 0, nil
}

// restoreFlight resumes a released flight and abandons an unreleased one.
func (e *Executor) restoreFlight(record flightRecord, lastResult measurement.BatchID, now time.Time) {
	savedTime := clock.GetLater(record.Batch.ReleasedAt, record.Batch.CheckedAt)
	e.anchor = clock.Anchor{Local: now, Cluster: clock.GetLater(e.anchor.Convert(now), savedTime)}
	f := e.addFlight(record, now)
	f.restored, f.closed = true, f.Batch.ID <= lastResult
	if f.finished = f.closed || f.Batch.ReleasedAt.IsZero(); f.Batch.ReleasedAt.IsZero() {
		if !f.IsRenewal {
			e.removeChannel(f.Slot.Channel, now) // its release leaves a gap
		}
		return
	}
	// The times of the release are bounded again from what the probers report.
	f.release = e.pacer.AddRelease(f.shape, e.anchor.ConvertToLocal(f.Batch.ReleasedAt))
	for index := range f.Batch.PeerCount {
		f.peers[index].staged = true
	}
	for _, peer := range f.Unstaged {
		f.peers[peer].staged = false
	}
	if f.isChecked() {
		f.checkAt = now
	}
}
