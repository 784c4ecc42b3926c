package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/pgtest"
)

// The type stands for an extension's. It reads 64 bits, and prints 32.
func TestAnUnknownTypePassesOnlyIfItsTextIsExact(t *testing.T) {
	t.Parallel()
	node := startShard(t, 0, 2).node
	pgtest.Query(t, node, `CREATE TYPE rough;
		CREATE FUNCTION rough_in(cstring) RETURNS rough LANGUAGE internal IMMUTABLE STRICT AS 'int8in';
		CREATE FUNCTION rough_out(rough) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'int4out';
		CREATE TYPE rough (INPUT = rough_in, OUTPUT = rough_out, LIKE = int8)`)
	require.Equal(t, [][]string{{"7", "{7}"}}, pgtest.Query(t, node, "SELECT zoneproof.exact_text('7'::rough), zoneproof.exact_text('{7}'::rough[])"))
	for _, value := range []string{"'4294967303'::rough", "'{4294967303}'::rough[]"} {
		require.ErrorContains(t, node.Exec(t.Context(), "SELECT zoneproof.exact_text("+value+")").Close(), "22000", value)
	}
}
