package session

import (
	"slices"
	"strings"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan"
)

// copiedColumnsSQL lists a table's columns as COPY takes them, and says which may hold a time.
const copiedColumnsSQL = `SELECT attname, coalesce(e.typcategory, t.typcategory) OPERATOR(pg_catalog.=) ANY ('{D,R,C}')
	FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_type t ON t.oid OPERATOR(pg_catalog.=) atttypid
	LEFT JOIN pg_catalog.pg_type e ON e.typarray OPERATOR(pg_catalog.=) ANY (ARRAY[t.oid, t.typbasetype]) AND e.typarray OPERATOR(pg_catalog.<>) 0
	WHERE attrelid OPERATOR(pg_catalog.=) $table::pg_catalog.regclass
	AND attnum OPERATOR(pg_catalog.>) 0 AND NOT attisdropped AND attgenerated OPERATOR(pg_catalog.=) '' ORDER BY attnum`

// copiedColumns returns the names of the columns in the client's rows, and the places of those that may hold a time.
func (c *copyIn) copiedColumns() (names []string, timed []int, err error) {
	s, spec := c.s, c.plan.Copy()
	sql := strings.Replace(copiedColumnsSQL, "$table", pgsql.Literal(c.plan.Into.Sanitize()), 1)
	key := (&statement{sql: sql, scope: s.scope()}).key()
	answer, err := s.fact(key, func() (text string, err error) {
		rows, err := s.lookUp(c.plan, sql)
		for _, row := range rows {
			text += string(row[1]) + string(row[0]) + "\x00"
		}
		return text, err
	})
	var times []string
	for column := range strings.FieldsFuncSeq(answer, func(r rune) bool { return r == 0 }) {
		if names = append(names, column[1:]); column[0] == 't' {
			times = append(times, column[1:])
		}
	}
	if spec.Columns != nil {
		names = spec.Columns
	}
	for i, name := range names {
		if slices.Contains(times, name) {
			timed = append(timed, i)
		}
	}
	return names, timed, err
}

// takeClock is for a row that has a word such as 'now' as a time, which its shard reads from its own clock.
func (c *copyIn) takeClock(shard int) error {
	if !c.s.tx.clock.take(&place{shard: shard}) {
		return plan.ErrTimeWord
	}
	return nil
}
