package merge

import (
	"slices"
	"strings"
)

// The output of some types stands for another value, and no binary form serves for all their values either.
// So a step that passes such a value on gives a text that reads back exactly, or fails.

// inexactSQL tests whether the type t holds one of those.
const inexactSQL = "zoneproof.prints_inexactly(t.oid)"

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
