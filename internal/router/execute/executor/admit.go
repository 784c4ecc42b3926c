package executor

import (
	"cmp"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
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
	if err := cmp.Or(s.CheckMoved(), s.CheckLogin()); err != nil {
		return err
	}
	if s.Config.Provisional() && !s.AdminOnly && needsConfirmedLogin(p) {
		return s.Co.ConfirmLogin()
	}
	if err := s.CheckRole(s.Settings()); err != nil && !leadsToAnotherRole(p) {
		return err
	}
	return nil
}

// needsConfirmedLogin is false of what the router answers with no primary.
func needsConfirmedLogin(p *plan.Plan) bool {
	switch p.Kind {
	case plan.Set, plan.Reset, plan.Show:
		return !setting.IsOwn(p.Name)
	case plan.Streams:
		return false
	}
	return ProofFor(p.Kind) == txn.ByPrimary
}

// leadsToAnotherRole is true of what a session may need to leave a role that it has lost. None of it reads or writes a table.
func leadsToAnotherRole(p *plan.Plan) bool {
	switch p.Kind {
	case plan.Begin, plan.Set, plan.Reset, plan.ResetAll, plan.Discard:
		return true
	}
	return p.Has(effect.Configures)
}

// ProofFor says how sure of the session's rights the router must be, to run a kind of statement.
func ProofFor(kind plan.Kind) txn.Proof {
	switch kind {
	case plan.Status, plan.Top, plan.Vouch, plan.RestoreShard:
		return txn.IfPossible
	case plan.Changes:
		return txn.UnlessUnled
	}
	return txn.ByPrimary
}
