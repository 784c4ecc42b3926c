package limited

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/merged"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/plan/pick"
	"zoneproof/internal/terse"
)

// write is one execution.
type write struct {
	s *executor.Env
	x merged.Execution
	// types are those of the client's parameters.
	types   []uint32
	refusal error
	// paced says that other statements may run before all its rows are read, and pace is then set.
	paced bool
	pace  *Pace
}

// Lock locks a statement's rows, and returns the one to run in its place. With no refusal the statement has a route, and
// stays as it is. Paced says that other statements may run before all its rows are read. It may then return a Pace.
func Lock(s *executor.Env, st executor.Bound, refusal error, paced bool) (executor.Query, *Pace, error) {
	x, err := merged.NewExecution(s, st)
	if err != nil {
		return executor.Query{}, nil, err
	}
	b := &write{s: s, x: x, types: st.Params.OIDs, refusal: refusal, paced: paced}
	last, err := b.lock(st)
	if err != nil {
		return executor.Query{}, nil, err
	}
	return *last, b.pace, nil
}

func (b *write) lock(st executor.Bound) (*executor.Query, error) {
	if b.refusal == nil {
		if err := b.lockAhead(st.Scope, st.SQL); err != nil && !executor.IsRefusal(err) {
			return nil, merge.Unplaced(err)
		}
		return b.filled(st.SQL, nil, b.x.Formats), nil
	}
	source, err := b.s.Planner.Pick(st.Scope, st.SQL, len(b.types), Tables(b.s, st.Scope))
	if err != nil {
		return nil, err
	}
	claim, change, err := source.Rewrite()
	if err != nil || claim == nil && change == nil {
		return nil, cmp.Or(err, b.refusal)
	}
	var last *executor.Query
	switch err = b.s.LockTable(st.Scope, st.Plan, source.Target()); {
	case err != nil:
	case claim != nil:
		last, err = b.claim(claim)
	default:
		last, err = b.pick(change)
	}
	return last, merge.Unplaced(err)
}

// filled binds a statement that needs no more rewriting, with further parameters after the client's.
func (b *write) filled(sql string, further [][]byte, results []int16) *executor.Query {
	return &executor.Query{SQL: sql, Types: b.types, Values: b.x.BindValues(further, results), Filled: true}
}

const tableSQL = `SELECT pg_catalog.json_build_object(
	'lockable', pg_catalog.has_any_column_privilege(t, 'UPDATE') AND NOT pg_catalog.row_security_active(t),
	'searchable', pg_catalog.has_any_column_privilege(t, 'UPDATE') AND pg_catalog.has_table_privilege(t, 'SELECT') AND NOT EXISTS (
		SELECT FROM pg_catalog.pg_policy WHERE polrelid OPERATOR(pg_catalog.=) t AND pg_catalog.row_security_active(t) AND (
			polcmd OPERATOR(pg_catalog.<>) ALL ('{*,a}') OR polcmd OPERATOR(pg_catalog.=) '*' AND (polqual IS NULL OR
			pg_catalog.pg_get_expr(polqual, t) OPERATOR(pg_catalog.<>) pg_catalog.pg_get_expr(polwithcheck, t)))),
	'partial', pg_catalog.has_any_column_privilege(t, 'SELECT') AND NOT pg_catalog.has_table_privilege(t, 'SELECT'),
	'identity', (
		SELECT (SELECT pg_catalog.json_agg(attname ORDER BY attnum) FROM pg_catalog.pg_attribute
			WHERE attrelid OPERATOR(pg_catalog.=) t AND attnum OPERATOR(pg_catalog.=) ANY (indkey[:indnkeyatts OPERATOR(pg_catalog.-) 1]))
		FROM pg_catalog.pg_index WHERE indrelid OPERATOR(pg_catalog.=) t AND indisunique AND indexprs IS NULL AND indpred IS NULL
		ORDER BY indisprimary DESC, indexrelid LIMIT 1))
FROM CAST(CAST(%s AS pg_catalog.regclass) AS pg_catalog.oid) AS t`

// Tables returns the Ask of a [pick.Source].
func Tables(s *executor.Env, scope plan.Scope) func(name string) (pick.Table, error) {
	return func(name string) (table pick.Table, err error) {
		answer, err := s.AskFact(scope, fmt.Sprintf(tableSQL, pgsql.Literal(name)))
		if err != nil {
			return table, err
		}
		return table, json.Unmarshal([]byte(answer), &table)
	}
}

// columns runs a query in the client's transaction, and returns its last columns.
func (b *write) columns(count int, q executor.Query, further ...[]byte) ([][][]byte, error) {
	q.Types, q.Values = b.types, b.x.BindValues(further, nil)
	rows, err := b.s.NestedRows(q, count)
	columns := make([][][]byte, count)
	for _, row := range rows {
		for i, value := range row {
			columns[i] = append(columns[i], value)
		}
	}
	return columns, err
}

