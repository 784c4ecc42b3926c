package schema

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
)

// Lineage says that a backend of version Since of the catalog, or a later one, need only forget its statements to serve Version.
type Lineage struct {
	Version, Since uint64
	// TypesAreUnique says that no two schemas have a type or a collation of one name, or that no function could declare one.
	TypesAreUnique bool
}

// A backend keeps what it has compiled and planned of a function, and PostgreSQL doesn't know all that this depends on:
// a column's type in an assignment, say, or an enum's label. So only a database with no such function has a lineage.
const lineageSQL = `
	SELECT version, CASE
		WHEN (recent -> 'version')::bigint = version AND NOT EXISTS (
			SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang
			WHERE p.oid >= 16384 AND pronamespace <> 'zoneproof'::regnamespace AND lanname NOT IN ('c', 'internal'))
		THEN (recent -> 'since')::bigint ELSE version END,
		EXISTS (SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang
			WHERE p.oid >= 16384 AND pronamespace <> 'zoneproof'::regnamespace AND lanname = 'plpgsql')
		AND EXISTS (SELECT FROM (SELECT typname, typnamespace, oid FROM pg_type UNION ALL SELECT collname, collnamespace, oid FROM pg_collation) AS named (name, schema, id)
			WHERE schema NOT IN ('zoneproof'::regnamespace, 'information_schema'::regnamespace) GROUP BY lower(name) HAVING count(*) > 1 AND max(id) >= 16384)
	FROM zoneproof.ddl, zoneproof.recent_ddl() AS recent`

// ReadLineage takes one of the node's own connections.
func ReadLineage(ctx context.Context, conn *pgconn.PgConn) (l Lineage, _ error) {
	rows, err := queryOften(ctx, conn, lineageSQL)
	if err != nil {
		return l, fmt.Errorf("read what recent DDL has changed: %w", err)
	}
	row := rows[0]
	var badVersion, badSince error
	l.Version, badVersion = strconv.ParseUint(string(row[0]), 10, 64)
	l.Since, badSince = strconv.ParseUint(string(row[1]), 10, 64)
	l.TypesAreUnique = string(row[2]) == "f"
	return l, errors.Join(badVersion, badSince)
}
