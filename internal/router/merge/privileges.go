package merge

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/ast"
)

// The router doesn't resolve names, so it may take a column for used that the query never reads. If the role may
// not read that column, PostgreSQL judges the client's own statement. One that passes reads no such column.
// No GRANT can come between the two questions, since it is DDL, and each request checks the catalog's version.

// unreadableSQL gives, for each such column, a query for a null of its very type and collation. No domain checks a null row's field.
const unreadableSQL = `SELECT CASE WHEN NOT pg_catalog.has_column_privilege(attrelid, attnum, 'SELECT')
	THEN pg_catalog.format('SELECT (NULL::%%s).%%I', reltype::pg_catalog.regtype, attname) END
FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class c ON c.oid OPERATOR(pg_catalog.=) attrelid
WHERE attrelid OPERATOR(pg_catalog.=) %s::pg_catalog.regclass AND attnum OPERATOR(pg_catalog.>) 0 AND NOT attisdropped ORDER BY attnum`

// outputsOf lists the columns to gather of a table. One that the role may not read is a null, which
// keeps its name, its type and its place, so that every other name means what it did.
func (c *compiler) outputsOf(m *member, used func(name string) bool) (outputs []*pg.Node, _ error) {
	pages, err := c.Shards.Run(nil, Statement{SQL: fmt.Sprintf(unreadableSQL, pgsql.Literal(ast.Spelled(m.table)))}, 0)
	if err != nil {
		return nil, err
	}
	for i, field := range m.fields {
		if !used(field.Name) {
			continue
		}
		output := pg.MakeResTargetNodeWithVal(columnRef(field.Name), 0)
		if rows := pages[0].Rows; len(rows) == len(m.fields) && valuesIn(rows[i])[0] != nil {
			if output.GetResTarget().Val, err = c.standIn(string(valuesIn(rows[i])[0])); err != nil {
				return nil, err
			}
			output.GetResTarget().Name = field.Name
			m.leaveToQuery(field.Name)
		}
		outputs = append(outputs, output)
	}
	return outputs, nil
}

// leaveToQuery keeps a column out of the conditions of the table's scan, which only spare it rows.
func (m *member) leaveToQuery(name string) {
	isNamed := func(ref *pg.ColumnRef) bool {
		_, last := lastTwo(ref.GetFields())
		return last == name
	}
	m.filters = slices.DeleteFunc(m.filters, func(filter *pg.Node) bool { return slices.ContainsFunc(find[*pg.ColumnRef](filter), isNamed) })
	if m.join != nil && slices.Contains(m.join.own, name) {
		m.join = nil
	}
}

// standIn returns a null like the one that a query of unreadableSQL gives.
func (c *compiler) standIn(query string) (*pg.Node, error) {
	if err := c.checkPrivileges(); err != nil {
		return nil, err
	}
	carriage, err := c.Carriage(query, 1)
	if err != nil {
		return nil, err
	}
	node, err := c.Planner.Parse("SELECT NULL" + carriage.Casts[0])
	if err != nil {
		return nil, err
	}
	forgetLocations(node)
	return valuesOf(node.GetSelectStmt().GetTargetList())[0], nil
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
