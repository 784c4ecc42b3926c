package postgres_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAReplayOfTwiceTheUsualIsShortened(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, map[string]string{"checkpoint_timeout": "1h"})
	p.value("CHECKPOINT")
	end := p.value("SELECT pg_logical_emit_message(false, 'test', repeat('x', 12 << 20), true)")
	replays := func(most string) bool {
		p.value("ALTER SYSTEM SET max_wal_size = '" + most + "'")
		p.value("SELECT pg_reload_conf()")
		p.eventually(func() bool { return p.value("SHOW max_wal_size") == most })
		require.NoError(t, p.ShortenReplay(t.Context()))
		return p.value("SELECT redo_lsn < '"+end+"' FROM pg_control_checkpoint()") == "t"
	}
	require.True(t, replays("1GB"))
	require.False(t, replays("4MB"))
}
