package postgres

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADiskIsSlowOnlyIfEachSyncIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		taking := func(milliseconds ...int) func() error {
			return func() error {
				time.Sleep(time.Duration(milliseconds[0]) * time.Millisecond)
				milliseconds = milliseconds[1:]
				return nil
			}
		}
		require.False(t, isAlwaysSlow(taking(1)))
		require.False(t, isAlwaysSlow(taking(300, 20, 20, 1)))
		require.True(t, isAlwaysSlow(taking(200, 200, 200, 200)))
	})
}
