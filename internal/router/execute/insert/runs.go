package insert

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// referrersSQL lists the tables with a foreign key to a table or to one of its partitions, and the tables above those.
const referrersSQL = `SELECT pg_catalog.to_json(ARRAY(
	SELECT pg_catalog.to_json((pg_catalog.pg_identify_object_as_address('pg_catalog.pg_class'::pg_catalog.regclass, referrer, 0)).object_names)
	FROM pg_catalog.pg_constraint, LATERAL (SELECT conrelid UNION SELECT pg_catalog.pg_partition_ancestors(conrelid)) AS above (referrer)
	WHERE COALESCE(pg_catalog.pg_partition_root(confrelid), confrelid) OPERATOR(pg_catalog.=) COALESCE(pg_catalog.pg_partition_root(%[1]s), %[1]s)))`

// turns returns the shard of each share, in the order in which they run, and the share of each listed row.
// It returns nil if each shard can have one share, in the order of the shards. See [plan.Runs].
func (in *insertion) turns() (shards, rows []int, _ error) {
	runs := in.plan.Runs()
	if runs == nil || len(in.place.Shards) < 2 {
		return nil, nil, nil
	}
	list, err := in.s.AskFact(in.s.Scope(), fmt.Sprintf(referrersSQL, pgsql.Literal(runs.Table)))
	var referrers [][2]string
	if err == nil {
		err = json.Unmarshal([]byte(list), &referrers)
	}
	if err != nil || slices.ContainsFunc(referrers, func(name [2]string) bool { return runs.Writes(name[0], name[1]) }) {
		return nil, nil, err // a row may refer to a later one
	}
	for i, shard := range in.place.Rows {
		if i == 0 || shard != shards[len(shards)-1] {
			shards = append(shards, shard)
		}
		rows = append(rows, len(shards)-1)
	}
	if slices.IsSorted(shards) {
		return shards, rows, nil
	}
	return shards, rows, in.lockInOrder(runs)
}

// nameableSQL picks those of some tables whose schema the role may use.
const nameableSQL = `SELECT pg_catalog.to_json(ARRAY(SELECT name FROM (VALUES %s) AS written (space, name) WHERE pg_catalog.has_schema_privilege(space, 'USAGE')))`

// lockInOrder locks the written tables in the order of the shards, as LOCK and DDL do. The turns could deadlock with those.
func (in *insertion) lockInOrder(runs *plan.Runs) error {
	var written, names []string
	for _, r := range in.place.Catalog.Relations {
		if r.Key != "" && runs.Writes(r.Schema, r.Name) {
			written = append(written, "("+pgsql.Literal(r.Schema)+", "+pgsql.Literal(pgx.Identifier{r.Schema, r.Name}.Sanitize())+")")
		}
	}
	list, err := in.s.AskFact(in.s.Scope(), fmt.Sprintf(nameableSQL, strings.Join(written, ", ")))
	if err := cmp.Or(err, json.Unmarshal([]byte(list), &names)); err != nil {
		return err
	}
	locks := txn.Request{Catalog: in.place.Catalog, Scope: wire.ManyShards, NeverIdle: in.s.Alone()}
	for _, name := range names {
		locks.Steps = append(locks.Steps, executor.LockSteps(in.plan, "ONLY "+name)...)
	}
	return in.s.Co.Run(txn.Fan{Shards: in.place.Shards, Width: func() int { return 1 }, Request: func(int) txn.Request { return locks }})
}
