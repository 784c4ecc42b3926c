package ddl

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

var errHidesSource = pgmsg.Unsupported("a new table that hides a name in its own query is not supported", "Give that name's schema in the query.")

// runInstead runs another statement with the values of the client's, and returns its tag.
func (s Runner) runInstead(sql string, client wire.Step) (tag string, _ error) {
	err := s.Nested.RunNested(executor.Query{SQL: sql, Types: client.ParamTypes, Values: client.Values}, func(out *pgmsg.Output, m pgmsg.Message) error {
		if m.Kind() == pgmsg.CommandComplete {
			tag = string(bytes.TrimSuffix(m.Body(), []byte{0}))
		} else {
			out.Pass(m)
		}
		return nil
	})
	return tag, err
}

// runLogged runs DDL less its UNLOGGED.
func (s Runner) runLogged(sql string, client wire.Step) error {
	tag, err := s.runInstead(sql, client)
	if err == nil {
		s.Out.Tag(tag)
	}
	return err
}

// createFromQuery makes an empty table and fills it, in one transaction.
func (s Runner) createFromQuery(f *plan.FromQuery, client wire.Step) error {
	defer s.Tx.InBlockAwhile()()
	table := f.Table()
	schema, exists, err := s.findPlace(table)
	if err != nil {
		return err
	}
	if table.Schema = schema; exists && f.IfNotExists() {
		if !slices.Contains([]string{"warning", "error"}, lexer.LowerASCII(s.Settings().Get("client_min_messages", "notice"))) {
			s.Out.Notify(pgmsg.NewError("42P07", "relation \"%s\" already exists, skipping", table.Name))
		}
		s.Out.Tag(terse.Choose(f.IsView(), "CREATE MATERIALIZED VIEW", "CREATE TABLE AS"))
		return nil
	}
	create, fill, err := f.In(schema)
	if err != nil {
		return err
	}
	if _, err = s.runInstead(create, client); err != nil {
		return merge.Unplaced(err)
	}
	if err = s.fill(f, table, fill, client); txn.IsStale(err) { // the statement can't start over
		return txn.ErrSchemaChanged
	}
	return merge.Unplaced(err)
}

// findPlace returns the schema that a new table would be in, if there is one. In a read-only
// transaction nothing counts as existing, so that PostgreSQL gets to refuse the statement.
func (s Runner) findPlace(table ast.Name) (schema string, exists bool, _ error) {
	given := terse.Choose(table.Schema == "", "NULL", pgsql.Literal(table.Schema))
	answers, err := s.QueryCatalogs(fmt.Sprintf(`SELECT s, pg_catalog.to_regclass(pg_catalog.format('%%I.%%I', s, %s)) IS NOT NULL
			AND NOT pg_catalog.current_setting('transaction_read_only')::pg_catalog.bool
		FROM COALESCE(%s, pg_catalog.current_schema()) AS s WHERE s IS NOT NULL`, pgsql.Literal(table.Name), given))
	if err != nil || len(answers.Rows()) == 0 {
		return "", false, err
	}
	return string(answers.Rows()[0][0]), string(answers.Rows()[0][1]) == "t", nil
}

func (s Runner) fill(f *plan.FromQuery, table ast.Name, sql string, client wire.Step) error {
	if s.LastStatement() { // the DDL took itself for that, and left the catalog unread
		if err := s.Co.Defined(); err != nil {
			return err
		}
	}
	if f.IsView() {
		return s.refresh(table, sql)
	}
	if f.MayNameItsTable(sql) {
		if err := s.refuseHiding(table); err != nil {
			return err
		}
	}
	tag, err := s.runInstead(sql, client)
	if err == nil {
		s.Out.Tag("SELECT " + tag[len("INSERT 0 "):])
	}
	return err
}

// refresh fills a new materialized view, and counts its rows for the tag.
func (s Runner) refresh(view ast.Name, sql string) error {
	if _, err := s.runInstead(sql, wire.Step{}); err != nil {
		return err
	}
	count, err := s.QueryCatalogs("SELECT pg_catalog.count(*) FROM " + pgsql.Qualified(view.Schema, view.Name))
	if err == nil {
		s.Out.Tag("SELECT " + string(count.First()))
	}
	return err
}

// refuseHiding is for a query that was written before its table existed, and so meant any namesake later in the search path.
func (s Runner) refuseHiding(table ast.Name) error {
	answers, err := s.QueryCatalogs(fmt.Sprintf(`SELECT FROM (
			SELECT relname, relnamespace FROM pg_catalog.pg_class UNION ALL SELECT typname, typnamespace FROM pg_catalog.pg_type
		) AS namesake JOIN pg_catalog.pg_namespace n ON n.oid OPERATOR(pg_catalog.=) relnamespace, pg_catalog.current_schemas(true) AS path
		WHERE relname OPERATOR(pg_catalog.=) %s AND pg_catalog.array_position(path, n.nspname) OPERATOR(pg_catalog.>) pg_catalog.array_position(path, %s)`,
		pgsql.Literal(table.Name), pgsql.Literal(table.Schema)))
	if err != nil || len(answers.Rows()) > 0 {
		return cmp.Or[error](err, errHidesSource)
	}
	return nil
}
