package seat

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALapseOfFreshnessStillCountsOnceItHasEnded(t *testing.T) {
	var c completeness
	long := now()
	long.boot -= int64(readableLimit)
	c.raise(expectation{asked: long})
	require.EqualValues(t, 1, c.lapses())
	for range 2 {
		c.raise(expectation{asked: now()})
		require.True(t, c.readable())
		require.EqualValues(t, 1, c.lapses())
	}
}
