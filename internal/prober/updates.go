package prober

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
)

// UpdateLog holds the updates of all active batches, so that a new leader can
// be told what its predecessor knew. An update in history is immutable.
type UpdateLog struct {
	history, unsent []*control.Update
	resendHistory   bool
}

// Add merges an event into the unsent update of the same kind, batch and grant, and returns that update.
func (l *UpdateLog) Add(kind control.UpdateKind, batch measurement.BatchID, grant budget.GrantID, at time.Duration, peers ...measurement.PeerIndex) *control.Update {
	index := slices.IndexFunc(l.unsent, func(u *control.Update) bool { return u.Kind == kind && u.Batch == batch && u.Grant == grant })
	if index < 0 {
		index = len(l.unsent)
		l.unsent = append(l.unsent, &control.Update{Kind: kind, Batch: batch, Grant: grant})
	}
	update := l.unsent[index]
	update.Peers, update.At = append(update.Peers, peers...), max(update.At, at)
	return update
}

// AddAnswer reports the answer to the query of BatchRecorder.BuildRequest.
func (l *UpdateLog) AddAnswer(batch measurement.BatchID, grant budget.GrantID, at time.Duration, peer measurement.PeerIndex, held []bool) {
	l.Add(control.UpdateAnswered, batch, grant, at, peer)
	if !slices.Contains(held[1:], false) {
		l.Add(control.UpdateStaged, batch, 0, at, peer)
	}
	if held[0] {
		l.Add(control.UpdateReleased, batch, 0, at, peer)
	}
}

// AddEcho passes a relayed frame to the recorders, and reports what is new in it.
func (l *UpdateLog) AddEcho(batches []*BatchRecorder, peer measurement.PeerIndex, connection uint32, messages []gossip.Message, at time.Duration) {
	for _, batch := range batches {
		released, hits := batch.recordEcho(peer, connection, messages, at)
		if released {
			l.Add(control.UpdateReleased, batch.Batch, 0, at, peer)
		}
		if len(hits) > 0 {
			update := l.Add(control.UpdateHit, batch.Batch, 0, at)
			update.Hits = append(update.Hits, hits...)
		}
	}
}

// HasUnsent reports whether an update was added since the last TakeUnsent.
func (l *UpdateLog) HasUnsent() bool { return len(l.unsent) > 0 }

// requeueHistory makes the next TakeUnsent return the history too.
func (l *UpdateLog) requeueHistory() { l.resendHistory = true }

// TakeUnsent returns the updates for the next heartbeat.
func (l *UpdateLog) TakeUnsent() []*control.Update {
	updates := l.unsent
	l.history, l.unsent = append(l.history, l.unsent...), nil
	if l.resendHistory {
		updates, l.resendHistory = slices.Clone(l.history), false
	}
	return updates
}

// RetainBatches discards the updates of all other batches.
func (l *UpdateLog) RetainBatches(batches []measurement.BatchID) {
	isInactive := func(update *control.Update) bool { return !slices.Contains(batches, update.Batch) }
	l.history, l.unsent = slices.DeleteFunc(l.history, isInactive), slices.DeleteFunc(l.unsent, isInactive)
}
