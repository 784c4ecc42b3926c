package disk

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestALockOutwaitsOnlyABriefHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := t.TempDir()
		holder, err := os.Open(path)
		require.NoError(t, err)
		waiter, err := os.Open(path)
		require.NoError(t, err)
		defer func() { _ = waiter.Close() }()
		require.NoError(t, Lock(holder, unix.LOCK_EX))
		require.ErrorIs(t, Lock(waiter, unix.LOCK_EX), unix.EWOULDBLOCK)

		time.AfterFunc(time.Second, func() { _ = holder.Close() })
		require.NoError(t, Lock(waiter, unix.LOCK_EX))
	})
}
