package move

import (
	"context"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
)

// Which of the tables that a statement reaches have code, and whether it brings any itself. The cluster's catalogs tell.

// OnlyComputes is true of a row p of pg_proc if its caller's rights mean nothing to it.
const OnlyComputes = `(p.oid < 16384 OR p.prolang IN (SELECT oid FROM pg_catalog.pg_language WHERE lanname IN ('c', 'internal')))
	AND (provolatile = 'i' OR proname ~ '^(current_setting$|now$|timestamp|date)')`

// calls is true of a stored expression that calls an active routine.
func calls(tree string) string { return mentions(tree, "funcid", "routines WHERE active") }

func mentions(tree, field, objects string) string {
	return fmt.Sprintf(`EXISTS (SELECT FROM pg_catalog.regexp_matches(%s::text COLLATE "C", '%s ([0-9]+)', 'g') AS found
		WHERE EXISTS (SELECT FROM (SELECT id FROM %s) AS o WHERE id = found[1]::oid))`, tree, field, objects)
}

// activeSQL has the routines, and the types whose values can run an active one. To draw an id or a time is not active, nor are a shard's guards.
var activeSQL = `WITH RECURSIVE
	routines (id, name, active, definite, own) AS NOT MATERIALIZED (
		SELECT oid, proname, NOT (` + OnlyComputes + `
				OR own AND (provolatile <> 'v' OR proname IN ('on_shard_zero', 'on_every_shard', 'awaits_key', 'require_fit'))
				OR (own OR oid < 16384 OR probin IS NOT NULL) AND proname ~ '^(nextval|random|gen_random_uuid|uuidv[47]|uuid_generate_v1.*|uuid_generate_v4|[a-z]+_timestamp)$'),
			oid >= 16384 OR provolatile = 'v', own
		FROM pg_catalog.pg_proc p, LATERAL (SELECT pronamespace = 'zoneproof'::pg_catalog.regnamespace) AS clusters (own)),
	types (id) AS (
		SELECT contypid FROM pg_catalog.pg_constraint WHERE contypid >= 16384 AND ` + calls("conbin") + `
		UNION SELECT oid FROM pg_catalog.pg_type WHERE oid >= 16384 AND typdefaultbin IS NOT NULL AND ` + calls("typdefaultbin") + `
		UNION SELECT rngtypid FROM pg_catalog.pg_range JOIN routines ON id = rngsubdiff::oid WHERE active
		UNION SELECT side FROM pg_catalog.pg_cast JOIN routines ON id = castfunc, pg_catalog.unnest(ARRAY[castsource, casttarget]) AS side
			WHERE castfunc >= 16384 AND active AND side >= 16384
		UNION SELECT CASE classid WHEN 'pg_catalog.pg_type'::pg_catalog.regclass THEN objid
				WHEN 'pg_catalog.pg_class'::pg_catalog.regclass THEN (SELECT reltype FROM pg_catalog.pg_class WHERE oid = objid)
				WHEN 'pg_catalog.pg_constraint'::pg_catalog.regclass THEN (SELECT contypid FROM pg_catalog.pg_constraint WHERE oid = objid) END
			FROM types JOIN pg_catalog.pg_depend ON refclassid = 'pg_catalog.pg_type'::pg_catalog.regclass AND refobjid = id WHERE id <> 0)`

// namedSQL takes the names of some routines, operators and types. An overload that is stable doesn't count beside one that only computes.
var namedSQL = activeSQL + `
	SELECT EXISTS (SELECT FROM routines WHERE name IN (%s) GROUP BY name HAVING pg_catalog.bool_or(active AND definite) OR pg_catalog.bool_and(active))
		OR EXISTS (SELECT FROM pg_catalog.pg_operator o JOIN routines ON id = oprcode::oid WHERE oprname IN (%s) AND o.oid >= 16384 AND active)
		OR EXISTS (SELECT FROM pg_catalog.pg_type JOIN types ON id = oid WHERE typname IN (%s))`

