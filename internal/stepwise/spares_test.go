package stepwise

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASpareHasItsRoomAndShowsNoOldBytes(t *testing.T) {
	sizes := []int{0, leastSpare, leastSpare + 1, 2*leastSpare - 1, 2 * leastSpare, stepBytes + 1, mostSpare, mostSpare + 1}
	for _, old := range sizes {
		for _, size := range sizes {
			Recycle(bytes.Repeat([]byte("o"), old))
			made := Make(size)
			require.Empty(t, made)
			require.GreaterOrEqual(t, cap(made), size)
			Recycle(made)
			require.Equal(t, 1+size, bytes.Count(Append([]byte("n"), bytes.Repeat([]byte("n"), size)), []byte("n")))
		}
	}
}
