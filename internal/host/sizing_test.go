package host

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSettingsFollowASeatsShareOfItsMachine(t *testing.T) {
	require.Equal(t, []string{
		"shared_buffers=32MB", "effective_cache_size=128MB", "maintenance_work_mem=64MB", "wal_buffers=1MB", "max_wal_size=128MB", "wal_keep_size=128MB",
	}, share{memory: 64 << 20, disk: 1 << 30}.settings())
	require.Subset(t, share{memory: 8 << 30, disk: 16 << 30}.settings(), []string{
		"shared_buffers=2048MB", "effective_cache_size=6144MB", "maintenance_work_mem=256MB", "wal_buffers=16MB", "max_wal_size=512MB",
		"shared_preload_libraries=pg_stat_statements,pg_prewarm",
	})
	require.Subset(t, share{memory: 1 << 40, disk: 1 << 44}.settings(), []string{"shared_buffers=4096MB", "max_wal_size=512MB"})
}
