// Package knownbug marks a test that shows an open bug, and so is expected to fail.
package knownbug

import (
	"strings"
	"testing"
)

// Expect ends a test whose check of the right behaviour gave this error. The test
// is skipped while the bug shows, and fails once it doesn't, so that the mark
// and the README's known issue go with the fix. entry names the bug's file in
// journal/bugs, without ".md". An error that lacks the text of symptom, such as
// a SQLSTATE, is another bug, and fails the test too.
func Expect(t testing.TB, entry string, err error, symptom string) {
	t.Helper()
	if err == nil {
		t.Fatalf("the known bug %s did not show: if it is fixed, make this an ordinary test", entry)
	}
	if symptom == "" || !strings.Contains(err.Error(), symptom) {
		t.Fatalf("the known bug %s shows as %q, and this is another failure: %v", entry, symptom, err)
	}
	t.Skipf("expected to fail, see journal/bugs/%s.md: %v", entry, err)
}
