package decode_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/decode"
	"zoneproof/internal/postgres/pgtest"
)

// The catalog is rewritten after the transaction has committed, and before it is decoded.
func TestASlotThatHasLostAMappingDecodesNoRowByTheOldColumns(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE t (k int PRIMARY KEY)"))
	require.NoError(t, s.try(ddl("ALTER TABLE t ADD n int"), "INSERT INTO t VALUES (1, 5)"))
	pgtest.Query(t, s.node, "VACUUM FULL pg_class")
	end := s.flushed()
	require.Contains(t, string(text(s.decode(s.tip, end))), `"after":{"k":1,"n":5}`)

	files, err := filepath.Glob(s.Data.Path("pg_logical/mappings/*"))
	require.NoError(t, err)
	zero := func(path string) error {
		content, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(path, make([]byte, len(content)), 0o600))
	}
	for _, spoil := range []func(string) error{zero, func(path string) error { return os.Truncate(path, 0) }, os.Remove} {
		for _, file := range files {
			require.NoError(t, spoil(file))
		}
		err := s.decodeTo(s.tip, end, func(block changes.Block) { require.NotContains(t, string(block.Body()), `"insert"`) })
		require.ErrorIs(t, err, decode.ErrUnsound)
	}
}
