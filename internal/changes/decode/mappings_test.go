package decode_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/decode"
	"zoneproof/internal/lab/knownbug"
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
	t.Run("noise of the right size", func(t *testing.T) {
		for _, file := range files {
			content, err := os.ReadFile(file)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(file, make([]byte, len(content)), 0o600))
		}
		var wrong error
		_ = s.decodeTo(s.tip, end, func(block changes.Block) { // any refusal is right
			if body := string(block.Body()); strings.Contains(body, `"after":{"k":1}`) {
				wrong = errors.New("a line lacks its new column: " + body)
			}
		})
		knownbug.Expect(t, "lost-mapping-drops-a-column", wrong, "lacks its new column")
	})
	for _, spoil := range []func(string) error{func(path string) error { return os.Truncate(path, 0) }, os.Remove} {
		for _, file := range files {
			require.NoError(t, spoil(file))
		}
		err := s.decodeTo(s.tip, end, func(block changes.Block) { require.NotContains(t, string(block.Body()), `"insert"`) })
		require.ErrorIs(t, err, decode.ErrUnsound)
	}
}
