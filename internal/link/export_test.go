package link

import "testing"

// SpeakToo gives a purpose a previous version, for a test that runs alone.
func SpeakToo(t *testing.T, purpose, earlier Purpose) {
	previous[purpose] = []string{string(earlier)}
	t.Cleanup(func() { delete(previous, purpose) })
}
