package replica

// These are the only calls of the search that differ in 2190ad8. See testdata/search-2190ad8.sh.

func sendQueries(l *loop) error { return l.pollMembers() }

// resetSequences merges states that differ only in their counters. No query or report may be in flight.
func resetSequences(l *loop) {
	l.recovery.round = 0
	for id, received := range l.recovery.reports {
		received.Sequence, received.CheckpointIndex, received.Checkpoint = 0, 0, nil
		l.recovery.reports[id] = received
	}
	if l.isCaughtUp { // the indexes are read again only after a divergence, which fails the search
		l.catchUpIndex = 1
		for _, remote := range l.remotes {
			remote.matchedIndex = 0
		}
	}
}
