package replica

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WrapWithoutFsync plants the bug "no-fsync" in a build without failpoints.
func WrapWithoutFsync(fs vfs.FS) vfs.FS { return noFsyncFS{fs} }

// HasActiveOverride reports whether the latest move of name has an override that is not revoked.
func (n *Node) HasActiveOverride(ctx context.Context, name string) (isActive bool, err error) {
	err = n.current.Load().awaitResult(ctx, func(l *loop, result chan<- error) {
		isActive = l.view.Moves[l.names.getID(name)].hasActiveOverride()
		result <- nil
	})
	return isActive, err
}
