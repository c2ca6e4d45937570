// Package knownbug marks a test as expected to fail. Such a test runs the case
// of a bug in docs/known-issues.md, and passes only while that bug's
// own symptom shows.
package knownbug

import (
	"fmt"
	"testing"
)

// RequireSymptom fails the test unless hasSymptom is true. The format and its
// arguments describe the measured result, in both outcomes.
func RequireSymptom(t testing.TB, bugID string, hasSymptom bool, format string, arguments ...any) {
	t.Helper()
	result := fmt.Sprintf(format, arguments...)
	if !hasSymptom {
		t.Fatalf("the symptom of known bug %s is absent: %s\nIf its cause is fixed, assert the correct behavior here, and remove it from docs/known-issues.md.", bugID, result)
	}
	t.Logf("expected failure, known bug %s: %s", bugID, result)
}
