package frontend

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInventedCodesDoNotCrowdOutThoseOfFaults(t *testing.T) {
	var counts Counts
	for i := range 10 * maxCodes {
		counts.CountError(fmt.Sprintf("X%04d", i))
	}
	counts.CountError("08007")
	counted := counts.Errors()
	require.Len(t, counted, maxCodes+1)
	require.EqualValues(t, 1, counted["08007"])
	require.Greater(t, counted["other"], uint64(9*maxCodes))
}
