package schema

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
)

// Lineage says that from version Since to Version of the catalog, nothing but relations has changed.
type Lineage struct{ Version, Since uint64 }

// A backend never looks at a column again once a function has taken its type with %TYPE.
const lineageSQL = `
	SELECT version, CASE
		WHEN (recent -> 'version')::bigint = version AND NOT EXISTS (
			SELECT FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'zoneproof'::regnamespace AND prosrc ~* '%\s*(type\M|--|/\*)')
		THEN (recent -> 'since')::bigint ELSE version END
	FROM zoneproof.ddl, zoneproof.recent_ddl() AS recent`

// ReadLineage takes one of the node's own connections.
func ReadLineage(ctx context.Context, conn *pgconn.PgConn) (l Lineage, _ error) {
	row, err := queryRow(ctx, conn, lineageSQL)
	if err != nil {
		return l, fmt.Errorf("read what recent DDL has changed: %w", err)
	}
	var badVersion, badSince error
	l.Version, badVersion = strconv.ParseUint(string(row[0]), 10, 64)
	l.Since, badSince = strconv.ParseUint(string(row[1]), 10, 64)
	return l, errors.Join(badVersion, badSince)
}
