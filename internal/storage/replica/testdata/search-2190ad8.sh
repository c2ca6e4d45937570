#!/usr/bin/env bash
# Runs the exhaustive search on the unchanged code of 2190ad8, where it fails. The arguments are flags of go test.
set -euo pipefail
cd "$(git rev-parse --show-toplevel)"
package=internal/storage/replica
checkout=$(mktemp -d)
trap 'rm -rf "$checkout"' EXIT
git archive 2190ad8 | tar -x -C "$checkout"
cp "$package"/search*_test.go "$checkout/$package"
cat >"$checkout/$package/search_adapter_test.go" <<'GO'
package replica

import (
	"errors"
	"maps"
	"slices"
	"syscall"
)

// A refused connection starts a fence, as 30 s of silence do.
func sendQueries(l *loop) (err error) {
	for _, remote := range l.remotes {
		if !remote.link.isOpen() {
			remote.dialErr = syscall.ECONNREFUSED
		}
	}
	for _, id := range slices.Sorted(maps.Keys(l.remotes)) {
		err = errors.Join(err, l.requestReport(id))
	}
	return err
}

func resetSequences(l *loop) {
	l.queryCount = 0
	for _, remote := range l.remotes {
		remote.lastQuery, remote.fence.requestSequence = query{}, 0
	}
	for id, received := range l.recovery.reports {
		received.Sequence = 0
		l.recovery.reports[id] = received
	}
}
GO
go -C "$checkout" test "./$package" -run 'TestExhaustiveSearch$|TestKnownSchedules' "$@"
