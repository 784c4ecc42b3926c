// Package statistics reads one shard's part of what routers show as the cluster's statistics.
// No query here locks a user's table or runs a user's code.
package statistics

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/wire"
)

// prelude names the sessions that use backends, and the relations that this shard counts:
// a table that is not sharded counts on shard 0 alone. Routers add up rows by their key.
const prelude = `
WITH sessions AS (SELECT key::integer AS pid, value::integer AS session FROM jsonb_each_text($1::jsonb)),
counted AS (
	SELECT c.oid, zoneproof.relation_key(c.oid) AS key
	FROM pg_class c
	LEFT JOIN pg_index i ON i.indexrelid = c.oid
	JOIN zoneproof.placements p ON p.relid = coalesce(i.indrelid, c.oid)
	WHERE p.key IS NOT NULL OR $2::boolean)`

func byRelation(view wire.Topic, id string) string {
	return fmt.Sprintf(`SELECT to_jsonb(v) - 'relid' - 'indexrelid' || jsonb_build_object('key', c.key)
		FROM %s v JOIN counted c ON c.oid = v.%s`, view, id)
}

var queries = map[wire.Topic]string{
	wire.TableUse: byRelation(wire.TableUse, "relid"), wire.TableReads: byRelation(wire.TableReads, "relid"),
	wire.IndexUse: byRelation(wire.IndexUse, "indexrelid"), wire.IndexReads: byRelation(wire.IndexReads, "indexrelid"),

	wire.Database: `SELECT to_jsonb(d) - 'datid' || jsonb_build_object('key', datname) FROM pg_stat_database d WHERE datname = current_database()`,

	wire.Estimates: `
		SELECT jsonb_strip_nulls(jsonb_build_object('key', key, 'reltuples', nullif(reltuples, -1), 'relpages', relpages, 'relallvisible', relallvisible))
		FROM counted JOIN pg_class USING (oid)`,

	wire.Backends: `
		SELECT jsonb_build_object('pid', s.session, 'wait_event_type', wait_event_type, 'wait_event', wait_event,
			'backend_xid', backend_xid, 'backend_xmin', backend_xmin, 'blockers', CASE WHEN wait_event_type = 'Lock' THEN
				ARRAY(SELECT coalesce(b.session, 0) FROM unnest(pg_blocking_pids(s.pid)) AS pid LEFT JOIN sessions b USING (pid)) END)
		FROM sessions s JOIN pg_stat_activity USING (pid)`,

	wire.Locks: `
		SELECT to_jsonb(l) || jsonb_build_object('pid', s.session, 'schema', n.nspname, 'name', c.relname)
		FROM pg_locks l LEFT JOIN sessions s USING (pid)
		LEFT JOIN pg_class c ON c.oid = l.relation LEFT JOIN pg_namespace n ON n.oid = c.relnamespace
		WHERE l.pid IS DISTINCT FROM pg_backend_pid()`,

	// The node's own statements are left out, also those that it runs under a client's role.
	wire.Statements: `
		SELECT to_jsonb(s) - 'userid' - 'dbid' - 'queryid' || jsonb_build_object('key', jsonb_build_array(r.rolname, s.toplevel, s.query)::text,
			'usename', r.rolname, 'squares', s.calls * (s.stddev_exec_time ^ 2 + s.mean_exec_time ^ 2))
		FROM zoneproof.pg_stat_statements s JOIN pg_authid r ON r.oid = s.userid
		WHERE NOT r.rolsuper AND s.query !~ '^SELECT ((CASE WHEN |WHERE .*)?zoneproof\.|pg_catalog\.set_config\(\$1, )'`,

	wire.ResetStatements: `SELECT NULL::jsonb FROM zoneproof.pg_stat_statements_reset() AS at WHERE at IS NULL`,

	// PostgreSQL's own functions would wait for a lock on each table, so this looks at the files.
	wire.Sizes: `
		WITH files AS MATERIALIZED (
			SELECT part[1]::oid AS node, coalesce(part[2], 'main') AS fork, (pg_stat_file(dir || name, true)).size
			FROM format('base/%s/', (SELECT oid FROM pg_database WHERE datname = current_database())) AS dir,
				pg_ls_dir(dir) AS name, regexp_match(name, '^(\d+)(?:_([a-z]+))?(?:\.\d+)?$') AS part
			WHERE part IS NOT NULL),
		own AS MATERIALIZED (
			SELECT c.oid, c.reltoastrelid AS toast, coalesce(sum(size), 0) AS bytes, coalesce(sum(size) FILTER (WHERE fork = 'main'), 0) AS main,
				coalesce(sum(size) FILTER (WHERE fork = 'fsm'), 0) AS fsm, coalesce(sum(size) FILTER (WHERE fork = 'vm'), 0) AS vm
			FROM pg_class c LEFT JOIN files ON node = c.relfilenode WHERE c.oid >= 16384 GROUP BY c.oid),
		indexes AS MATERIALIZED (SELECT indrelid AS oid, sum(bytes) AS bytes FROM pg_index JOIN own ON oid = indexrelid GROUP BY indrelid)
		SELECT jsonb_build_object('key', c.key, 'main', o.main, 'fsm', o.fsm, 'vm', o.vm,
			'table', o.bytes + coalesce(t.bytes, 0) + coalesce(ti.bytes, 0), 'indexes', coalesce(i.bytes, 0))
		FROM counted c JOIN own o ON o.oid = c.oid LEFT JOIN indexes i ON i.oid = c.oid
		LEFT JOIN own t ON t.oid = o.toast LEFT JOIN indexes ti ON ti.oid = o.toast
		UNION ALL SELECT jsonb_build_object('key', '', 'database', pg_database_size(current_database()))`,
}

// Read returns a topic's rows as a JSON array. Sessions has each backend's session, by its pid.
func Read(ctx context.Context, conn *pgconn.PgConn, topic wire.Topic, shard int, sessions map[int]uint32) ([]byte, error) {
	query, known := queries[topic]
	if !known {
		return nil, fmt.Errorf("the node has no statistics named %q: upgrade it", topic)
	}
	encoded, _ := json.Marshal(sessions) // numbers always encode
	result := conn.ExecParams(ctx, prelude+" SELECT coalesce(jsonb_agg(found), '[]') FROM ("+query+") AS rows (found)",
		[][]byte{encoded, []byte(strconv.FormatBool(shard == 0))}, nil, nil, nil).Read()
	if result.Err != nil {
		return nil, result.Err
	}
	return result.Rows[0][0], nil
}
