package devtest

import (
	"strconv"
	"testing"
)

// Stage is for a test that needs one event to come before another, and can't force that. It runs try as a subtest until that
// says that the order was right, and so that it has judged the product. If no try does, the test fails. No failure is tried again.
func Stage(t *testing.T, try func(*testing.T) (staged bool)) {
	t.Helper()
	const tries = 8
	for n := range tries {
		var staged bool
		if !t.Run(strconv.Itoa(n+1), func(t *testing.T) { staged = try(t) }) || staged {
			return
		}
	}
	t.Fatalf("the case was not staged in %d tries", tries)
}
