package merge

import (
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan"
)

// The router doesn't resolve names, so it may take a column for used that the query never reads. If the role may
// not read that column, PostgreSQL judges the client's own statement. One that passes reads no such column.
// No GRANT can come between the two questions, since it is DDL, and each request checks the catalog's version.

const unreadableSQL = `SELECT NOT pg_catalog.has_column_privilege(attrelid, attnum, 'SELECT') FROM pg_catalog.pg_attribute
WHERE attrelid OPERATOR(pg_catalog.=) %s::pg_catalog.regclass AND attnum OPERATOR(pg_catalog.>) 0 AND NOT attisdropped ORDER BY attnum`

// outputsOf lists the columns to gather of a table. One that the role may not read is a constant, which
// keeps its name and its place, so that every other name means what it did.
func (c *compiler) outputsOf(m *member, used func(name string) bool) (outputs []*pg.Node, _ error) {
	pages, err := c.Shards.Run(nil, Statement{SQL: fmt.Sprintf(unreadableSQL, pgsql.Literal(plan.Spelled(m.table)))}, 0)
	if err != nil {
		return nil, err
	}
	for i, field := range m.fields {
		if !used(field.Name) {
			continue
		}
		output := pg.MakeResTargetNodeWithVal(columnRef(field.Name), 0)
		if rows := pages[0].Rows; len(rows) == len(m.fields) && valuesIn(rows[i])[0][0] == 't' {
			if err := c.checkPrivileges(); err != nil {
				return nil, err
			}
			output = pg.MakeResTargetNodeWithNameAndVal(field.Name, integer(0), 0)
		}
		outputs = append(outputs, output)
	}
	return outputs, nil
}

// checkPrivileges has a shard start the client's statement, without running it.
func (c *compiler) checkPrivileges() error {
	if c.permitted {
		return nil
	}
	node, err := c.parse()
	if err != nil {
		return err
	}
	if node.GetExplainStmt() != nil {
		node = node.GetExplainStmt().GetQuery()
	}
	sql, err := c.deparse(node)
	if err == nil {
		_, err = c.Shards.Run(nil, Statement{SQL: "EXPLAIN " + sql}, 1)
	}
	c.permitted = err == nil
	return err
}
