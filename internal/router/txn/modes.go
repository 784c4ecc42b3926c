package txn

import (
	"slices"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
)

// NoteStatement comes before any statement runs, even one that no shard will hear of.
func (tx *transaction) NoteStatement(p *plan.Plan) {
	tx.queried = tx.queried || needsSnapshot(p)
}

// needsSnapshot reports whether PostgreSQL takes one for a statement.
func needsSnapshot(p *plan.Plan) bool { return !p.Has(effect.NoSnapshot) || p.Tag == "SELECT" }

// answeredApart are the kinds of PostgreSQL's own statements that a router may answer with no backend of the transaction's.
var answeredApart = []plan.Kind{plan.Query, plan.Set, plan.Prepare, plan.Deallocate, plan.Discard, plan.Close}

// OwesSnapshot reports whether such an answer must first fix its block's snapshot, as in PostgreSQL.
func (s *State) OwesSnapshot(p *plan.Plan) bool {
	if !slices.Contains(answeredApart, p.Kind) || !needsSnapshot(p) || !s.Tx.InBlock() || !s.Isolated() {
		return false
	}
	if s.View.Map().Shards() > 1 {
		return !s.Tx.early.taken && len(s.Tx.shards) == 0
	}
	return !s.Tx.HasPart(0) || !s.Tx.part(0).hasSnapshot
}

// checkModes refuses what PostgreSQL does after a query. Under a savepoint it refuses the same in other words, so a shard is asked.
func (s *State) checkModes(change plan.Modes) error {
	if !s.Tx.queried || s.Tx.Rescuable() {
		return nil
	}
	switch current := s.modes(); {
	case change.Isolation != "" && change.Isolation != current.Isolation:
		return pgmsg.NewError(pgmsg.CodeActiveTransaction, "SET TRANSACTION ISOLATION LEVEL must be called before any query")
	case change.ReadOnly == "off" && current.ReadOnly == "on":
		return pgmsg.NewError(pgmsg.CodeActiveTransaction, "transaction read-write mode must be set before any query")
	case change.Deferrable != "":
		return pgmsg.NewError(pgmsg.CodeActiveTransaction, "SET TRANSACTION [NOT] DEFERRABLE must be called before any query")
	}
	return nil
}
