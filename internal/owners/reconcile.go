package owners

import (
	"cmp"
	"slices"
)

// vouchStride takes a tenure past any that a vouch may have lost, and that some router may remember.
const vouchStride = 1_000_000

// Reconcile returns the map that follows vouches for some shards (rule 35). It takes each shard's own map, and
// a merged one that covers them all.
//
// The other shards have lost nothing, and keep their ranges. The rest go to the doubted shard that
// had them last and still has their rows, or can repeat the lost step that brought those. Failing that, they go to the one that the merged map names.
func Reconcile(merged *Map, own []*Map, doubted []int, repeated []Step) (*Map, error) {
	if !merged.Moved() {
		return merged, nil
	}
	type claimant struct {
		shard int
		Holding
	}
	var claimants []claimant
	holdings := slices.Clone(merged.holdings)
	for _, shard := range doubted {
		holdings[shard].Tenure = merged.newest + vouchStride
		claimants = append(claimants, claimant{shard, Holding{Tenure: own[shard].Tenure(shard), Ranges: own[shard].Ranges(shard)}})
	}
	for _, step := range repeated {
		claimants = append(claimants, claimant{step.To, Holding{Tenure: step.Tenure, Ranges: []Range{step.Slice}}})
	}
	slices.SortStableFunc(claimants, func(a, b claimant) int { return cmp.Compare(a.Tenure, b.Tenure) })
	for _, c := range claimants {
		shard, claims := c.shard, c.Ranges
		for other, h := range holdings {
			if !slices.Contains(doubted, other) {
				claims = Except(claims, h.Ranges)
			}
		}
		for _, other := range doubted {
			holdings[other].Ranges = Except(holdings[other].Ranges, claims)
		}
		for _, claim := range claims {
			holdings[shard].Ranges = with(holdings[shard].Ranges, claim)
		}
	}
	return New(holdings)
}

// Except returns what is left of some ranges without others.
func Except(ranges, others []Range) []Range {
	for _, other := range others {
		ranges = without(ranges, other)
	}
	return ranges
}
