package txn

import (
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/fleet"
)

// Beginning is the moment before a transaction's first statement. The zero value is none.
type Beginning struct {
	known bool
	ends  uint32
}

// Beginning returns none if a statement has come before, or if the session has advisory locks, whose loss a repeat would hide.
func (s *State) Beginning() Beginning {
	return Beginning{known: !s.Tx.InBlock() && !s.Pipelining() && !s.Locks.Held(), ends: s.ends}
}

// LostItsDDL reports whether an error says only that DDL has lost a part, in a transaction that is still the one
// which had a beginning. An error with no code proves that nothing of that was applied, or ever will be (rule 12).
func (s *State) LostItsDDL(since Beginning, err error) bool {
	_, hasCode := errors.AsType[*pgconn.PgError](err)
	hopeless := IsStale(err) || errors.Is(err, fleet.ErrNoPrimary) || errors.Is(err, fleet.ErrBufferFull) || s.Interrupt.Ctx.Err() != nil
	return s.Tx.ddl && since.known && since.ends == s.ends && !s.Tx.explicit && !hasCode && !hopeless
}
