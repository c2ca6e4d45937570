package prober

import (
	"slices"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// updateLog holds the updates of all active batches, so that a new leader can
// be told what its predecessor knew. An update in history is immutable.
type updateLog struct {
	history, unsent []*control.Update
	resendHistory   bool
}

// addEvent merges an event into the unsent update of the same kind, batch and grant, and returns that update.
func (l *updateLog) addEvent(kind control.UpdateKind, batch measurement.BatchID, grant control.GrantID, at time.Duration, peers ...measurement.PeerIndex) *control.Update {
	index := slices.IndexFunc(l.unsent, func(u *control.Update) bool {
		return u.Kind == kind && u.Batch == batch && u.Grant == grant && (at-u.FirstAt).Abs() < getResolution(kind)
	})
	if index < 0 {
		index = len(l.unsent)
		l.unsent = append(l.unsent, &control.Update{Kind: kind, Batch: batch, Grant: grant, FirstAt: at})
	}
	update := l.unsent[index]
	update.Peers, update.FirstAt, update.At = append(update.Peers, peers...), min(update.FirstAt, at), max(update.At, at)
	return update
}

// hasUnsent reports whether an update was added since the last takeUnsent.
func (l *updateLog) hasUnsent() bool { return len(l.unsent) > 0 }

// requeueHistory makes the next takeUnsent return the history too.
func (l *updateLog) requeueHistory() { l.resendHistory = true }

// takeUnsent returns the updates for the next heartbeat.
func (l *updateLog) takeUnsent() []*control.Update {
	updates := l.unsent
	l.history, l.unsent = append(l.history, l.unsent...), nil
	if l.resendHistory {
		updates, l.resendHistory = slices.Clone(l.history), false
	}
	return updates
}

// discardInactive keeps the updates of batches, and those of exchanges whose credits can still be reserved.
func (l *updateLog) discardInactive(batches []measurement.BatchID, now time.Duration) {
	l.history = slices.DeleteFunc(l.history, func(update *control.Update) bool {
		return !slices.Contains(batches, update.Batch) && (update.Batch != 0 || now-update.At > timing.GrantLifetime)
	})
}
