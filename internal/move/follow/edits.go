package follow

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
)

const (
	// pieceLetters take 32 MiB at most.
	pieceLetters = 8 << 20
	// mostNarrowingBytes keeps large values out of a statement's parameters.
	mostNarrowingBytes = 2 << 10
)

// edits is what some changes come to for one table: rows to delete, and then rows to insert. So it doesn't matter whether
// a row changes its shard or partition, or in which order rows pass a unique value on.
type edits struct {
	*table
	// Both are by identity.
	gone, added map[string]alike
}

// alike is some identical rows. Only a table with no key has more than one.
type alike struct {
	row   row
	count int
}

func newEdits(t *table) *edits {
	return &edits{table: t, gone: map[string]alike{}, added: map[string]alike{}}
}

func (e *edits) identity(r row) string {
	if len(e.Key) == 0 {
		return r.digest()
	}
	var key row
	for i, c := range e.Columns {
		if e.identifies(c) {
			key = append(key, r[i])
		}
	}
	return key.line()
}

func (e *edits) insert(r row) {
	id := e.identity(r)
	e.added[id] = alike{r, e.added[id].count + 1}
}

// hidesDifferences is true if rows that have one identity may differ, in what the stream doesn't show.
func (e *edits) hidesDifferences() bool {
	return len(e.Key) == 0 && slices.ContainsFunc(e.Columns, column.holdsXML)
}

// delete needs only the columns that identify the row.
func (e *edits) delete(r row) {
	id := e.identity(r)
	switch added := e.added[id]; {
	case added.count == 0:
		e.gone[id] = alike{r, e.gone[id].count + 1}
	case added.count == 1 && !e.hidesDifferences():
		delete(e.added, id)
	default:
		e.added[id] = alike{added.row, added.count - 1}
	}
}

// current returns the whole of the row that has a key.
func (e *edits) current(ctx context.Context, c *cluster, key row) (row, error) {
	if added, ok := e.added[e.identity(key)]; ok {
		return added.row, nil
	}
	var conditions []string
	var values [][]byte
	for i, column := range e.Columns {
		if e.identifies(column) {
			values = append(values, []byte(*key[i]))
			conditions = append(conditions, e.equals(column, fmt.Sprint("$", len(values))))
		}
	}
	read := func(list string) (row, error) {
		sql := fmt.Sprintf("SELECT %s FROM %s AS t WHERE %s", list, e.only(), strings.Join(conditions, " AND "))
		found := c.PgConn().ExecParams(ctx, sql, values, nil, nil, nil).Read()
		if found.Err != nil {
			return nil, fmt.Errorf("read a row of %s: %w", e.Name, found.Err)
		}
		if len(found.Rows) != 1 {
			return nil, e.lacksRows()
		}
		return newRow(found.Rows[0]), nil
	}
	// A router gives no row past 64 MiB, and one may be stored that has twice that. So the columns share the first piece, and get their own after it.
	piece := func(c column, from, letters int) string {
		return fmt.Sprintf("CASE WHEN num_nulls(%[1]s) = 0 THEN substr(concat(%[1]s), %d, %d) END", pgsql.Identifier(c.Name), from+1, letters)
	}
	first := pieceLetters / len(e.Columns)
	whole, err := read(listed(e.Columns, ", ", func(c column) string { return piece(c, 0, first) }))
	for i, value := range whole {
		for from := first; value != nil && utf8.RuneCountInString(*value) == from; from += pieceLetters {
			more, err := read(piece(e.Columns[i], from, pieceLetters))
			if err != nil {
				return nil, err
			}
			*value += *cmp.Or(more[0], new("")) // which only an attempt that has lost its turn can find
		}
	}
	return whole, err
}

func (e *edits) lacksRows() error {
	return e.astray("the cluster lacks a row that the source has changed")
}

func (e *edits) write(ctx context.Context, b *batch) (err error) {
	c, hasXML := b.cluster, slices.ContainsFunc(e.Columns, column.holdsXML)
	if e.hidesDifferences() { // so all such rows are written again
		for id, added := range e.added {
			e.gone[id] = alike{added.row, e.gone[id].count}
		}
	}
	switch {
	case len(e.gone) == 0:
	case len(e.Key) > 0:
		err = e.deleteByKey(ctx, c)
	default:
		err = e.deleteByDigest(ctx, c)
	}
	if err != nil || len(e.added) == 0 {
		return err
	}
	var found originals
	if hasXML {
		if found, err = b.originals(ctx, e); err != nil {
			return err
		}
	}
	var lines []io.Reader
	for _, added := range e.added {
		if hasXML {
			some := found[added.row.digest()]
			for _, r := range some[:min(len(some), added.count)] {
				lines, added.count = append(lines, strings.NewReader(r.line())), added.count-1
			}
			added.row = e.standIn(added.row)
		}
		lines = append(lines, &repeated{text: added.row.line(), times: added.count})
	}
	_, err = c.PgConn().CopyFrom(ctx, filling{io.MultiReader(lines...)}, e.copyIn())
	return err
}

