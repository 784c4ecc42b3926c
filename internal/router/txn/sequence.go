package txn

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/pgmsg"
)

// ExplainShare makes a refusal of the end of one shard's part of an interleaved
// sequence, since one PostgreSQL might have had values left.
func (s *State) ExplainShare(e *pgconn.PgError) *pgconn.PgError {
	if e.Routine != "nextval_internal" || e.Code != "2200H" && e.Code != pgmsg.CodeUnsupported {
		return e
	}
	said := cmp.Or(e.Detail, e.Message) // a node moves it there, on every shard but 0
	if !slices.ContainsFunc(s.Catalog().Relations, func(r catalog.Relation) bool {
		return r.Stride != 0 && strings.Contains(said, `"`+r.Name+`"`)
	}) {
		return e
	}
	refusal := pgmsg.Unsupported("a shard has used up its share of the sequence",
		"Widen the column with ALTER TABLE ... TYPE bigint, and then the sequence with ALTER SEQUENCE ... AS bigint NO MAXVALUE. "+
			"After a vouch, set the sequences that zoneproof status names.")
	refusal.Detail, refusal.Where = said, e.Where
	return refusal
}
