package owners

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// Range is some hashes, both ends included.
type Range struct{ First, Last uint64 }

// All has every hash.
var All = Range{0, math.MaxUint64}

// Only has one hash.
func Only(hash uint64) Range { return Range{hash, hash} }

// Has reports whether a hash is in the range.
func (r Range) Has(hash uint64) bool { return r.First <= hash && hash <= r.Last }

// Overlaps reports whether some hash is in both.
func (r Range) Overlaps(other Range) bool { return r.First <= other.Last && other.First <= r.Last }

// Hull is the least range that has both.
func (r Range) Hull(other Range) Range {
	return Range{min(r.First, other.First), max(r.Last, other.Last)}
}

func (r Range) String() string { return fmt.Sprintf("%016x-%016x", r.First, r.Last) }

// ParseRange undoes String.
func ParseRange(text string) (r Range, ok bool) {
	_, err := fmt.Sscanf(text, "%16x-%16x", &r.First, &r.Last)
	return r, err == nil && r.First <= r.Last && r.String() == text
}

// without takes a slice out of some ranges.
func without(ranges []Range, slice Range) (left []Range) {
	for _, r := range ranges {
		if r.First < slice.First {
			left = append(left, Range{r.First, min(r.Last, slice.First-1)})
		}
		if r.Last > slice.Last {
			left = append(left, Range{max(r.First, slice.Last+1), r.Last})
		}
	}
	return left
}

// with adds a slice to some ranges that lack all of it.
func with(ranges []Range, slice Range) (joined []Range) {
	all := append(slices.Clone(ranges), slice)
	slices.SortFunc(all, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	for _, r := range all {
		if last := len(joined) - 1; last >= 0 && joined[last].Last+1 == r.First {
			joined[last].Last = r.Last
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}