// byColumn has an array for each column.
func (e *edits) byColumn(rows map[string]alike) [][]*string {
	arrays := make([][]*string, len(e.Columns))
	for _, some := range rows {
		for i, value := range some.row {
			arrays[i] = append(arrays[i], value)
		}
	}
	return arrays
}

// byKey gives a relation with some rows' keys, and the condition that joins the table to it as t.
func (e *edits) byKey(rows map[string]alike) (keys, condition string, arrays []any) {
	var parameters, names, conditions []string
	for i, values := range e.byColumn(rows) {
		if column := e.Columns[i]; e.identifies(column) {
			arrays = append(arrays, values)
			parameters, names = append(parameters, fmt.Sprintf("$%d::text[]", len(arrays))), append(names, pgsql.Identifier(column.Name))
			conditions = append(conditions, e.equals(column, "keys."+pgsql.Identifier(column.Name)))
		}
	}
	return fmt.Sprintf("unnest(%s) AS keys (%s)", strings.Join(parameters, ", "), strings.Join(names, ", ")), strings.Join(conditions, " AND "), arrays
}

// equals compares a column of the key of t with a text. An enum's operator takes no domain.
func (e *edits) equals(c column, text string) string {
	return fmt.Sprintf("t.%s%s %s %s::%s", pgsql.Identifier(c.Name), terse.Choose(c.Domain, "::"+c.Type, ""), e.Key[c.Name], text, c.Type)
}

func (e *edits) deleteByKey(ctx context.Context, c *cluster) error {
	keys, condition, arrays := e.byKey(e.gone)
	tag, err := c.Exec(ctx, fmt.Sprintf("DELETE FROM %s AS t USING %s WHERE %s", e.only(), keys, condition), arrays...)
	if err == nil && tag.RowsAffected() != int64(len(e.gone)) {
		return e.lacksRows()
	}
	return err
}

// narrowingTypes are compared before a row's digest is, so that a shard key or an index can narrow the search.
var narrowingTypes = []string{"smallint", "integer", "bigint", "uuid", "text", "character varying"}

// byDigest gives a condition that is true of some rows of a table with no key.
func (e *edits) byDigest(rows map[string]alike) (condition string, arrays []any) {
	var conditions []string
	among := func(expression, typeName string, values any) {
		arrays = append(arrays, values)
		conditions = append(conditions, fmt.Sprintf("%s = ANY ($%d::%s[])", expression, len(arrays), typeName))
	}
	unfit := func(value *string) bool { return value == nil || len(*value) > mostNarrowingBytes }
	for i, values := range e.byColumn(rows) {
		if column := e.Columns[i]; slices.Contains(narrowingTypes, column.Type) && !slices.ContainsFunc(values, unfit) {
			among(pgsql.Identifier(column.Name), column.Type, values)
		}
	}
	among(e.digest(), "text", slices.Collect(maps.Keys(rows)))
	return strings.Join(conditions, " AND "), arrays
}

// deleteByDigest reads the table once at most. It takes all of some identical rows, and adds again those that are to stay.
func (e *edits) deleteByDigest(ctx context.Context, c *cluster) error {
	condition, arrays := e.byDigest(e.gone)
	var id string
	sql := fmt.Sprintf("DELETE FROM %s WHERE %s RETURNING %s", e.only(), condition, e.digest())
	rows, _ := c.Query(ctx, sql, arrays...) // the rows have its error
	deleted := map[string]int{}
	if _, err := pgx.ForEachRow(rows, []any{&id}, func() error { deleted[id]++; return nil }); err != nil {
		return err
	}
	for id, gone := range e.gone {
		if surplus := deleted[id] - gone.count; surplus < 0 {
			return e.lacksRows()
		} else if surplus > 0 {
			e.added[id] = alike{gone.row, e.added[id].count + surplus}
		}
	}
	return nil
}

// repeated reads a text some times over.
type repeated struct {
	text      string
	times, at int
}

func (r *repeated) Read(into []byte) (int, error) {
	if r.at == len(r.text)*r.times {
		return 0, io.EOF
	}
	n := copy(into, r.text[r.at%len(r.text):])
	r.at += n
	return n, nil
}

// filling makes long reads of short ones, since each read becomes a message.
type filling struct{ io.Reader }

func (f filling) Read(into []byte) (int, error) {
	n, err := io.ReadFull(f.Reader, into)
	if n > 0 {
		err = nil
	}
	return n, err
}
