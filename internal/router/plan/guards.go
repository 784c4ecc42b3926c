package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Tools that dump or compare schemas would take a shard's guards, and its own schema, for the
// user's, and try to create or drop them. They name the catalogs with no schema, so such a
// name leaves those out. psql and pg_dump write pg_catalog, or use system columns, and see all.
var withoutOwn = func() map[string]string {
	const noGuard = " OPERATOR(pg_catalog.<>) ALL ('{zoneproof_guard,zoneproof_awaits_key}')"
	queries := map[string]string{
		"pg_constraint": "SELECT * FROM pg_catalog.pg_constraint WHERE conname" + noGuard,
		"pg_namespace":  "SELECT * FROM pg_catalog.pg_namespace WHERE nspname OPERATOR(pg_catalog.<>) 'zoneproof'",
	}
	for view := range setOf(`table_constraints check_constraints constraint_column_usage check_constraint_routine_usage`) {
		queries[view] = "SELECT * FROM information_schema." + view + " WHERE constraint_name" + noGuard
	}
	return queries
}()

// hideOwn takes a system relation. A statement that asks for something of zoneproof's by name gets it.
func (a *analysis) hideOwn(v *pg.RangeVar) {
	name, sql := v.GetRelname(), a.statement.SQL
	if withoutOwn[name] == "" || v.GetSchemaname() == systemSchema || !a.inStatement() || needsRealTable(sql) {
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
	mentions := func(name string) bool { return Mentions(sql, name) }
	return slices.ContainsFunc([]string{tableOID, "xmin", rowAddress}, mentions) || mayGroupByOID(tokenize(sql))
}

// mayGroupByOID looks for oid, the primary key of the catalogs, in a GROUP BY. If the statement
// selects it, a position or a bare alias may stand for it.
func mayGroupByOID(p phrase) bool {
	isOID := func(i int) bool { return p.word(i) == "oid" || p.word(i) == `"oid"` }
	selected, grouping := false, false
	for i := range p.tokens {
		switch word, before, after := p.word(i), p.word(i-1), p.word(i+1); {
		case word == "group" && after == "by":
			grouping = true
		case word == "having" || word == "order" || word == "select":
			grouping = false
		case !grouping:
			selected = selected || (isOID(i) || word == "*" && before != "(") && after != "=" && before != "="
		case isOID(i), selected && (before == "by" || before == "," || before == "(") && after != ".":
			return true
		}
	}
	return false
}
