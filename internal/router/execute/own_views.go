package execute

import (
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
)

var (
	errCursorsApart = pgmsg.Unsupported("reading pg_cursors while a cursor is held, or is on another shard, is not supported",
		"One backend would list only its own. Close those cursors first.")
	errLocksApart = pgmsg.Unsupported("looking for this session in pg_locks while it holds an advisory lock is not supported",
		"Another backend holds the lock for it. Look for the lock by its key, without pg_backend_pid().")
)

// checkOwnViews refuses to ask one backend about state of the session's that is kept elsewhere.
func (s *Session) checkOwnViews(sql string, at *txn.Place) error {
	if s.HoldsLocks() && plan.Mentions(sql, "pg_locks") && plan.Mentions(sql, "pg_backend_pid") {
		return errLocksApart
	}
	for name, p := range s.names.portals {
		if name != "" && (!p.onShard() || p.place.Shard != at.Only()) {
			if plan.Mentions(sql, "pg_cursors") {
				return errCursorsApart
			}
			break
		}
	}
	return nil
}
