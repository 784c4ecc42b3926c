package move

import (
	"context"
	"slices"
)

// SQL can't name the schema of the operator in USING, CASE, NULLIF or IS DISTINCT FROM. Under a dump's empty
// search_path those would fail, or compare a citext as text. So such a statement alone gets a longer path.

// OperatorsPathSQL gives that path, or no row if none is needed or the session has its own. Only an
// extension's operators count, since any role could make one in its own schema that captures others' comparisons.
const OperatorsPathSQL = `
	SELECT 'pg_catalog, ' || pg_catalog.string_agg(DISTINCT oprnamespace::pg_catalog.regnamespace::text, ', ')
	FROM pg_catalog.pg_operator o JOIN pg_catalog.pg_depend ON (classid, objid, deptype) = (o.tableoid, o.oid, 'e')
	WHERE oprname = '=' AND pg_catalog.current_schemas(false) = '{}' HAVING pg_catalog.count(*) > 0`

const emptyPath = "''"

var formsWithOperators = [][]string{{"USING", "("}, {"NATURAL"}, {"CASE"}, {"NULLIF", "("}, {"DISTINCT", "FROM"}}

func (st *statement) hidesOperator() bool {
	return slices.ContainsFunc(formsWithOperators, func(words []string) bool { return len(st.tokens.from(words...)) > 0 })
}

func (c *client) operatorsPath(ctx context.Context) (string, error) {
	rows, err := c.rows(ctx, OperatorsPathSQL)
	if len(rows) == 0 {
		return "", err
	}
	return rows[0][0], err
}

// LocalPath is the statement that sets a path, if there is one, for the rest of a transaction.
func LocalPath(path string) string {
	if path == "" {
		return ""
	}
	return "SET LOCAL search_path = " + path + ";"
}
