package schema

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/catalog"
)

// ReadCatalog reads the catalog in one snapshot, on a standby too.
func ReadCatalog(ctx context.Context, conn *pgconn.PgConn) (*catalog.Catalog, error) {
	row, err := queryRow(ctx, conn, "SELECT document FROM zoneproof.catalog")
	if err != nil {
		return nil, fmt.Errorf("read the catalog: %w", err)
	}
	var c catalog.Catalog
	if err := json.Unmarshal(row[0], &c); err != nil {
		return nil, fmt.Errorf("decode the catalog: %w", err)
	}
	return &c, nil
}

// ReadCatalogChange reads what has changed since a version. It returns nil if only the whole catalog can tell. The shard must be Migrated.
func ReadCatalogChange(ctx context.Context, conn *pgconn.PgConn, since uint64) (change *catalog.Change, _ error) {
	row, err := queryRow(ctx, conn, "SELECT coalesce(zoneproof.catalog_change($1, 0), 'null')", strconv.FormatUint(since+1, 10))
	if err == nil {
		err = json.Unmarshal(row[0], &change)
	}
	if err != nil {
		return nil, fmt.Errorf("read the catalog's change: %w", err)
	}
	return change, nil
}

// ReadVersion reads the catalog's version alone. A new shard has version 1.
func ReadVersion(ctx context.Context, conn *pgconn.PgConn) (uint64, error) {
	row, err := queryRow(ctx, conn, "SELECT version FROM zoneproof.ddl")
	if err != nil {
		return 0, fmt.Errorf("read the catalog version: %w", err)
	}
	return strconv.ParseUint(string(row[0]), 10, 64)
}

// CountTables returns the catalog's version too.
func CountTables(ctx context.Context, conn *pgconn.PgConn) (version uint64, tables int, _ error) {
	row, err := queryRow(ctx, conn, "SELECT concat(version, ' ', (SELECT count(*) FROM zoneproof.placements)) FROM zoneproof.ddl")
	if err != nil {
		return 0, 0, fmt.Errorf("count the tables: %w", err)
	}
	_, err = fmt.Sscan(string(row[0]), &version, &tables)
	return version, tables, err
}

// ReplanIfGrown has a connection drop its plans each time that the tables have doubled. PostgreSQL would keep those of a small catalog until it is analyzed.
func ReplanIfGrown(ctx context.Context, conn *pgconn.PgConn, tables int) error {
	const key, few = "tables when planned", 64
	if planned, _ := conn.CustomData()[key].(int); tables <= max(2*planned, few) {
		return nil
	}
	conn.CustomData()[key] = tables
	return conn.Exec(ctx, "DISCARD PLANS").Close()
}

// NamedSince returns the version of the catalog in which a client's role got its name.
// It takes a client's backend that nobody has used yet.
func NamedSince(ctx context.Context, conn *pgconn.PgConn) (uint64, error) {
	row, err := queryRow(ctx, conn, "SELECT zoneproof.named_since()")
	if err != nil {
		return 0, fmt.Errorf("ask since when the role has had its name: %w", err)
	}
	return strconv.ParseUint(string(row[0]), 10, 64)
}

// DDLPending reports whether a transaction that has done DDL is open or prepared.
func DDLPending(ctx context.Context, conn *pgconn.PgConn) (bool, error) {
	row, err := queryRow(ctx, conn, `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'zoneproof.ddl'::regclass AND mode = 'ExclusiveLock')`)
	if err != nil {
		return false, fmt.Errorf("look for unfinished DDL: %w", err)
	}
	return string(row[0]) != "f", nil
}
