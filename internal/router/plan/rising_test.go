package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Other sessions may draw between the levelling and the blocks, which then overlap in part, or not at all.
func TestMergeBlocksSortsTheirValues(t *testing.T) {
	const size = 5
	for _, firsts := range [][]int64{{1, 2, 3}, {4, 2, 3}, {10, 2, 6}, {1, 302, 30}} {
		for _, sign := range []int64{1, -1} {
			var signed, want []int64
			for _, first := range firsts {
				signed = append(signed, sign*first)
				for i := range int64(size) {
					want = append(want, first+3*i)
				}
			}
			slices.Sort(want)
			merged := MergeBlocks(signed, sign*3, size, len(want)-1)
			for row, value := range want[:len(want)-1] {
				require.Equal(t, sign*value, merged.At(row), "row %d of %v", row, signed)
			}
		}
	}
}
