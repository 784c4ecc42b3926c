package executor

import (
	"cmp"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
)

// Admit takes the planner's result, and refuses what the session's state doesn't allow.
func (s *Env) Admit(p *plan.Plan, err error) error {
	const syntaxError = "42601"
	switch {
	case err != nil && (!s.Tx.Failed() || pgmsg.AsPgError(err).Code == syntaxError):
		return err
	case err != nil:
		return pgmsg.ErrFailed
	}
	switch p.Kind {
	case plan.Empty, plan.Commit, plan.Rollback, plan.RollbackTo:
		return nil
	case plan.Status, plan.Top, plan.Switchover, plan.Vouch, plan.Backup, plan.RestoreShard, plan.RestartChanges, plan.RefreshCollations, plan.Move:
	default:
		if s.AdminOnly {
			return pgmsg.NewError(pgmsg.CodeCannotConnect, "this connection is only for status, top, switchover, vouch, backup, restore_shard, restart_changes, refresh_collations and moves")
		}
	}
	if s.Tx.Failed() {
		return pgmsg.ErrFailed
	}
	return cmp.Or(s.CheckMoved(), s.CheckRole())
}
