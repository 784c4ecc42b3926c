package chaos

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/pgsql"
)

// leadInTurn compares each seat's tables with their indexes while it leads, since a replica ignores
// that an entry is marked as dead. The primary comes last, and so keeps its place.
func leadInTurn(ctx context.Context, cluster *dev.Cluster, shard int) error {
	primary, err := cluster.AwaitPrimary(ctx, shard, 0)
	if err != nil {
		return err
	}
	nodes, err := cluster.Shard(ctx, shard)
	if err != nil {
		return err
	}
	replicas := slices.DeleteFunc(nodes, func(node dev.Process) bool { return node.Name == primary.Name })
	for _, node := range append(replicas, primary) {
		err := settle(ctx, func() error {
			_, err := ask(ctx, cluster.URLs()[0], fmt.Sprintf("SELECT zoneproof.switchover(%d, '%s')", shard, node.Zone))
			if err == nil {
				_, err = digest(ctx, node)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("%s, as the primary: %w", node.Name, err)
		}
	}
	return cluster.AwaitWhole(ctx)
}

// errIndexDiffers is final, since one snapshot showed it.
var errIndexDiffers = errors.New("differs from its index")

// indexOrders gives each B-tree of a table, with the clauses of a query that only such an index can serve with no sort.
const indexOrders = `SELECT indexrelid::regclass, concat('WHERE ' || pg_get_expr(indpred, indrelid), ' ORDER BY ', (
		SELECT string_agg(concat(pg_get_indexdef(indexrelid, n, false), CASE WHEN indoption[n - 1] & 1 = 1 THEN ' DESC' END), ', ' ORDER BY n)
		FROM generate_series(1, indnkeyatts) AS n))
	FROM pg_index WHERE indrelid = %s::regclass AND indisvalid AND pg_index_column_has_property(indexrelid, 1, 'orderable')`

// requireSoundIndexes reads a table by a scan, through each index, and from each index alone, which trusts the visibility map.
func requireSoundIndexes(ctx context.Context, conn *pgconn.PgConn, table string) error {
	const (
		byScan  = "SET LOCAL enable_seqscan = on; SET LOCAL enable_sort = on; SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = off"
		byIndex = "SET LOCAL enable_indexscan = on; SET LOCAL enable_seqscan = off; SET LOCAL enable_sort = off; SET LOCAL enable_incremental_sort = off"
		sum     = `SELECT count(*), sum(hashtextextended(t::text, 0)), (SELECT count(*) FROM (SELECT FROM %[1]s %[2]s OFFSET 0))
			FROM (SELECT t FROM %[1]s t %[2]s OFFSET 0)`
	)
	indexes, err := execute(ctx, conn, "BEGIN ISOLATION LEVEL REPEATABLE READ", fmt.Sprintf(indexOrders, pgsql.Literal(table)))
	if err != nil {
		return err
	}
	for _, index := range indexes {
		query := fmt.Sprintf(sum, table, index[1])
		scanned, err := execute(ctx, conn, byScan, query)
		if err != nil {
			return err
		}
		if found, err := execute(ctx, conn, byIndex, query); err != nil {
			return err
		} else if !reflect.DeepEqual(scanned, found) {
			return fmt.Errorf("%s %w %s: a scan sums up to %s, and the index to %s", table, errIndexDiffers, index[0], scanned[0], found[0])
		}
	}
	_, err = execute(ctx, conn, "COMMIT")
	return err
}
