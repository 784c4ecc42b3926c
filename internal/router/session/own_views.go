package session

import "zoneproof/internal/router/plan"

var (
	errCursorsApart = unsupported("reading pg_cursors while a cursor is held, or is on another shard, is not supported",
		"One backend would list only its own. Close those cursors first.")
	errLocksApart = unsupported("looking for this session in pg_locks while it holds an advisory lock is not supported",
		"Another backend holds the lock for it. Look for the lock by its key, without pg_backend_pid().")
)

// checkOwnViews refuses to ask one backend about state of the session's that is kept elsewhere.
func (s *session) checkOwnViews(sql string, at *place) error {
	if s.holdsLocks() && plan.Mentions(sql, "pg_locks") && plan.Mentions(sql, "pg_backend_pid") {
		return errLocksApart
	}
	for name, p := range s.names.portals {
		if name != "" && (p.deferred != nil || p.place.shard != at.only()) {
			if plan.Mentions(sql, "pg_cursors") {
				return errCursorsApart
			}
			break
		}
	}
	return nil
}
