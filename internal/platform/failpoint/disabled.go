//go:build !failpoints

package failpoint

// IsActive returns false: this build has no failpoints.
func IsActive(string) bool { return false }

// CrashAt does nothing: this build has no failpoints.
func CrashAt(string) {}
