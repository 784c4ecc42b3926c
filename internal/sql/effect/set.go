package effect

import "math/bits"

// Set is any number of effects. It is comparable, and its zero value is empty.
type Set struct{ words [(count + 63) / 64]uint64 }

// Of returns the set of some effects.
func Of(effects ...Effect) (s Set) {
	s.Add(effects...)
	return s
}

func between(first, end Effect) (s Set) {
	for e := first; e < end; e++ {
		s.Add(e)
	}
	return s
}

// Has reports whether an effect is in the set.
func (s *Set) Has(e Effect) bool { return s.words[e/64]&(1<<(e%64)) != 0 }

// HasAny reports whether at least one is.
func (s *Set) HasAny(effects ...Effect) bool { return s.Meets(Of(effects...)) }

// Meets reports whether two sets share an effect.
func (s *Set) Meets(other Set) bool { return s.Without(other) != *s }

// Within reports whether another set has all of this one's effects.
func (s *Set) Within(other Set) bool { return s.Without(other) == Set{} }

// Without returns the effects that another set lacks.
func (s *Set) Without(other Set) Set {
	for i, word := range s.words {
		other.words[i] = word &^ other.words[i]
	}
	return other
}

// Len counts the effects.
func (s *Set) Len() (n int) {
	for _, word := range s.words {
		n += bits.OnesCount64(word)
	}
	return n
}

// Add puts effects in the set.
func (s *Set) Add(effects ...Effect) {
	for _, e := range effects {
		s.words[e/64] |= 1 << (e % 64)
	}
}

// AddIf adds them if a condition holds.
func (s *Set) AddIf(condition bool, effects ...Effect) {
	if condition {
		s.Add(effects...)
	}
}

// Remove takes effects out of the set.
func (s *Set) Remove(effects ...Effect) { *s = s.Without(Of(effects...)) }

// Inherit adds the effects that pass from code to its caller.
func (s *Set) Inherit(code Set) {
	for i, word := range code.words {
		s.words[i] |= word & inherited.words[i]
	}
}

// AddImplied adds what follows from the effects of a whole statement, once all its code has been read.
func (s *Set) AddImplied() {
	if s.Has(Dynamic) {
		s.Inherit(assumed)
		s.AddIf(s.Has(Undeclarable), HiddenClock)
	}
	s.AddIf(s.Has(Fetches), Draws) // the cursor's query may
	s.AddIf(s.Has(Declared), NeedsPrimary)
}