// tablesCodeSQL takes rows of a schema, a name and how far down to go, and then a use.
// Of the tables above those, only checks and partition keys apply. A check is the code of the table that it is inherited from,
// and so of the first table if that has it too, since PostgreSQL compares the two before it runs either.
var tablesCodeSQL = activeSQL + `,
	reached (id, depth, first) AS (
		SELECT c.oid, depth, first FROM (VALUES %s) AS named (space, name, depth, first)
		JOIN pg_catalog.pg_class c ON relname = name::name JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
		WHERE nspname = space::name OR space = '' AND pg_catalog.pg_table_is_visible(c.oid)
		UNION SELECT next, depth, false FROM reached JOIN pg_catalog.pg_class c ON c.oid = id, LATERAL (
			SELECT inhrelid FROM pg_catalog.pg_inherits WHERE inhparent = id AND (depth IN ('heirs', 'referrers') OR depth = 'partitions' AND relkind = 'p')
			UNION ALL SELECT conrelid FROM pg_catalog.pg_constraint WHERE confrelid = id AND depth = 'referrers') AS below (next)),
	above (id) AS (SELECT id FROM reached UNION SELECT inhparent FROM above JOIN pg_catalog.pg_inherits ON inhrelid = id),
	tables (id, first, whole) AS (SELECT id, pg_catalog.bool_or(first), pg_catalog.count(depth) > 0 FROM above LEFT JOIN reached USING (id) GROUP BY id),
	uses (use) AS (SELECT %d)
	SELECT DISTINCT nspname, relname, pg_catalog.pg_get_userbyid(relowner), c.oid IN (SELECT inhrelid FROM pg_catalog.pg_inherits), EXISTS (
			SELECT FROM (
				SELECT partexprs, 0 FROM pg_catalog.pg_partitioned_table WHERE partrelid = c.oid
				UNION ALL SELECT conbin, 1 FROM pg_catalog.pg_constraint k WHERE conrelid = c.oid AND coninhcount = 0 AND (first OR NOT whole OR NOT EXISTS (
					SELECT FROM reached r JOIN pg_catalog.pg_constraint o ON o.conrelid = r.id WHERE r.first AND o.conname = k.conname AND NOT o.connoinherit
						AND pg_catalog.pg_get_constraintdef(o.oid) = pg_catalog.pg_get_constraintdef(k.oid)))
				UNION ALL SELECT tree, 1 FROM pg_catalog.pg_index, LATERAL (VALUES (indexprs), (indpred)) AS parts (tree) WHERE whole AND (indrelid = c.oid OR indexrelid = c.oid)
				UNION ALL SELECT stxexprs, 1 FROM pg_catalog.pg_statistic_ext WHERE whole AND stxrelid = c.oid
				UNION ALL SELECT adbin, CASE attgenerated WHEN '' THEN 2 ELSE 1 END
					FROM pg_catalog.pg_attrdef JOIN pg_catalog.pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE whole AND adrelid = c.oid
				UNION ALL SELECT tree, 2 FROM pg_catalog.pg_policy, LATERAL (VALUES (polqual), (polwithcheck)) AS parts (tree) WHERE whole AND polrelid = c.oid
			) AS trees (tree, since) WHERE since <= use AND tree IS NOT NULL AND (` + calls("tree") + ` OR ` + mentions("tree", "type", "types") + ` OR tree::text ~ '[{]SUBLINK'))
		OR use = 2 AND whole AND (reltype <> 0 AND reltype IN (TABLE types) OR EXISTS (SELECT FROM pg_catalog.pg_rewrite WHERE ev_class = c.oid AND relkind <> 'm')
			OR EXISTS (SELECT FROM pg_catalog.pg_trigger JOIN routines ON id = tgfoid
				WHERE tgrelid = c.oid AND NOT tgisinternal AND (NOT own OR ` + mentions("tgqual", "funcid", "routines WHERE active AND definite AND NOT own") + `)))
	FROM uses, tables JOIN pg_catalog.pg_class c ON c.oid = id JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace ORDER BY 1, 2`

// use is what a statement does with its tables. Each can run the code of those before it, and more.
type use int

const (
	// routing runs partition keys.
	routing use = iota
	// planning runs checks, indexes, statistics and generated columns.
	planning
	// writing runs defaults, domains, policies, rules and triggers.
	writing
)

// reach is a table that a statement names, and which of its descendants it works on: "heirs", "partitions" or none.
// "referrers" has the heirs, and whatever has a foreign key to any of those.
type reach struct {
	relation
	depth string
}

// reachedTable is a row of tablesCodeSQL.
type reachedTable struct {
	relation
	owner            string
	isChild, hasCode bool
}

func tablesCode(ctx context.Context, ask asker, named []reach, how use) (tables []reachedTable, _ error) {
	if len(named) == 0 {
		return nil, nil
	}
	values := listed(named, func(r reach) string {
		return fmt.Sprintf("(%s, %s, '%s', %t)", pgsql.Literal(r.schema), pgsql.Literal(r.name), r.depth, r == named[0])
	})
	rows, err := ask(ctx, fmt.Sprintf(tablesCodeSQL, values, how))
	for _, row := range rows {
		tables = append(tables, reachedTable{relation{row[0], row[1]}, row[2], row[3] == "t", row[4] == "t"})
	}
	return tables, err
}

// asker gives a query's rows.
type asker func(context.Context, string) ([][]string, error)

