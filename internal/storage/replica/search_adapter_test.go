package replica

import "errors"

// These are the only calls of the search that differ in earlier releases. See testdata/search-release.sh.

func sendQueries(l *loop) error { return l.pollMembers() }

func newSearchLink(l *loop, queue chan frame) *link {
	return &link{ctx: l.ctx, queue: queue, appendQueue: queue}
}

func applyTrustDisk(l *loop) error { return l.trustDisk() }

func refreshAddresses(l *loop) error { return errors.Join(l.refreshView(), l.adoptRestoredTerm()) }

func handleUnlinkedFrame(l *loop, received frame) error { return l.receiveUnlinkedFrame(received) }

// resetSequences merges states that differ only in their counters. No query or report may be in flight.
func resetSequences(l *loop) {
	l.recovery.round = 0
	for id, received := range l.recovery.reports {
		received.Sequence, received.CheckpointIndex, received.Checkpoint, received.View = 0, 0, nil, nil
		if !l.recovery.needsClaim {
			received.LinkedIDs = nil
		}
		l.recovery.reports[id] = received
	}
	if l.isCaughtUp { // the indexes are read again only after a divergence, which fails the search
		l.catchUpIndex = 1
		for _, remote := range l.remotes {
			remote.matchedIndex = 0
		}
	}
}
