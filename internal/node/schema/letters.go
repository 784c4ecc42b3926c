package schema

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"
)

// staleWordsSQL finds a shard that 0.1.0 founded, whose record of steps is therefore younger than
// its other tables, and whose LC_CTYPE release 0167ef1 then changed with nobody asking.
const staleWordsSQL = `SELECT FROM zoneproof.ddl, pg_catalog.pg_database
	WHERE 'zoneproof.steps'::pg_catalog.regclass > 'zoneproof.ddl'::pg_catalog.regclass AND datctype <> 'C' AND alphabets_author IS NULL`

// MayHaveStaleWords reports whether stored words may be split otherwise than queries now are. Nothing
// tells which they are, or what they were computed from, so it is the owner who says that they are mended.
func MayHaveStaleWords(ctx context.Context, conn *pgconn.PgConn) (bool, error) {
	rows, err := query(ctx, conn, staleWordsSQL)
	return len(rows) > 0, err
}
