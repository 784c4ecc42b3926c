package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// boundsSQL names no table to pg_get_expr, which would lock it.
const boundsSQL = `SELECT format('%I.%I', nspname, relname), pg_get_expr(relpartbound, 0)
	FROM zoneproof.shards(), pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relpartbound IS NOT NULL`

// compareBounds returns a sentence for each partition whose bounds differ, as release 0.3.1 let each shard compute them.
func compareBounds(ctx context.Context, conn *pgconn.PgConn) (findings []string) {
	rows, err := rowsOf(ctx, conn, boundsSQL)
	if err != nil {
		return []string{fmt.Sprintf("The bounds of partitions were not compared: %v.", err)}
	}
	bounds := map[string][][][]byte{}
	for _, row := range rows {
		bounds[string(row[0])] = append(bounds[string(row[0])], row[1:])
	}
	for _, name := range slices.Sorted(maps.Keys(bounds)) {
		if !agree(bounds[name]) {
			findings = append(findings, fmt.Sprintf("The bounds of the partition %s differ between shards.\n"+
				"  Remedy: detach it, and attach it again with literals that cover its rows.", name))
		}
	}
	return findings
}

// agree reports whether all rows begin with the same value.
func agree(rows [][][]byte) bool {
	return !slices.ContainsFunc(rows, func(row [][]byte) bool { return string(row[0]) != string(rows[0][0]) })
}
