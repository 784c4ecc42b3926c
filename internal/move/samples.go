package move

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
)

const (
	// A statement's rows are known by so many of them, and each of those by its values up to a size.
	samples          = 32
	mostSampledBytes = 256
)

// anyTrigger is given, second, whether the dump rules one out.
const anyTrigger = `EXISTS (
	SELECT FROM pg_catalog.pg_trigger JOIN pg_catalog.pg_proc p ON p.oid = tgfoid JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
	WHERE NOT %[2]t AND NOT tgisinternal AND nspname NOT IN ('zoneproof', 'zoneproof_follow'))`

// tellingSQL lists a table's columns, each with its type if a row's text says what it stores there. None does if a trigger may change rows.
const tellingSQL = `
	SELECT attname, CASE WHEN attgenerated = '' AND atttypid = ANY ('{int2,int4,int8,numeric,uuid,text,varchar}'::pg_catalog.regtype[]) AND NOT ` + anyTrigger + `
		THEN pg_catalog.format_type(atttypid, atttypmod) END
	FROM pg_catalog.pg_attribute WHERE attrelid = pg_catalog.to_regclass(%[1]s) AND attnum > 0 AND NOT attisdropped ORDER BY attnum`

// listedRows gives a condition for a sample of a statement's rows. That is empty if their text doesn't tell what they store.
func (s *steps) listedRows(ctx context.Context, t *filling, st *statement) (string, error) {
	columns, err := s.worker.table(ctx, fmt.Sprintf(tellingSQL, pgsql.Literal(t.name), s.bare && !s.triggered))
	if err != nil {
		return "", err
	}
	names, rows := st.sample()
	types, all := map[string]string{}, make([]string, len(columns))
	for i, c := range columns {
		types[c[0]], all[i] = c[1], c[0]
	}
	if len(names) == 0 {
		names = all
	}
	conditions := make([]string, len(rows))
	for i, row := range rows {
		conditions[i] = "true"
		for place, value := range row[:min(len(row), len(names))] {
			if column := names[place]; types[column] != "" && isPlain(value) {
				conditions[i] += fmt.Sprintf(" AND %s = %s::%s", pgsql.Identifier(column), pgsql.Literal(value), types[column])
			}
		}
	}
	if slices.Contains(conditions, "true") {
		conditions = nil
	}
	return strings.Join(conditions, nextSample), nil
}

// isPlain is true of a short text that means the same in any encoding, and has no escape.
func isPlain(value string) bool {
	return value != "" && len(value) <= mostSampledBytes && !strings.ContainsFunc(value, func(r rune) bool { return r < ' ' || r > '~' || r == '\\' })
}

// sample gives the columns that a COPY or an INSERT names, and some of its rows. A value that it can't tell is empty.
func (st *statement) sample() (columns []string, rows [][]string) {
	if insert := st.tree.GetInsertStmt(); insert != nil && insert.GetOnConflictClause() == nil {
		for _, c := range insert.GetCols() {
			columns = append(columns, c.GetResTarget().GetName())
		}
		for _, list := range spread(insert.GetSelectStmt().GetSelectStmt().GetValuesLists()) {
			var row []string
			for _, value := range list.GetList().GetItems() {
				row = append(row, constant(value))
			}
			rows = append(rows, row)
		}
	} else if len(st.tree.GetCopyStmt().GetOptions()) == 0 {
		columns = st.copiedColumns()
		for _, line := range spread(slices.Collect(bytes.Lines(st.rows))) {
			if bytes.Contains(line, []byte("\\\t")) || !st.mayCut(line) { // it may have escaped a delimiter
				return nil, nil
			}
			rows = append(rows, strings.Split(strings.TrimRight(string(line), "\r\n"), "\t"))
		}
	}
	return columns, rows
}

func spread[T any](all []T) (some []T) {
	for i := range min(len(all), samples) {
		some = append(some, all[i*len(all)/min(len(all), samples)])
	}
	return some
}

// constant gives the text of a string or a number, and nothing for any other expression.
func constant(value *pg.Node) string {
	c := value.GetAConst()
	if c.GetIval() != nil {
		return strconv.Itoa(int(c.GetIval().GetIval()))
	}
	return cmp.Or(c.GetSval().GetSval(), c.GetFval().GetFval())
}
