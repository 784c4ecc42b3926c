package merge

import (
	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"
)

// Any login can have a statement compiled, so that work is bounded. It is counted in bytes of text.
const (
	maxTriedBytes = 16 << 20
	// Each text that is tried counts its length, and no less than this.
	minTextBytes = 16 << 10
)

var errTooComplex = &pgconn.PgError{Code: "54001", Message: "statement is too complex to merge", Hint: "Use fewer subqueries, and arrays for long lists."}

// spend fails once the budget is gone, or the statement is canceled.
func (c *compiler) spend(bytes int) error {
	if c.tried += bytes; c.tried > maxTriedBytes {
		return errTooComplex
	}
	return c.Shards.Interrupted()
}

// checkSize is given the length of a query's text. For each of its parts, it may be searched or copied whole.
func checkSize(query *pg.Node, bytes int) error {
	if (len(find[*pg.SelectStmt](query))+len(find[*pg.RangeVar](query)))*bytes > maxTriedBytes {
		return errTooComplex
	}
	return nil
}

// search is indexOf, for a list that is searched for each node of a tree. It finds nothing
// once the budget is gone, and no text can then be written.
func (c *compiler) search(nodes []*pg.Node, node *pg.Node) int {
	if c.tried += len(nodes); c.tried > maxTriedBytes {
		return -1
	}
	return indexOf(nodes, node)
}
