package move

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"zoneproof/internal/pgsql"
)

// notNulls rewrites what only PostgreSQL 18's parser reads, and a cluster's own dump may hold: the NOT NULL
// that a table adds to an inherited column. SET NOT NULL takes its place, and chooses a name of its own.
type notNulls map[constraint]notNull

type constraint struct {
	relation
	name string
}

// notNull has a quoted table, and the plain names of its column and of the constraint in the dump.
type notNull struct{ table, column, name string }

func (added notNulls) rewrite(st *statement) *statement {
	if names := st.tree.GetCommentStmt().GetObject().GetList().GetItems(); st.tokens.begin("COMMENT", "ON", "CONSTRAINT") && len(names) == 3 {
		part := func(i int) string { return names[i].GetString_().GetSval() }
		if c, found := added[constraint{relation{part(0), part(1)}, part(2)}]; found {
			st.notNulls = []notNull{c}
		}
		return st
	}
	sql, taken := withoutElements(st.sql, st.tokens, func(element tokens) bool {
		return len(element) == 3 && element.begin("NOT", "NULL") || len(element) == 5 && element.begin("CONSTRAINT", "", "NOT", "NULL")
	})
	if taken == nil {
		return st
	}
	quoted := st.tokens.createdTable().String()
	for _, element := range taken {
		sql += "\nALTER TABLE ONLY " + quoted + " ALTER " + element[len(element)-1].text + " SET NOT NULL;"
	}
	rewritten := &statement{line: st.line}
	rewritten.parse(sql)
	table := relationOf(rewritten.tree.GetCreateStmt().GetRelation())
	for _, element := range taken {
		c := notNull{table: quoted, column: element[len(element)-1].unquoted()}
		if c.name = table.name + "_" + c.column + "_not_null"; element.begin("CONSTRAINT") {
			c.name = element[1].unquoted()
		}
		added[constraint{table, c.name}], rewritten.notNulls = c, append(rewritten.notNulls, c)
	}
	return rewritten
}

// nameSQL gives the name that a NOT NULL has now, and whether it can have another: not if a parent has it too.
const nameSQL = `SELECT conname, coninhcount = 0 FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_attribute ON (attrelid, attnum) = (conrelid, conkey[1])
	WHERE contype = 'n' AND conrelid = %s::pg_catalog.regclass AND attname = %s`

// define runs a statement that has no rows, and gives its NOT NULL constraints their names or their comment.
func (c *client) define(ctx context.Context, st *statement) error {
	commenting := st.tree.GetCommentStmt() != nil && st.notNulls != nil
	if !commenting {
		if err := c.exec(ctx, st.sql); err != nil {
			return err
		}
	}
	for _, wanted := range st.notNulls {
		found, err := c.rows(ctx, fmt.Sprintf(nameSQL, pgsql.Literal(wanted.table), pgsql.Literal(wanted.column)))
		if len(found) == 0 {
			return err
		}
		switch name := (pgx.Identifier{found[0][0]}).Sanitize(); {
		case commenting:
			err = c.exec(ctx, splice(st.sql, st.tokens[3:4].replace(name)))
		case found[0][0] != wanted.name && found[0][1] == "t":
			err = c.exec(ctx, "ALTER TABLE "+wanted.table+" RENAME CONSTRAINT "+name+" TO "+pgx.Identifier{wanted.name}.Sanitize())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t token) unquoted() string {
	if name, quoted := strings.CutPrefix(t.text, `"`); quoted {
		return strings.ReplaceAll(strings.TrimSuffix(name, `"`), `""`, `"`)
	}
	return t.text
}

// isStatistics is true of the statements for pg_stat_statements, which each shard has already. Release
// 0.1.0 dumps them once it has been upgraded and rolled back.
func (st *statement) isStatistics() bool {
	return st.tokens.begin("CREATE", "EXTENSION", "IF", "NOT", "EXISTS", "pg_stat_statements") ||
		st.tokens.begin("COMMENT", "ON", "EXTENSION", "pg_stat_statements")
}
