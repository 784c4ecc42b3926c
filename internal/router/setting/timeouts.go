package setting

import "time"

// Timeouts are the limits that count for a whole session, so that no one backend can
// enforce them. Zero is no limit.
type Timeouts struct{ Statement, Transaction, IdleInTransaction, IdleSession time.Duration }

// noteTimeout follows a change of the List.
func (v *Values) noteTimeout(name string) {
	var limit *time.Duration
	switch name {
	case "statement_timeout":
		limit = &v.Timeouts.Statement
	case "transaction_timeout":
		limit = &v.Timeouts.Transaction
	case "idle_in_transaction_session_timeout":
		limit = &v.Timeouts.IdleInTransaction
	case "idle_session_timeout":
		limit = &v.Timeouts.IdleSession
	default:
		return
	}
	*limit, _ = parseDuration(v.Get(name, "0")) // PostgreSQL has spelled it, or will refuse it
}
