package scenario

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"zoneproof/internal/lab/dev"
)

// A restartpoint picks a free name, syncs an old segment and then renames it, over any that the node has made meanwhile.
func TestNodeMakesNoSegmentWhilePostgreSQLRecyclesThem(t *testing.T) {
	s := newStage(t, dev.Options{Settings: map[string]string{"wal_recycle": "on"}})
	watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer func() { _ = unix.Close(watch) }()
	for _, replica := range []dev.Process{s.a, s.b} {
		_, err = unix.InotifyAddWatch(watch, filepath.Join(replica.DataDir, "postgres", "run"), unix.IN_CREATE)
		require.NoError(t, err)
	}
	end := s.beneath(s.p).must("SELECT pg_logical_emit_message(false, '', repeat('x', 8 << 20), true)")
	for _, replica := range []dev.Process{s.a, s.b} {
		s.awaitBeneath(replica, "SELECT pg_last_wal_receive_lsn() >= '"+end+"'", "t")
	}
	created := make([]byte, 1<<16)
	length, _ := unix.Read(watch, created) // it fails if there is none
	require.NotRegexp(t, "[0-9A-F]{24}", string(created[:max(length, 0)]))
}
