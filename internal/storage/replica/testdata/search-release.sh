#!/usr/bin/env bash
# Runs the exhaustive search on the unchanged code of an earlier release, where it fails.
# Usage: search-release.sh 2190ad8|6429855|f7c0453 [flags of go test]
set -euo pipefail
cd "$(git rev-parse --show-toplevel)"
commit=$1
shift
package=internal/storage/replica
checkout=$(mktemp -d)
trap 'rm -rf "$checkout"' EXIT
git archive "$commit" | tar -x -C "$checkout"
find "$package" -name 'search*_test.go' ! -name search_adapter_test.go -exec cp {} "$checkout/$package" \;
[ "$commit" != f7c0453 ] || sed -i.orig 's/{ l.trustDisk() }/error { l.trustDisk(); return nil }/' "$checkout/$package/search_adapter_test.go"
[ "$commit" = f7c0453 ] || cat >"$checkout/$package/search_address_adapter_test.go" <<'GO'
package replica

import (
	"context"
	"net"
)

func newSearchLink(l *loop, queue chan frame) *link { return &link{ctx: l.ctx, queue: queue} }

func applyTrustDisk(l *loop) error { l.recovery.hasTarget = l.log.last.Index > 0; return nil }

// The search opens the links itself, so the dialers end at once.
func refreshAddresses(l *loop) error {
	running := l.ctx
	cancelled, cancel := context.WithCancel(running)
	cancel()
	l.ctx, l.config.Dial = cancelled, func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	defer func() { l.tasks.Wait(); l.ctx = running }()
	return l.updateDialers()
}

func handleUnlinkedFrame(*loop, frame) error { return nil }
GO
[ "$commit" != 2190ad8 ] || cat >"$checkout/$package/search_adapter_test.go" <<'GO'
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
