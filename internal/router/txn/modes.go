package txn

import (
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
)

// NoteStatement comes before any statement runs, even one that no shard will hear of.
func (tx *transaction) NoteStatement(p *plan.Plan) {
	tx.queried = tx.queried || !p.Has(effect.NoSnapshot) || p.Tag == "SELECT"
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
