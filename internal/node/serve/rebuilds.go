package serve

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/sql/parser"
)

// Clients take an index that is valid on shard 0 for one that all shards have. Some maintenance makes any
// index valid that it rebuilds, and commits as it goes, so nothing could take that back in time.

// setAsideUnfinished returns the calls that must come before a statement of maintenance.
func (j *job) setAsideUnfinished(sql string) (calls []schema.Call) {
	if j.server.config.Shard != 0 {
		return nil
	}
	add := func(extent schema.Rebuilt, name ...string) {
		calls = append(calls, j.key.SetAsideUnfinished(extent, quoteName(name...)))
	}
	parsed, _ := pg.Parse(parser.WithoutComments(sql)) // it has no statements if it fails
	for _, raw := range parsed.GetStmts() {
		switch reindex := raw.GetStmt().GetReindexStmt(); {
		case hasOption(reindex.GetParams(), "concurrently"): // which passes over invalid indexes
		case reindex.GetKind() == pg.ReindexObjectType_REINDEX_OBJECT_SCHEMA:
			add(schema.RebuiltSchema, reindex.GetName())
		case reindex.GetKind() == pg.ReindexObjectType_REINDEX_OBJECT_DATABASE:
			add(schema.RebuiltDatabase)
		}
		tables, rewrites := rewrittenBy(raw.GetStmt())
		if rewrites && len(tables) == 0 {
			add(schema.RebuiltAllTables)
		}
		for _, table := range tables {
			add(schema.RebuiltTable, table.GetSchemaname(), table.GetRelname())
		}
	}
	return calls
}

func quoteName(parts ...string) string {
	return pgx.Identifier(slices.DeleteFunc(parts, func(part string) bool { return part == "" })).Sanitize()
}

// rewrittenBy returns the tables that a VACUUM FULL or a CLUSTER names.
func rewrittenBy(statement *pg.Node) (tables []*pg.RangeVar, rewrites bool) {
	cluster, vacuum := statement.GetClusterStmt(), statement.GetVacuumStmt()
	if cluster.GetRelation() != nil {
		return []*pg.RangeVar{cluster.GetRelation()}, true
	}
	if !hasOption(vacuum.GetOptions(), "full") {
		return nil, cluster != nil
	}
	for _, rel := range vacuum.GetRels() {
		tables = append(tables, rel.GetVacuumRelation().GetRelation())
	}
	return tables, true
}

// hasOption reads a boolean option as PostgreSQL does. The last mention counts.
func hasOption(options []*pg.Node, name string) (on bool) {
	for _, node := range options {
		if option := node.GetDefElem(); option.GetDefname() == name {
			word := strings.ToLower(option.GetArg().GetString_().GetSval())
			on = option.GetArg() == nil || option.GetArg().GetInteger().GetIval() == 1 || word == "true" || word == "on"
		}
	}
	return on
}
