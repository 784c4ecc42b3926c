package transfer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
)

func TestAPrintedCheckReadsBackAsItWas(t *testing.T) {
	t.Parallel()
	conn := pgtest.Start(t, pgtest.Options{}).Conn(t, postgres.Superuser)
	printed := func(check string) string {
		pgtest.Query(t, conn, "DROP TABLE IF EXISTS public.t; CREATE TABLE public.t (a int, b int, j jsonb, v varchar(9), "+check+")")
		return pgtest.Value(t, conn, "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'public.t'::regclass")
	}
	for _, condition := range []string{
		"v IN ('a', 'b')", "v NOT IN ('a', NULL)", "v = ANY (ARRAY[v, v || 'x']::varchar[])", "v IN ('(a AND b) AND c', '::character varying])::')",
		"a BETWEEN 1 AND 2 AND b BETWEEN 3 AND 4 AND a < b", "a NOT BETWEEN 1 AND 2 OR b = 3", "a BETWEEN SYMMETRIC 1 AND b OR a IN (b, 1, 2) OR b = 1",
		"j[a::varchar]::int = 1", "(a, b) = (1, 2) AND true", "NOT (a = 1 AND b = 1) AND coalesce(a = 1 AND b = 1, true) AND true",
	} {
		first := printed("CHECK (" + condition + ")")
		require.Equal(t, first, printed(strings.TrimSuffix(faithful(first+";", nil), ";\n")), condition)
	}
}
