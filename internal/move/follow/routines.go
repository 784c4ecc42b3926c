package follow

import (
	"context"
	"slices"

	"zoneproof/internal/move"
	"zoneproof/internal/pgsql"
)

// A move carries no owner and no grant. For most objects that only takes rights away. But anybody
// may call a new routine, and one with SECURITY DEFINER would have the rights of the cluster's owner.

const revocation, fromAll = "REVOKE ALL ON ROUTINE ", " FROM PUBLIC;"

// guardedRoutinesSQL lists those that not everybody may call, and those whose definer lacks the rights of some table's owner.
const guardedRoutinesSQL = `
	SELECT proname, oid::regprocedure::text COLLATE "C" FROM pg_proc p
	WHERE pronamespace IN ` + schemas + ` AND prokind <> 'a'
		AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype IN ('e', 'i'))
		AND (NOT has_function_privilege('public', oid, 'EXECUTE') OR prosecdef AND (
			pronamespace::regnamespace::text = 'public' AND NOT has_schema_privilege('public', pronamespace, 'USAGE')
			OR EXISTS (SELECT FROM ` + relations + ` WHERE NOT pg_has_role(proowner, relowner, 'USAGE'))))
	ORDER BY 2`

// withRevocations takes each of those from PUBLIC, right after the last routine of its name is made.
func (s source) withRevocations(ctx context.Context, definitions []move.Definition) (all []move.Definition, _ error) {
	result := s.PgConn().ExecParams(ctx, guardedRoutinesSQL, nil, nil, nil, nil).Read()
	byName := map[string][]move.Definition{}
	for _, row := range result.Rows {
		byName[string(row[0])] = append(byName[string(row[0])], move.Definition{SQL: revocation + string(row[1]) + fromAll})
	}
	for _, d := range slices.Backward(definitions) {
		if parts := d.Tree.GetCreateFunctionStmt().GetFuncname(); len(parts) > 0 {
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
