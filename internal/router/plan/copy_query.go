package plan

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/lexer"
)

// CopyQuery describes the COPY of a query whose shards' rows can't simply follow each other.
// The router runs that query as a statement of its own, and writes the rows itself.
type CopyQuery struct {
	// SQL is the query, and Offset the number of characters before it.
	SQL    string
	Offset int

	options  string
	quoteAll bool
	quoted   []string
}

func newCopyQuery(sql string, options []*pg.Node) *CopyQuery {
	l := insertLayout{Phrase: lexer.Tokenize(sql)}
	to := 0
	for to = range l.Outside(1, len(l.Tokens)) {
		break
	}
	start, end := l.Tokens[1].End, l.Tokens[to-1].Start
	q := &CopyQuery{SQL: sql[start:end], Offset: utf8.RuneCountInString(sql[:start]), options: sql[end:]}
	for _, node := range options {
		if option := node.GetDefElem(); option.GetDefname() == "force_quote" {
			q.quoteAll = option.GetArg().GetAStar() != nil
			for _, name := range option.GetArg().GetList().GetItems() {
				q.quoted = append(q.quoted, name.GetString_().GetSval())
			}
		}
	}
	return q
}

// Empty returns the same COPY of no rows, by which a shard checks the options and writes the header.
func (q *CopyQuery) Empty(columns []string) string {
	outputs := make([]string, len(columns))
	for i, name := range columns {
		outputs[i] = "NULL AS " + pgsql.Identifier(name)
	}
	return "COPY (SELECT " + strings.Join(outputs, ", ") + " WHERE false" + q.options
}

// Quoted says of each column whether FORCE_QUOTE names it.
func (q *CopyQuery) Quoted(columns []string) []bool {
	quoted := make([]bool, len(columns))
	for i, name := range columns {
		quoted[i] = q.quoteAll || slices.Contains(q.quoted, name) && slices.Index(columns, name) == i
	}
	return quoted
}

// CopyRows says what a COPY TO gives: the rows of a Query, or else those of a Table, with its Columns if it lists them.
type CopyRows struct {
	Query   *CopyQuery
	Table   pgx.Identifier
	Columns []string
}

func newCopyRows(sql string, stmt *pg.CopyStmt) *CopyRows {
	if stmt.GetQuery() != nil {
		return &CopyRows{Query: newCopyQuery(sql, nil)}
	}
	rows := &CopyRows{Table: pgx.Identifier{stmt.GetRelation().GetRelname()}}
	if schema := stmt.GetRelation().GetSchemaname(); schema != "" {
		rows.Table = slices.Insert(rows.Table, 0, schema)
	}
	for _, name := range stmt.GetAttlist() {
		rows.Columns = append(rows.Columns, name.GetString_().GetSval())
	}
	return rows
}

// Select returns a query for some columns of the Table.
func (r *CopyRows) Select(columns []string) string {
	outputs := make([]string, len(columns))
	for i, name := range columns {
		outputs[i] = pgsql.Identifier(name)
	}
	return "SELECT " + strings.Join(outputs, ", ") + " FROM " + r.Table.Sanitize()
}
