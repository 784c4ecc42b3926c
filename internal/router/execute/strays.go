package execute

import (
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/txn"
)

// A REINDEX CONCURRENTLY that is cut short leaves an invalid copy of its index, a stray, which still refuses
// duplicates. Clients see only shard 0's. So no other shard's may outlast the index that it is a copy of.

// reindexConcurrently drops what a primary that failed over has left.
func (x *indexing) reindexConcurrently() error {
	err := x.run(x.at.Shards, x.sql, nil)
	if err == nil && x.restarts > 0 {
		err = x.dropStrays(x.at.Shards, "true")
	}
	if err == nil {
		x.s.Out.Tag("REINDEX")
	}
	return err
}

// dropStrays drops those that meet a condition on pg_index i, if they are the client's and no rebuild is at work on their table.
func (x *indexing) dropStrays(shards []int, condition string) error {
	found := &straySurvey{spread: x.spread(shards, `SELECT c.oid::pg_catalog.regclass
		FROM pg_catalog.pg_class c JOIN pg_catalog.pg_index i ON i.indexrelid OPERATOR(pg_catalog.=) c.oid
		WHERE `+txn.IsStray+" AND "+txn.NotOfToast+" AND "+condition+` AND pg_catalog.pg_has_role(c.relowner, 'USAGE')
			AND NOT EXISTS (SELECT FROM pg_catalog.pg_stat_progress_create_index WHERE relid OPERATOR(pg_catalog.=) i.indrelid)`)}
	if found.sink = found; len(shards) == 0 {
		return nil
	}
	err := found.run()
	for _, stray := range found.strays {
		if err == nil {
			err = x.run([]int{stray.shard}, "DROP INDEX CONCURRENTLY IF EXISTS "+stray.name, new(pgmsg.Answers))
		}
	}
	return err
}

type stray struct {
	shard int
	name  string
}

// straySurvey is the sink that collects them.
type straySurvey struct {
	*spread
	strays []stray
}

func (v *straySurvey) Take(m pgmsg.Message, _ bool) {
	for _, row := range (pgmsg.Answers{m}).Rows() {
		v.strays = append(v.strays, stray{v.shard, string(row[0])})
	}
}
