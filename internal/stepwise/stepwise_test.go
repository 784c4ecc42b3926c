package stepwise

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStepsGiveWhatOneCopyWould(t *testing.T) {
	noise := make([]byte, 3*stepBytes+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	sizes := []int{0, 1, stepBytes - 1, stepBytes, stepBytes + 1, len(noise)}
	for _, had := range sizes {
		require.True(t, bytes.Equal(noise[:had], Clone(noise[:had])), had)
		moved := slices.Clone(noise)
		Copy(moved, moved[len(noise)-had:])
		require.True(t, bytes.Equal(noise[len(noise)-had:], moved[:had]), had)
		for _, more := range sizes {
			got := Append(slices.Clone(noise[:had]), string(noise[:more]))
			require.True(t, bytes.Equal(slices.Concat(noise[:had], noise[:more]), got), "%d and %d", had, more)
			if len(got) > stepBytes {
				require.GreaterOrEqual(t, cap(got)-len(got), spareBytes)
			}
		}
	}
	require.Nil(t, Clone([]byte(nil)))
}