// pick runs the subquery of a change, and passes its columns on as arrays.
func (b *write) pick(c *pick.Change) (*executor.Query, error) {
	_, err := b.x.Shards.Describe(c.Pick)
	const undefinedColumn, undefinedTable = "42703", "42P01"
	if err != nil && slices.Contains([]string{undefinedColumn, undefinedTable}, pgmsg.AsPgError(err).Code) { // it names the outer row
		err = b.refusal
	}
	if err != nil {
		return nil, err
	}
	if c.Joined == nil {
		return b.pickAlone(c)
	}
	last, refusal := b.join(c)
	if !executor.IsRefusal(refusal) {
		return last, refusal
	}
	const aborted = "25P02"
	if last, err = b.pickAlone(c); err != nil && pgmsg.AsPgError(err).Code == aborted { // the refusal stood for a shard's error
		return nil, refusal
	}
	return last, err
}

// pickAlone runs nothing of a change but its subquery.
func (b *write) pickAlone(c *pick.Change) (*executor.Query, error) {
	if c.Refusal != nil {
		return nil, c.Refusal
	}
	values, err := b.carried(c.Values)
	if err != nil {
		return nil, err
	}
	before := b.s.View.Map()
	columns, err := terse.Choose(c.Sparing != nil, b.pickSparing, b.pickAll)(c, values)
	if err != nil {
		return nil, err
	}
	sql, err := c.With(values.Names, values.Casts, values.Typed, len(b.types))
	last := b.withPicked(sql, columns, b.x.Formats)
	if c.Unlocked {
		last.Under = before
	}
	return last, err
}

// pickAll returns the columns of a change's Pick.
func (b *write) pickAll(c *pick.Change, values Columns) ([][][]byte, error) {
	var inexact []int
	for place := range values.Inexact {
		if values.Inexact[place] {
			inexact = append(inexact, place)
		}
	}
	sql, err := c.PickWithTexts(values.Names, inexact)
	if err != nil {
		return nil, err
	}
	width := len(values.Names) + 2
	columns, err := b.columns(width+len(inexact), executor.Query{SQL: sql})
	for i, place := range inexact {
		columns[place] = columns[width+i]
	}
	return columns[:width], err
}

// withPicked binds a statement that takes a Pick's columns as arrays.
func (b *write) withPicked(sql string, columns [][][]byte, results []int16) *executor.Query {
	var further [][]byte
	values := len(columns) - 2
	for _, column := range columns[:values] {
		further = append(further, executor.ArrayOf(column))
	}
	versions, identities := columns[values], columns[values+1]
	further = append(further, executor.ArrayOf(identities), executor.ArrayOf(versions), addressesOf(versions))
	q := b.filled(sql, further, results)
	q.Types = slices.Concat(b.types, slices.Repeat([]uint32{pgtype.TextArrayOID}, len(further)))
	return q
}

// join has a change's search do all its reading.
func (b *write) join(c *pick.Change) (*executor.Query, error) {
	if c.Locks { // the subquery's own lock also covers the rows that the change leaves out
		if _, err := b.columns(1, executor.Query{SQL: c.Pick}); err != nil {
			return nil, err
		}
	}
	return b.claim(c.Joined)
}

// localTypes have values that mean something on their own shard alone.
var localTypes = []uint32{pgtype.TIDOID, pgtype.XIDOID, pgtype.CIDOID}

// Columns describes those of a query whose values are passed on as text.
type Columns struct {
	Names []string
	merge.Carriage
}

func (b *write) carried(query string) (c Columns, err error) {
	if query == "" {
		return c, nil
	}
	fields, err := b.x.Shards.Describe(query)
	if len(fields) == 0 {
		return c, err
	}
	for _, field := range fields {
		if c.Names = append(c.Names, field.Name); slices.Contains(localTypes, field.Type) || b.x.LossyText { // the value would not survive the trip
			return c, b.refusal
		}
	}
	fact, err := b.s.Fact(executor.KeyOf(b.x.Scope, "carriage of "+query+" in "+b.x.SQL, b.types), func() (string, error) {
		carriage, err := b.x.Carriage(query, len(fields))
		encoded, _ := json.Marshal(carriage) // strings and booleans can't fail
		return string(encoded), err
	})
	if err == nil {
		err = json.Unmarshal([]byte(fact), &c.Carriage)
	}
	return c, err
}

func addressesOf(versions [][]byte) []byte {
	addresses := make([][]byte, len(versions))
	for i, version := range versions {
		addresses[i] = []byte(pick.AddressOf(string(version)))
	}
	return executor.ArrayOf(addresses)
}
