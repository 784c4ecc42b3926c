package follow

import (
	"context"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/move"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
)

// A move carries no owner and no grant. For most objects that only takes rights away. But anybody
// may call a new routine, and one with SECURITY DEFINER would have the rights of the cluster's owner.

const revocation, fromAll = "REVOKE ALL ON ROUTINE ", " FROM PUBLIC;"

// guardedRoutinesSQL lists those that not everybody may call, and those whose definer lacks the rights of some table's owner.
const guardedRoutinesSQL = `
	SELECT proname, oid::regprocedure::text COLLATE "C" FROM pg_proc p
	WHERE pronamespace IN ` + schemas + `
		AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype IN ('e', 'i'))
		AND (NOT has_function_privilege('public', oid, 'EXECUTE') OR prosecdef AND (
			pronamespace::regnamespace::text = 'public' AND NOT has_schema_privilege('public', pronamespace, 'USAGE')
			OR EXISTS (SELECT FROM ` + relations + ` WHERE NOT pg_has_role(proowner, relowner, 'USAGE'))))
	ORDER BY 2`

// lesserCodeSQL lists the tables and types of such roles for which a write calls anything but a built-in or an extension's function that only computes.
const lesserCodeSQL = `
	WITH trees (relid, tree) AS (
		SELECT conrelid, conbin::text FROM pg_constraint UNION ALL SELECT indrelid, concat(indexprs, indpred) FROM pg_index
		UNION ALL SELECT stxrelid, stxexprs::text FROM pg_statistic_ext UNION ALL SELECT partrelid, partexprs::text FROM pg_partitioned_table
		UNION ALL SELECT adrelid, adbin::text FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) AND attgenerated <> ''),
	owned (name, role, tree) AS (
		SELECT oid::regclass::text, relowner, tree FROM trees JOIN ` + relations + ` ON oid = relid
		UNION ALL SELECT t.oid::regtype::text, typowner, concat(conbin, ':funcid ', rngsubdiff::oid)
		FROM pg_type t LEFT JOIN pg_constraint ON contypid = t.oid LEFT JOIN pg_range ON rngtypid = t.oid WHERE typtype IN ('d', 'r') AND typnamespace IN ` + schemas + `)
	SELECT DISTINCT format('%s of %s', name, role::regrole) COLLATE "C"
	FROM owned, regexp_matches(tree COLLATE "C", 'funcid ([0-9]+)', 'g') AS called JOIN pg_proc p ON p.oid = called[1]::oid
	WHERE NOT (` + move.OnlyComputes + `)
		AND EXISTS (SELECT FROM ` + relations + ` WHERE NOT pg_has_role(role, relowner, 'USAGE'))
	ORDER BY 1`

// requireTrustedCode comes before any query of a table, since even to plan one runs that code.
func (f Follow) requireTrustedCode(ctx context.Context, s source) error {
	objects, err := s.texts(ctx, lesserCodeSQL)
	if len(objects) == 0 || f.AcceptCode {
		return err
	}
	return fmt.Errorf("a move keeps no owners, so the checks, indexes and generated columns of these would run their code with your rights, on both sides:\n  %s\n"+
		"Review that code and add --accept-code, or load a dump that has its owners", strings.Join(objects, "\n  "))
}

// withRevocations takes each of those from PUBLIC, right after the last routine of its name is made.
func (s source) withRevocations(ctx context.Context, definitions []move.Definition) (all []move.Definition, _ error) {
	result := s.PgConn().ExecParams(ctx, guardedRoutinesSQL, nil, nil, nil, nil).Read()
	byName := map[string][]move.Definition{}
	for _, row := range result.Rows {
		byName[string(row[0])] = append(byName[string(row[0])], move.Definition{SQL: revocation + string(row[1]) + fromAll})
	}
	for _, d := range slices.Backward(definitions) {
		if parts := slices.Concat(d.Tree.GetCreateFunctionStmt().GetFuncname(), aggregateMade(d)); len(parts) > 0 {
			name := parts[len(parts)-1].GetString_().GetSval()
			all = append(all, byName[name]...)
			delete(byName, name)
		}
		all = append(all, d)
	}
	slices.Reverse(all)
	for _, row := range result.Rows { // the parser didn't know these routines' syntax
		all = append(all, byName[string(row[0])]...)
		delete(byName, string(row[0]))
	}
	return all, pgsql.WithHint(result.Err)
}

func aggregateMade(d move.Definition) []*pg.Node {
	made := d.Tree.GetDefineStmt()
	return terse.Choose(made.GetKind() == pg.ObjectType_OBJECT_AGGREGATE, made.GetDefnames(), nil)
}
