package schema

import (
	"context"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/footprint"
)

// DoubtCopies follows a loss of WAL, which may have had writes that the other shards' copies of reference
// tables still have. It suits every revision.
func DoubtCopies(ctx context.Context, conn *pgconn.PgConn) error {
	_, err := query(ctx, conn, `SELECT zoneproof.define_constant('doubted_copies', jsonb_object_agg(relid, now()))
		FROM zoneproof.placements p WHERE to_jsonb(p) @> '{"copied": true}' AND zoneproof.shard_count() > 1 HAVING count(*) > 0`)
	if err != nil {
		return fmt.Errorf("mark the reference tables whose writes a vouch may have lost: %w", err)
	}
	return nil
}

// DoubtsTables reports whether the shard refuses any table, after DoubtCopies or DoubtMarkedTables.
func DoubtsTables(ctx context.Context, conn *pgconn.PgConn) (bool, error) {
	rows, err := query(ctx, conn, "SELECT FROM zoneproof.placements WHERE zoneproof.is_doubted(relid) LIMIT 1")
	return len(rows) > 0, err
}

// DoubtedCopies lists, for people, the tables whose copies have not been compared since.
func DoubtedCopies(ctx context.Context, conn *pgconn.PgConn) (string, error) {
	row, err := queryRow(ctx, conn, "SELECT string_agg(name, ', ' ORDER BY name) FROM zoneproof.relations JOIN zoneproof.doubted_tables d USING (relid) WHERE d.copied")
	if err != nil {
		return "", fmt.Errorf("list the doubted reference tables: %w", err)
	}
	return string(row[0]), nil
}

// DoubtedTables has the marks of those tables, and of all whose foreign keys lead to one.
func DoubtedTables(ctx context.Context, conn *pgconn.PgConn) (marks []uint32, err error) {
	rows, err := query(ctx, conn, `WITH RECURSIVE doubted (relid) AS (
			SELECT relid FROM zoneproof.doubted_tables WHERE copied
			UNION SELECT conrelid FROM doubted JOIN pg_constraint ON confrelid = relid)
		SELECT nspname, relname FROM doubted JOIN zoneproof.relations USING (relid)`)
	if err != nil {
		return nil, fmt.Errorf("list the tables that depend on a doubted one: %w", err)
	}
	for _, row := range rows {
		marks = append(marks, footprint.TableMark(string(row[0]), string(row[1])))
	}
	return marks, nil
}

// LastPlacement is the version of the catalog at which a table was last sharded or copied.
func LastPlacement(ctx context.Context, conn *pgconn.PgConn) (uint64, error) {
	row, err := queryRow(ctx, conn, "SELECT zoneproof.last_placement()")
	if err != nil {
		return 0, fmt.Errorf("read when a table was last placed: %w", err)
	}
	return strconv.ParseUint(string(row[0]), 10, 64)
}