// reaches lists the tables whose code a statement may run, with the one that it is about first.
func reaches(tree *pg.Node) (named []reach, how use) {
	all := func(depth string, tables ...*pg.RangeVar) {
		for _, table := range tables {
			if named = append(named, reach{relation: relationOf(table)}); table.GetInh() || depth != "heirs" {
				named[len(named)-1].depth = depth
			}
		}
	}
	switch node := tree.GetNode().(type) {
	case *pg.Node_CopyStmt, *pg.Node_InsertStmt:
		if len(tree.GetInsertStmt().GetSelectStmt().GetSelectStmt().GetFromClause()) > 0 || tree.GetInsertStmt().GetWithClause() != nil || tree.GetCopyStmt().GetQuery() != nil {
			all("heirs", nodesOf[*pg.RangeVar](tree)...)
		} else if insert := tree.GetInsertStmt(); insert != nil {
			all("partitions", insert.GetRelation())
		} else {
			all("partitions", tree.GetCopyStmt().GetRelation())
		}
		return named, writing
	case *pg.Node_TruncateStmt:
		all(terse.Choose(node.TruncateStmt.GetBehavior() == pg.DropBehavior_DROP_CASCADE, "referrers", "heirs"), nodesOf[*pg.RangeVar](tree)...)
		return named, writing
	case *pg.Node_SelectStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt, *pg.Node_ExplainStmt:
		all("heirs", nodesOf[*pg.RangeVar](tree)...)
		return named, writing
	case *pg.Node_CreateTableAsStmt:
		if !node.CreateTableAsStmt.GetInto().GetSkipData() {
			all("heirs", nodesOf[*pg.RangeVar](tree)...)
		}
		return named, writing
	case *pg.Node_IndexStmt:
		all("heirs", node.IndexStmt.GetRelation())
	case *pg.Node_CreateStmt:
		for _, parent := range node.CreateStmt.GetInhRelations() {
			all("partitions", parent.GetRangeVar())
		}
	case *pg.Node_AlterTableStmt:
		for _, command := range node.AlterTableStmt.GetCmds() {
			if change := command.GetAlterTableCmd(); change.GetSubtype() == pg.AlterTableType_AT_AttachPartition { // the default partition is checked too
				all("partitions", node.AlterTableStmt.GetRelation(), change.GetDef().GetPartitionCmd().GetName())
			} else if !slices.Contains(rowlessChanges, change.GetSubtype()) {
				all("heirs", node.AlterTableStmt.GetRelation())
				all("partitions", nodesOf[*pg.RangeVar](command)...)
			}
		}
	}
	return named, planning
}

// computedNames has the names in those expressions of a definition that PostgreSQL may compute as it defines. Each list begins with an empty one.
type computedNames struct{ routines, operators, types []string }

// namesComputedBy counts any constant, for its type's input. It leaves out a new table's checks and defaults, and the body of a view or a routine.
func namesComputedBy(tree *pg.Node) computedNames {
	var computed []*pg.Node
	switch node := tree.GetNode().(type) {
	case *pg.Node_IndexStmt, *pg.Node_CreateStatsStmt, *pg.Node_AlterDomainStmt:
		computed = append(computed, tree)
	case *pg.Node_AlterTableStmt:
		computed = slices.DeleteFunc(slices.Clone(node.AlterTableStmt.GetCmds()), func(command *pg.Node) bool {
			return slices.Contains(rowlessChanges, command.GetAlterTableCmd().GetSubtype())
		})
	case *pg.Node_CreateStmt:
		computed = slices.Clone(node.CreateStmt.GetPartspec().GetPartParams())
		for _, c := range nodesOf[*pg.Constraint](tree) {
			if c.GetContype() == pg.ConstrType_CONSTR_GENERATED {
				computed = append(computed, c.GetRawExpr())
			}
		}
	}
	routines, operators, types := []string{""}, []string{""}, []string{""}
	last := func(name []*pg.Node) string { return name[len(name)-1].GetString_().GetSval() }
	for _, expression := range computed {
		for _, call := range nodesOf[*pg.FuncCall](expression) {
			routines = append(routines, last(call.GetFuncname()))
		}
		for _, operation := range nodesOf[*pg.A_Expr](expression) {
			operators = append(operators, last(operation.GetName()))
		}
	}
	for _, cast := range nodesOf[*pg.TypeCast](tree) {
		if name := cast.GetTypeName().GetNames(); name[0].GetString_().GetSval() != "pg_catalog" {
			types = append(types, last(name))
		}
	}
	return computedNames{routines, operators, types}
}

func (n computedNames) lists() []any {
	return []any{listed(n.routines, pgsql.Literal), listed(n.operators, pgsql.Literal), listed(n.types, pgsql.Literal)}
}

func (n computedNames) areActive(ctx context.Context, ask asker) (bool, error) {
	if strings.Join(slices.Concat(n.routines, n.operators, n.types), "") == "" {
		return false, nil
	}
	rows, err := ask(ctx, fmt.Sprintf(namedSQL, n.lists()...))
	return err == nil && rows[0][0] == "t", err
}
