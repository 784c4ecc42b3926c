package merge

import (
	"slices"
	"strings"
)

// The output of xml drops its declaration, that of tsquery parentheses, and that of seg digits. No binary form serves
// for all their values either. So a step that passes such a value on gives a text that reads back exactly.

// inexactSQL tests whether the type t holds one of those.
const inexactSQL = `EXISTS (WITH RECURSIVE held (type) AS (
	SELECT t.oid
	UNION SELECT pg_catalog.unnest(ARRAY(
		SELECT GREATEST(typelem, typbasetype, atttypid) FROM pg_catalog.pg_type LEFT JOIN pg_catalog.pg_attribute ON attrelid OPERATOR(pg_catalog.=) typrelid
		WHERE oid OPERATOR(pg_catalog.=) type
		UNION ALL SELECT rngsubtype FROM pg_catalog.pg_range WHERE type OPERATOR(pg_catalog.=) ANY (ARRAY[rngtypid, rngmultitypid]))) FROM held)
	SELECT FROM held WHERE (SELECT typtype OPERATOR(pg_catalog.=) 'b' AND typname OPERATOR(pg_catalog.=) ANY ('{xml,tsquery,seg}')
		FROM pg_catalog.pg_type WHERE oid OPERATOR(pg_catalog.=) type))`

// spellExactly has a step give exact texts for some of its columns, which start at the given one.
func (st *step) spellExactly(first int, columns []column) {
	inexact := make([]bool, st.width)
	if st.order != nil {
		inexact = make([]bool, st.width+len(st.order.columns))
	}
	for i, col := range columns {
		inexact[first+i] = col.inexact
	}
	st.sql = SpellExactly(st.sql, inexact)
}

// SpellExactly returns a query with the rows of another, and with an exact text in the place of each column that is marked.
func SpellExactly(query string, inexact []bool) string {
	if !slices.Contains(inexact, true) {
		return query
	}
	names, outputs := columnNames(len(inexact)), columnNames(len(inexact))
	for i, name := range names {
		if inexact[i] {
			outputs[i] = "zoneproof.exact_text(" + name + ")"
		}
	}
	return "SELECT " + strings.Join(outputs, ", ") + " FROM (" + query + ") AS zoneproof_inexact (" + strings.Join(names, ", ") + ")"
}
