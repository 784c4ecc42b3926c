package plan

import "strings"

var (
	// sessionLocks take or free a session's advisory locks. So does unlockAll,
	// which is harmless anywhere while the session has none.
	sessionLocks = setOf(`
		pg_advisory_lock pg_advisory_lock_shared pg_try_advisory_lock pg_try_advisory_lock_shared
		pg_advisory_unlock pg_advisory_unlock_shared`)

	errSessionLock = unsupported("a session's advisory lock in a statement that uses a table or users' code",
		"Take and free the lock in a SELECT of its own, or use pg_advisory_xact_lock.")
)

const unlockAll = "pg_advisory_unlock_all"

// noteAdvisoryLock notes a call of a function of PostgreSQL's that uses advisory locks.
func (a *analysis) noteAdvisoryLock(name string) {
	switch inStatement := a.frame == nil && a.views == 0; {
	case inStatement && (sessionLocks[name] || name == unlockAll):
		a.plan.SessionLock = true
	case sessionLocks[name]:
		a.refuse(errSessionLock)
	case strings.Contains(name, "advisory_xact_lock") || name == unlockAll:
		a.advisory = true
	}
}

// checkSessionLock refuses what can't run apart from the transaction, as the
// statements on a session's locks do.
func (a *analysis) checkSessionLock() {
	p := a.plan
	p.TransactionLock = a.advisory
	if p.SessionLock && (p.Kind != Query || p.Opaque || p.UnknownRelation || a.home || a.dynamic || len(a.needs)+len(a.settings) > 0) {
		a.refuse(errSessionLock)
	}
}
