package execute

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
)

// maxBatchRows bounds the rows that a statement tries to lock, whose addresses the router holds.
const maxBatchRows = 100_000

// batching is a statement that locks or changes the first rows of a table, on whichever shards they are.
type batching struct {
	*merging
	x       *merge.Execution
	refusal error
}

// chooseBatch locks such a statement's rows, and gives its portal one that names them.
func (s *Session) chooseBatch(p *portal, refusal error) error {
	if err := s.co.Flush(); err != nil {
		return err
	}
	st, values, err := s.lockBatch(p.statement, p.values, refusal)
	if err != nil {
		return p.statement.inQuery(err)
	}
	return s.substitute(p, st, values, merge.Unplaced)
}

func (s *Session) lockBatch(st *statement, values []byte, refusal error) (_ *statement, _ []byte, err error) {
	if err := s.describeBindable(st); err != nil {
		return nil, nil, err
	}
	b := batching{merging: &merging{s: s, place: txn.Place{Catalog: st.scope.Catalog}}, refusal: refusal}
	if b.x, err = b.execution(st, values); err != nil {
		return nil, nil, err
	}
	switch claim, change, err := s.planner.Batch(st.scope, st.sql, len(b.types)); {
	case err != nil:
		return nil, nil, err
	case claim != nil:
		st, values, err = b.claim(claim)
		return st, values, merge.Unplaced(err)
	case change != nil:
		st, values, err = b.pick(change)
		return st, values, merge.Unplaced(err)
	}
	return nil, nil, refusal
}

// columns runs a query in the client's transaction, and returns its last columns.
func (b *batching) columns(count int, st *statement, further ...[]byte) ([][][]byte, error) {
	st.types = b.types
	rows, err := b.s.rowsNested(st, b.bindValues(further, pgtype.TextFormatCode, nil))
	columns := make([][][]byte, count)
	for _, row := range rows {
		for i, value := range row[len(row)-count:] {
			columns[i] = append(columns[i], value)
		}
	}
	return columns, err
}

// claim locks candidates in their order until it has enough, and no other row.
func (b *batching) claim(c *plan.Claim) (*statement, []byte, error) {
	limit, err := b.columns(1, &statement{sql: c.Limit})
	if err != nil {
		return nil, nil, err
	}
	wanted, err := strconv.Atoi(string(limit[0][0]))
	if err != nil { // LIMIT NULL
		wanted = math.MaxInt
	}
	find, lock := &statement{sql: c.Find, filled: true}, &statement{sql: c.Lock, filled: true}
	var tried, keys, locked [][]byte
	for len(locked) != wanted {
		found, err := b.columns(2, find, arrayOf(tried), strconv.AppendInt(nil, int64(min(wanted-len(locked), maxBatchRows+1)), 10))
		if err != nil {
			return nil, nil, err
		}
		if len(found[0]) == 0 {
			break
		}
		if tried, keys = append(tried, found[0]...), append(keys, found[1]...); len(tried) > maxBatchRows {
			return nil, nil, pgmsg.PastLimit("rows that one statement locks or skips on several shards under a LIMIT", maxBatchRows, "Use a lower LIMIT.")
		}
		got, err := b.columns(1, lock, arrayOf(found[0]), arrayOf(found[1]))
		if err != nil {
			return nil, nil, err
		}
		locked = append(locked, got[0]...)
	}
	return &statement{sql: c.Read, types: b.types, filled: true},
		b.bindValues([][]byte{arrayOf(locked), arrayOf(keys)}, pgtype.TextFormatCode, b.x.Formats), nil
}

// pick runs the subquery of a change, and passes its columns on as arrays.
func (b *batching) pick(c *plan.Change) (*statement, []byte, error) {
	fields, err := b.Describe(c.Pick)
	const undefinedColumn, undefinedTable = "42703", "42P01"
	if err != nil && slices.Contains([]string{undefinedColumn, undefinedTable}, pgmsg.AsPgError(err).Code) { // it names the outer row
		err = b.refusal
	}
	if err != nil {
		return nil, nil, err
	}
	if len(fields) == 0 { // no array could carry its rows
		return nil, nil, b.refusal
	}
	arrays, err := b.Describe(c.Arrays(len(fields)))
	if err != nil {
		return nil, nil, err
	}
	st, names := &statement{types: slices.Clone(b.types), filled: true}, make([]string, len(fields))
	for i, field := range fields {
		if arrays[i].Type == field.Type || field.Type == pgtype.TIDOID || b.x.LossyText { // the value would not survive the trip
			return nil, nil, b.refusal
		}
		st.types, names[i] = append(st.types, arrays[i].Type), field.Name
	}
	columns, err := b.columns(len(fields), &statement{sql: c.Pick})
	if err != nil {
		return nil, nil, err
	}
	var further [][]byte
	for _, column := range columns {
		further = append(further, arrayOf(column))
	}
	st.sql, err = c.With(names, len(b.types))
	return st, b.bindValues(further, pgtype.TextFormatCode, b.x.Formats), err
}

var arrayEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// arrayOf writes values in text format as an array in text format.
func arrayOf(values [][]byte) []byte {
	elements := make([]string, len(values))
	for i, value := range values {
		if elements[i] = "NULL"; value != nil {
			elements[i] = `"` + arrayEscapes.Replace(string(value)) + `"`
		}
	}
	return []byte("{" + strings.Join(elements, ",") + "}")
}
