//go:build failpoints

package failpoint

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// crashExitCode is the status that a shell reports for SIGKILL.
const crashExitCode = 137

// IsActive reports whether GOSSIPMAP_FAILPOINTS lists name.
func IsActive(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("GOSSIPMAP_FAILPOINTS"), ","), name)
}

// CrashAt exits without running deferred calls or flushing buffers if name is active.
func CrashAt(name string) {
	if IsActive(name) {
		fmt.Fprintf(os.Stderr, "failpoint %q: crashing\n", name)
		os.Exit(crashExitCode)
	}
}
