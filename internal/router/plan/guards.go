package plan

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/lexer"
)

// Tools that dump or compare schemas would take a shard's guards, and its own schema, for the
// user's, and try to create or drop them. So these catalogs leave those out. A query sees all if it uses system
// columns, as pg_dump's do, or writes pg_catalog.pg_namespace. So does the one by which psql's \d shows a table's key.
// The shard's views leave them out by themselves, but for pg_views.
var withoutOwn = map[string]string{
	"pg_constraint": "SELECT * FROM pg_catalog.pg_constraint WHERE conname OPERATOR(pg_catalog.<>) ALL ('{zoneproof_guard,zoneproof_awaits_key,zoneproof_next_round}')",
	"pg_namespace":  "SELECT * FROM pg_catalog.pg_namespace WHERE nspname OPERATOR(pg_catalog.<>) 'zoneproof'",
	"pg_views":      "SELECT * FROM pg_catalog.pg_views WHERE schemaname OPERATOR(pg_catalog.<>) 'zoneproof'",
}

// standIns have the rows that a system relation would have on one PostgreSQL.
var standIns = map[string]string{storedSettings: "SELECT * FROM zoneproof.db_role_settings()", columnStatistics: columnStatisticsSQL()}

// columnStatisticsSQL is for shard 0, whose sample of a sharded table can stand for the whole only in averages over rows.
func columnStatisticsSQL() string {
	columns := []string{"schemaname, tablename, attname, inherited, null_frac, avg_width"}
	for name := range strings.FieldsSeq(`n_distinct most_common_vals most_common_freqs histogram_bounds correlation most_common_elems
		most_common_elem_freqs elem_count_histogram range_length_histogram range_empty_frac range_bounds_histogram`) {
		columns = append(columns, "CASE WHEN zoneproof.require_whole_sample(schemaname, tablename) THEN "+name+" END AS "+name)
	}
	return "SELECT " + strings.Join(columns, ", ") + " FROM pg_catalog.pg_stats"
}

// noteStandIn has a query of withoutOwn or standIns written in the relation's place.
func (u *statisticsUses) noteStandIn(v *pg.RangeVar) {
	u.noteGathered(gatheredUse{at: int(v.GetLocation()), name: v.GetRelname(), source: nothing, aliased: v.GetAlias() != nil})
}

const psqlsChecks = "SELECT r.conname, pg_catalog.pg_get_constraintdef(r.oid, true)"

// hideOwn takes a system relation. A statement that asks for something of zoneproof's by name gets it.
func (u *statisticsUses) hideOwn(v *pg.RangeVar) {
	name, sql := v.GetRelname(), u.Text.SQL
	if name == storedSettings {
		u.showStoredSettings(v)
	}
	seesAll := name == "pg_namespace" || name == "pg_constraint" && (strings.HasPrefix(sql, psqlsChecks) || strings.Contains(sql, "pg_catalog.pg_constraint."))
	if withoutOwn[name] == "" || v.GetSchemaname() == ast.SystemSchema && seesAll || !u.InStatement() || u.needsRealTable(v) {
		return
	}
	u.Exact = true // the literals decide
	// Whoever lists the users' schemas must leave out information_schema.
	if strings.Contains(sql, ast.OwnSchema) || name == "pg_namespace" && !strings.Contains(sql, "information_schema") {
		return
	}
	u.noteStandIn(v)
}

// needsRealTable reports whether a statement may use a catalog's system column, or group by its primary key. A subquery has neither.
func (u *statisticsUses) needsRealTable(v *pg.RangeVar) bool {
	mentions := func(name string) bool { return lexer.Mentions(u.Text.SQL, name) }
	return slices.ContainsFunc([]string{tableOID, "xmin", confine.RowAddress}, mentions) || slices.Contains(u.groupedByOID, "") ||
		slices.Contains(u.groupedByOID, cmp.Or(v.GetAlias().GetAliasname(), v.GetRelname()))
}

// noteGrouping looks for oid, the primary key of the catalogs, in a GROUP BY. It comes before the query's FROM.
// A position stands for any output, so that statements which differ only in that can share a plan.
func (u *statisticsUses) noteGrouping(items, outputs []*pg.Node) {
	note := func(item *pg.Node) {
		if name := ast.NameOf(item.GetColumnRef().GetFields()); name.Name == "oid" || ast.IsStar(item) {
			u.groupedByOID = append(u.groupedByOID, name.Schema)
		}
	}
	byPosition, aliases := false, map[string]bool{}
	for rest := slices.Clone(items); len(rest) > 0; {
		item := rest[0]
		rest = append(append(rest[1:], item.GetGroupingSet().GetContent()...), item.GetRowExpr().GetArgs()...)
		note(item)
		if fields := item.GetColumnRef().GetFields(); len(fields) == 1 {
			aliases[ast.NameOf(fields).Name] = true
		}
		byPosition = byPosition || item.GetAConst() != nil
	}
	for _, output := range outputs {
		if target := output.GetResTarget(); byPosition || aliases[target.GetName()] {
			note(target.GetVal())
		}
	}
}
