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
