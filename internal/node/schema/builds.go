package schema

import (
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// MarkBuilt returns the call that ends a concurrent build, if an error says that only that is left.
// An index's function can raise any SQLSTATE, but not with that context.
func (k Key) MarkBuilt(e *pgproto3.ErrorResponse) (mark Call, due bool) {
	if e == nil || e.Code != "ZP0I2" || !strings.HasPrefix(e.Where, "PL/pgSQL function zoneproof.leave_unfinished(text) line ") {
		return Call{}, false
	}
	return Call{SQL: "SELECT zoneproof.mark_built($1, $2)", Params: [][]byte{k.secret, []byte(e.Message)}}, true
}

// Rebuilt is the extent of a statement that rebuilds indexes.
type Rebuilt string

// The first two are those of a rewrite, and the others those of a REINDEX.
const (
	RebuiltTable     Rebuilt = "table"
	RebuiltAllTables Rebuilt = "all tables"
	RebuiltSchema    Rebuilt = "schema"
	RebuiltDatabase  Rebuilt = "database"
)

// SetAsideUnfinished keeps such a statement, if it follows on the same backend of shard 0, from making
// valid an index that other shards may lack. Name is the table's or the schema's, quoted.
func (k Key) SetAsideUnfinished(extent Rebuilt, name string) Call {
	return Call{
		SQL: `SELECT zoneproof.set_aside_unfinished($1, $2, CASE
			WHEN $2 OPERATOR(pg_catalog.=) 'table' THEN pg_catalog.to_regclass($3)::pg_catalog.oid
			WHEN $2 OPERATOR(pg_catalog.=) 'schema' THEN pg_catalog.to_regnamespace($3)::pg_catalog.oid END)`,
		Params: [][]byte{k.secret, []byte(extent), []byte(name)},
	}
}
