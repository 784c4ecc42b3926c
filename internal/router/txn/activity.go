package txn

import (
	"strconv"
	"strings"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

// codeTold marks the notice of zoneproof.tell_router.
const codeTold = "ZP0S1"

// endNames say in the log what a request was.
var endNames = [...]string{wire.Stay: "statement", wire.Commit: "commit", wire.Rollback: "rollback", wire.Prepare: "prepare"}

// PID is the session's, as pg_backend_pid() gives it.
func (s *State) PID() uint32 {
	if s.activity == nil {
		return 0
	}
	return s.activity.PID
}

// SharePID makes pg_backend_pid() give that in users' code too, for the rest of the transaction.
func (co *Coordinator) SharePID() error {
	co.Tx.sharesPID = true
	return co.ShareSetting("zoneproof.pid", strconv.FormatUint(uint64(co.PID()), 10))
}

// OfProcess returns one of our own queries, such that its pg_backend_pid() still means the process.
func (tx *transaction) OfProcess(sql string) string {
	if !tx.sharesPID {
		return sql
	}
	return strings.ReplaceAll(sql, "pg_catalog.pg_backend_pid()", "zoneproof.backend_pid()")
}

// Rest comes with each ReadyForQuery.
func (s *State) Rest() {
	if !s.Tx.explicit {
		s.told = nil
	}
	s.activity.WaitedForPrimary(s.Waiting.spent)
	s.activity.Rest(s.Tx.Status(), s.Settings().Get("application_name", ""))
}

// heed reports whether a notice was meant for the router. Only a transaction that has
// asked to signal a session is listened to.
func (s *State) heed(m pgmsg.Message) bool {
	if s.told == nil {
		return false
	}
	notice := pgmsg.AsPgError(pgmsg.DecodeError(m))
	if notice.Code == codeTold {
		s.told(notice.Message)
	}
	return notice.Code == codeTold
}
