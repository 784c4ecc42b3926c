// Package pgdump keeps a shard's own objects out of what pg_dump writes. It would otherwise try to lock our
// tables, which is denied, and write guards and triggers that no other database could take.
package pgdump

import "strings"

const (
	guards       = "conname = ANY ('{zoneproof_guard,zoneproof_awaits_key}')"
	listsTables  = "SELECT c.tableoid, c.oid, c.relname, c.relnamespace, "
	listsIndexes = "SELECT t.tableoid, t.oid, i.indrelid, t.relname AS indexname, "
	ownSchema    = "'zoneproof'::regnamespace"
)

// queries are those by which pg_dump lists objects. Each is known by its start, and has one part replaced.
// They run with an empty search_path.
var queries = []struct{ start, part, replacement string }{
	// It needs the schema of every object, but writes nothing of one whose name begins with pg_.
	{"SELECT n.tableoid, n.oid, n.nspname, ", "n.nspname", "CASE n.nspname WHEN 'zoneproof' THEN 'pg_zoneproof' ELSE n.nspname END AS nspname"},
	{"SELECT x.tableoid, x.oid, x.extname, ", "= x.extnamespace", "= x.extnamespace AND n.oid <> " + ownSchema},
	{
		"SELECT classid, objid, refobjid FROM pg_depend WHERE refclassid = 'pg_extension'::regclass ", " WHERE ",
		" WHERE refobjid NOT IN (SELECT oid FROM pg_extension WHERE extnamespace = " + ownSchema + ") AND ",
	},
	{
		listsTables, " c.relchecks,",
		" c.relchecks - (SELECT count(*) FROM pg_constraint WHERE conrelid = c.oid AND contype = 'c' AND " + guards + ") AS relchecks,",
	},
	{"SELECT c.tableoid, c.oid, conrelid, conname, pg_catalog.pg_get_constraintdef(c.oid) AS consrc, ", "WHERE ", "WHERE NOT " + guards + " AND "},
	{
		"SELECT t.tgrelid, t.tgname, pg_catalog.pg_get_triggerdef(", "WHERE ",
		"WHERE t.tgfoid NOT IN (SELECT oid FROM pg_proc WHERE pronamespace = " + ownSchema + ") AND ",
	},
	{listsIndexes, " AND i.indisready ", " AND i.indisready AND t.relname !~ '^zoneproof_moving_' "},
	// It writes how privileges differ from the first ones, and only a shard changes those of built-in functions and views.
	{
		"SELECT objoid, classoid, objsubid, privtype, initprivs FROM pg_init_privs", "FROM pg_init_privs",
		`FROM (SELECT * FROM pg_init_privs WHERE objoid >= 16384 OR objsubid <> 0 OR classoid NOT IN ('pg_proc'::regclass, 'pg_class'::regclass)
			UNION ALL SELECT oid, tableoid, 0, 'i', proacl FROM pg_proc WHERE oid < 16384 AND proacl IS NOT NULL
			UNION ALL SELECT oid, tableoid, 0, 'i', relacl FROM pg_class WHERE oid < 16384 AND relacl IS NOT NULL) AS first_privileges`,
	},
	// Its table may have been replaced by the stored settings.
	{"SELECT rolname, unnest(setconfig) FROM ", " r WHERE setrole = r.oid AND setdatabase = '", " r WHERE rolname !~ '^zoneproof_' AND setrole = r.oid AND setdatabase = '"},
	// Users can make neither of these.
	{"SELECT e.tableoid, e.oid, evtname, ", "FROM pg_event_trigger e", "FROM pg_event_trigger e WHERE false"},
	{"SELECT p.tableoid, p.oid, p.pubname, ", "FROM pg_publication p", "FROM pg_publication p WHERE false"},
}

// HideOwn takes a simple query, and changes it only if it is one of those.
func HideOwn(sql string) string {
	for _, q := range queries {
		if strings.HasPrefix(sql, q.start) {
			return strings.Replace(sql, q.part, q.replacement, 1)
		}
	}
	return sql
}

// NamesEstimates is true of the queries in which pg_dump reads reltuples and relpages. It writes neither with a schema.
func NamesEstimates(sql string) bool {
	return strings.HasPrefix(sql, listsTables) || strings.HasPrefix(sql, listsIndexes)
}
