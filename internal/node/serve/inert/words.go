package inert

import "iter"

// Words yields what precedes each word of a text, and that word in lower case.
// An inert statement has every word of each name that it uses.
func Words(text string) iter.Seq2[string, string] {
	return func(yield func(gap, word string) bool) {
		last := 0
		for start, end := range words(text) {
			if !yield(text[last:start], string(fold(nil, text[start:end]))) {
				return
			}
			last = end
		}
	}
}
