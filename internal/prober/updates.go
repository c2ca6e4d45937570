package prober

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
)

// updateLog holds the updates of all active batches, so that a new leader can
// be told what its predecessor knew. An update in history is immutable.
type updateLog struct {
	history, unsent []*control.Update
	resendHistory   bool
}

// addEvent merges an event into the unsent update of the same kind, batch and grant, and returns that update.
func (l *updateLog) addEvent(kind control.UpdateKind, batch measurement.BatchID, grant budget.GrantID, at time.Duration, peers ...measurement.PeerIndex) *control.Update {
	index := slices.IndexFunc(l.unsent, func(u *control.Update) bool { return u.Kind == kind && u.Batch == batch && u.Grant == grant })
	if index < 0 {
		index = len(l.unsent)
		l.unsent = append(l.unsent, &control.Update{Kind: kind, Batch: batch, Grant: grant})
	}
	update := l.unsent[index]
	update.Peers, update.At = append(update.Peers, peers...), max(update.At, at)
	return update
}

// addAnswer reports the answer to the query of batchRecorder.buildRequest.
func (l *updateLog) addAnswer(batch measurement.BatchID, grant budget.GrantID, at time.Duration, peer measurement.PeerIndex, held []bool) {
	l.addEvent(control.UpdateAnswered, batch, grant, at, peer)
	if !slices.Contains(held[1:], false) {
		l.addEvent(control.UpdateStaged, batch, 0, at, peer)
	}
	if held[0] {
		l.addEvent(control.UpdateReleased, batch, 0, at, peer)
	}
}

// addEcho passes a relayed frame to the recorders, and reports what is new in it.
func (l *updateLog) addEcho(batches []*batchRecorder, peer measurement.PeerIndex, connection uint32, messages []gossip.Message, at time.Duration) {
	for _, batch := range batches {
		released, hits := batch.recordEcho(peer, connection, messages, at)
		if released {
			l.addEvent(control.UpdateReleased, batch.Batch, 0, at, peer)
		}
		if len(hits) > 0 {
			update := l.addEvent(control.UpdateHit, batch.Batch, 0, at)
			update.Hits = append(update.Hits, hits...)
		}
	}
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

// retainBatches discards the updates of all other batches.
func (l *updateLog) retainBatches(batches []measurement.BatchID) {
	isInactive := func(update *control.Update) bool { return !slices.Contains(batches, update.Batch) }
	l.history, l.unsent = slices.DeleteFunc(l.history, isInactive), slices.DeleteFunc(l.unsent, isInactive)
}
