package mover

import (
	"slices"

	"zoneproof/internal/owners"
)

func sizeOf(r owners.Range) float64 { return float64(r.Last-r.First) + 1 }

func overlapsAny(r owners.Range, others []owners.Range) bool {
	return slices.ContainsFunc(others, r.Overlaps)
}

// shareOf returns a range that has a share of a shard's hashes. It takes them from the end that is nearer to a target's, so that ranges stay few.
func shareOf(owned []owners.Range, share float64, targets []owners.Range) owners.Range {
	if len(owned) == 0 {
		return owners.All
	}
	whole, wanted := owned[0].Hull(owned[len(owned)-1]), 0.0
	if share >= 1 {
		return whole
	}
	lower := len(targets) > 0 && targets[0].First < whole.First
	if !lower {
		share = 1 - share
	}
	for _, r := range owned {
		wanted += share * sizeOf(r)
	}
	cut := whole.Last // the first hash of the upper part
	for _, r := range owned {
		if wanted < sizeOf(r) {
			cut = r.First + min(uint64(wanted), r.Last-r.First)
			break
		}
		wanted -= sizeOf(r)
	}
	if lower {
		return owners.Range{First: whole.First, Last: cut - min(cut-whole.First, 1)}
	}
	return owners.Range{First: cut, Last: whole.Last}
}
