package plan

import (
	"fmt"
	"strconv"
	"strings"

	"zoneproof/internal/pgsql"
)

// Inline returns a query with the same parameters as a statement, whose one value
// is that statement's text with the parameters written out as literals.
func Inline(sql string) string {
	p, pieces, from := tokenize(sql), []string{}, 0
	for _, t := range p.tokens {
		if _, err := strconv.Atoi(sql[t.start+1 : t.end]); sql[t.start] != '$' || err != nil {
			continue
		}
		literal := fmt.Sprintf("pg_catalog.format('(CAST(%%L AS %%s))', %s, pg_catalog.format_type(pg_catalog.pg_typeof(%[1]s), -1))", sql[t.start:t.end])
		pieces, from = append(pieces, pgsql.Literal(sql[from:t.start]), literal), t.end
	}
	return "SELECT pg_catalog.array_to_string(ARRAY[" + strings.Join(append(pieces, pgsql.Literal(sql[from:])), ", ") + "], '')"
}
