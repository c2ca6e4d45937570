package replica

import "github.com/cockroachdb/pebble/v2/vfs"

// WrapWithoutFsync plants the bug "no-fsync" in a build without failpoints.
func WrapWithoutFsync(fs vfs.FS) vfs.FS { return noFsyncFS{fs} }
