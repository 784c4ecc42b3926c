// Package knownbug judges the tests that show an open bug, or a limit that the manual states.
package knownbug

import (
	"strings"
	"testing"
)

// Expect ends a test whose check of the right behaviour gave this error. The test
// is skipped while the bug shows, and fails once it doesn't, so that the mark
// and the line in README.md go with the fix. entry names the bug's file in
// journal/bugs, without ".md". An error that lacks the text of symptom, such as
// a SQLSTATE, is another bug, and fails the test too.
func Expect(t testing.TB, entry string, err error, symptom string) {
	t.Helper()
	mustShow(t, entry, err, symptom)
	t.Skipf("expected to fail, see journal/bugs/%s.md: %v", entry, err)
}

// Limit is like Expect, for a case that lies outside the promises. The test passes while the
// product behaves as the manual says there, and fails if it does better or fails in another way.
func Limit(t testing.TB, entry string, err error, symptom string) {
	t.Helper()
	mustShow(t, entry, err, symptom)
}

func mustShow(t testing.TB, entry string, err error, symptom string) {
	t.Helper()
	if err == nil {
		t.Fatalf("%s did not show: if it is gone, make this an ordinary test, and update the manual", entry)
	}
	if symptom == "" || !strings.Contains(err.Error(), symptom) {
		t.Fatalf("%s shows as %q, and this is another failure: %v", entry, symptom, err)
	}
}
