package transfer

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/wire"
)

// smallTableBytes is the size up to which a step reads a whole table, in about a millisecond.
const smallTableBytes = 128 << 10

// indexHashes builds what a move's steps need to find rows quickly. They are right without it.
func indexHashes(ctx context.Context, conn *pgconn.PgConn, move *wire.Move) error {
	if err := dropIndexes(ctx, conn, "NOT valid"); err != nil {
		return err
	}
	lacking, err := column(ctx, conn, "SELECT name FROM zoneproof.moving_tables WHERE relid NOT IN (SELECT relid FROM zoneproof.moving_indexes) AND pg_relation_size(relid) > $1",
		fmt.Append(nil, smallTableBytes))
	if err != nil || lacking == nil {
		return err
	}
	described, err := column(ctx, conn, "SELECT zoneproof.describe_moving_tables()")
	if err != nil {
		return err
	}
	var tables []table
	err = json.Unmarshal([]byte(described[0]), &tables)
	for _, t := range tables {
		if err == nil && slices.Contains(lacking, t.Name) && !t.findsByKey(selection{key: move.Key}) {
			_, err = column(ctx, conn, fmt.Sprintf("CREATE INDEX CONCURRENTLY zoneproof_moving_%d ON %s (zoneproof.moving_hash(%s))", t.OID, t.Name, t.Key))
		}
	}
	return err
}

// dropIndexes, like a build, waits for the tables' open transactions and holds up none.
func dropIndexes(ctx context.Context, conn *pgconn.PgConn, condition string) error {
	if _, err := column(ctx, conn, "SET lock_timeout = 0"); err != nil {
		return err
	}
	names, err := column(ctx, conn, "SELECT name FROM zoneproof.moving_indexes WHERE "+condition)
	for _, name := range names {
		if err == nil {
			_, err = column(ctx, conn, "DROP INDEX CONCURRENTLY IF EXISTS "+name)
		}
	}
	return err
}
