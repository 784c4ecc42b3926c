package txn

import (
	"encoding/json"
	"regexp"
	"slices"

	"zoneproof/internal/router/pgmsg"
)

// NotOfToast leaves out of pg_class c the indexes that have another name on each shard.
const NotOfToast = "c.relnamespace OPERATOR(pg_catalog.<>) 'pg_toast'::pg_catalog.regnamespace"

const rebuiltSQL = `SELECT COALESCE(pg_catalog.json_agg(c.oid::pg_catalog.regclass), '[]') FROM pg_catalog.pg_locks l
	JOIN pg_catalog.pg_class c ON c.oid OPERATOR(pg_catalog.=) l.relation
	JOIN pg_catalog.pg_index i ON i.indexrelid OPERATOR(pg_catalog.=) c.oid
	WHERE l.pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid() AND l.mode OPERATOR(pg_catalog.=) 'AccessExclusiveLock'
		AND i.indisvalid AND ` + NotOfToast

// A new index with no name counts too, since a leftover may have its first choice on only some shards.
var mayRebuild = regexp.MustCompile(`(?i)index|alter|truncate`)

// PartialIndex refuses to make valid what an interrupted concurrent build has left on only some shards.
func PartialIndex(name string) error {
	refusal := pgmsg.NewError("55000", "only some shards would have the index %s, since a concurrent build is unfinished", name)
	refusal.Hint = "Run that CREATE INDEX CONCURRENTLY again, or drop its invalid index."
	return refusal
}

// compareRebuilt follows DDL that every shard has run. Clients take an
// index that is valid on shard 0 for one that holds everywhere.
func (co *Coordinator) compareRebuilt(sql string) error {
	if len(co.Tx.parts) < 2 || !mayRebuild.MatchString(sql) {
		return nil
	}
	reports, err := co.askParts(co.Tx.ofProcess(rebuiltSQL))
	if err != nil {
		return err
	}
	rebuilt := make([][]string, len(reports))
	var shown []string
	for i, report := range reports {
		if err := json.Unmarshal([]byte(report), &rebuilt[i]); err != nil {
			return err
		}
		if co.Tx.parts[i].shard == 0 {
			shown = rebuilt[i]
		}
	}
	for _, name := range shown {
		if slices.ContainsFunc(rebuilt, func(names []string) bool { return !slices.Contains(names, name) }) {
			return PartialIndex(name)
		}
	}
	return nil
}
