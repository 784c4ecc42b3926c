package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Tools that dump or compare schemas would take a shard's guards, and its own schema, for the
// user's, and try to create or drop them. They name the catalogs with no schema, so such a
// name leaves those out. psql and pg_dump write pg_catalog, or use system columns, and see all.
var withoutOwn = map[string]string{
	"pg_constraint": "SELECT * FROM pg_catalog.pg_constraint WHERE conname OPERATOR(pg_catalog.<>) ALL ('{zoneproof_guard,zoneproof_awaits_key}')",
	"pg_namespace":  "SELECT * FROM pg_catalog.pg_namespace WHERE nspname OPERATOR(pg_catalog.<>) 'zoneproof'",
}

// hideOwn takes a system relation. A statement that asks for something of zoneproof's by name gets it.
func (a *analysis) hideOwn(v *pg.RangeVar) {
	name, sql := v.GetRelname(), a.statement.SQL
	if withoutOwn[name] == "" || v.GetSchemaname() != "" || !a.inStatement() || needsRealTable(sql) {
		return
	}
	a.exact = true // the literals decide
	// Whoever lists the users' schemas must leave out information_schema.
	if strings.Contains(sql, ownSchema) || name == "pg_namespace" && !strings.Contains(sql, "information_schema") {
		return
	}
	a.noteGathered(gatheredUse{at: int(v.GetLocation()), name: name, source: nothing, aliased: v.GetAlias() != nil})
}

// needsRealTable reports whether a statement may use a system column, or group by a primary key. A subquery has neither.
func needsRealTable(sql string) bool {
	return slices.ContainsFunc([]string{"tableoid", "xmin", rowAddress, "group"}, func(name string) bool { return Mentions(sql, name) })
}
