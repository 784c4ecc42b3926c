package plan

import (
	"slices"
	"strings"

	"zoneproof/internal/sql/effect"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

var (
	// sessionLocks take or free a session's advisory locks. So does unlockAll,
	// which is harmless anywhere while the session has none.
	sessionLocks = terse.SetOf(`
		pg_advisory_lock pg_advisory_lock_shared pg_try_advisory_lock pg_try_advisory_lock_shared
		pg_advisory_unlock pg_advisory_unlock_shared`)

	errSessionLock = sqlerr.Unsupported("a session's advisory lock in a statement that uses a table or users' code",
		"Take and free the lock in a SELECT of its own, or use pg_advisory_xact_lock.")
	errLockApart = sqlerr.Unsupported("a session's advisory lock in a statement that reads a setting, the time or the backend's ids",
		"Read the value first, and pass it as a literal or a parameter.")
)

const unlockAll = "pg_advisory_unlock_all"

// isLockCall is true of the functions that take or free advisory locks.
func isLockCall(function string, _ int) bool {
	return sessionLocks[function] || function == unlockAll || homeWriters[function] && strings.Contains(function, "advisory")
}

// lockUses notes a query's advisory locks.
type lockUses struct{ *finding.Findings }

// noteAdvisoryLock notes a call of a function of PostgreSQL's that uses advisory locks.
func (l lockUses) noteAdvisoryLock(name string) {
	switch {
	case l.InStatement() && (sessionLocks[name] || name == unlockAll):
		l.Add(effect.SessionLock)
	case sessionLocks[name]:
		l.Refuse(errSessionLock)
	case strings.Contains(name, "advisory_xact_lock") || name == unlockAll:
		l.Add(effect.TransactionLock, effect.NamesLock)
	}
}

// checkSessionLock refuses what can't run apart from the transaction, as the
// statements on a session's locks do.
func (l lockUses) checkSessionLock(kind Kind) {
	if l.Has(effect.SessionLock) && (kind != Query || l.HasAny(effect.Opaque, effect.CallsPure, effect.UnknownRelation, effect.NeedsHome, effect.Dynamic) || l.CopyScans+len(l.Needs)+len(l.Settings) > 0) {
		l.Refuse(errSessionLock)
	}
}

// checkApart refuses what has another value on the backend that holds the locks.
func (l lockUses) checkApart(message proto.Message) {
	if l.Has(effect.Clock) {
		l.Refuse(errLockApart)
	}
	looksUp := false
	switch node := message.(type) {
	case *pg.RangeVar:
		looksUp = true
		if node.GetRelname() == "pg_settings" {
			l.Refuse(errLockApart)
		}
	case *pg.TypeName:
		looksUp = strings.HasPrefix(ast.NameOf(node.GetNames()).Builtin(), "reg")
	case *pg.SQLValueFunction:
		looksUp = node.GetOp() == pg.SQLValueFunctionOp_SVFOP_CURRENT_SCHEMA
		l.AddIf(slices.Contains(currentRoles, node.GetOp()), effect.LockUsesRole)
	case *pg.FuncCall:
		name := ast.NameOf(node.GetFuncname()).Builtin()
		l.AddIf(name == "current_user" || name == "getpgusername", effect.LockUsesRole)
		looksUp = readsCatalog(name) && !strings.Contains(name, "_advisory_") || strings.HasPrefix(name, "current_schema")
		if name == "current_setting" || backendFunctions[name] {
			l.Refuse(errLockApart)
		}
	}
	l.AddIf(looksUp, effect.LockUsesSchema)
	ast.EachChild(message, l.checkApart)
}

var currentRoles = []pg.SQLValueFunctionOp{pg.SQLValueFunctionOp_SVFOP_CURRENT_ROLE, pg.SQLValueFunctionOp_SVFOP_CURRENT_USER, pg.SQLValueFunctionOp_SVFOP_USER}
