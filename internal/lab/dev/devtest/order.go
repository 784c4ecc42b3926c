package devtest

import (
	"iter"
	"maps"
	"slices"
)

// InOrder goes through tests by name. Those that share a cluster then meet the same leftovers in every run.
func InOrder[T any](tests map[string]T) iter.Seq2[string, T] {
	return func(yield func(string, T) bool) {
		for _, name := range slices.Sorted(maps.Keys(tests)) {
			if !yield(name, tests[name]) {
				return
			}
		}
	}
}
