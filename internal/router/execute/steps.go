package execute

import (
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/fill"
	"zoneproof/internal/router/execute/gather"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
)

// A plan lists the steps that it may need beyond its route: see [plan.Steps]. One that needs none calls nothing in this file.

// chooseOnSession picks the executor of a statement that no shard runs as it is.
func (s *Session) chooseOnSession(p *portal) (chosen bool, err error) {
	if err := s.routeNamed(p.plan); err != nil {
		return false, err
	}
	if s.constraints.Arbitrates(p.plan) {
		p.executor = once(runArbitrated)
		return true, s.checkParams(p)
	}
	if p.plan.Has(effect.Configures) {
		return s.chooseConfigure(p)
	}
	switch kept, err := s.keeps(p); {
	case err != nil:
		return false, err
	case kept && p.plan.Kind == plan.Execute && p.clients && s.Client.OthersMayPrecede(p.name):
		return true, s.chooseLate(p)
	case kept:
		return true, s.chooseKept(p)
	case runsOnShards(p.plan):
		return false, nil
	case p.plan.Kind == plan.Notify:
		p.executor = once(runNotify)
	case p.plan.Kind == plan.Changes:
		p.executor = once(runChanges)
	default:
		p.executor = local{}
	}
	return true, s.checkParams(p)
}

// takeSteps follows a portal's route, or the refusal of one. It reports whether it has given the portal another statement.
func (s *Session) takeSteps(p *portal, refusal error) (replaced bool, err error) {
	switch {
	case p.statement.filled && p.plan.Has(effect.SetsSequence): // the client's own statement came here first, and may have named the sequence
	case p.plan.Has(effect.SetsHomeSequence), refusal == nil && p.plan.HasAny(effect.UsesHomeSequence, effect.Dynamic, effect.Declared):
		s.Co.ExpectDraws(p.plan)
	}
	if p.plan.Has(effect.TransactionLock) && refusal == nil {
		if chosen, err := s.chooseLocks(p); chosen || err != nil {
			return chosen, err
		}
	}
	if refusal != nil || p.plan.Takes(plan.Replace) {
		if replaced, err := s.replace(p, refusal); replaced || err != nil {
			return replaced, err
		}
	}
	if p.plan.Takes(plan.GuardCasts) {
		if replaced, err := s.guardTextCasts(p); replaced || err != nil {
			return replaced, err
		}
	}
	if p.plan.Takes(plan.CheckOwnViews) {
		if err := s.checkOwnViews(p.statement.sql, &p.place); err != nil {
			return false, err
		}
	}
	if p.plan.Takes(plan.ShareSession) {
		return false, gather.Session(s.Env, p.statement.planned(nil), s.paramsOf(p))
	}
	return false, nil
}

func (s *Session) replace(p *portal, refusal error) (replaced bool, err error) {
	if replaced, err := s.sortInputs(p, refusal); replaced || err != nil {
		return replaced, err
	}
	limits := executor.IsRefusal(refusal) && p.plan.MayPick() || refusal == nil && p.locksAhead()
	sourcing := p.sourcing(s.Env, refusal)
	switch fills := fill.Needed(s.Env, p.plan, &p.place, refusal); {
	case p.statement.filled, !fills && !limits && sourcing == plan.Unsourced:
	case p.clients && !p.takesSnapshotAtBind() && s.Client.OthersMayPrecede(p.name):
		return true, s.chooseLate(p)
	case fills && sourcing != plan.ByQuery:
		return true, s.chooseFilled(p, refusal)
	case limits:
		return true, s.chooseLimited(p, refusal)
	default:
		return true, s.chooseSourced(p, refusal)
	}
	if refusal != nil {
		return false, refusal
	}
	if binary, err := s.fetchesBinary(p); err != nil || !binary {
		return false, err
	}
	return true, s.substitute(p, &statement{sql: p.statement.sql}, pgmsg.BindValues(nil, executor.BinaryRows), merge.Unplaced)
}

// rewritten returns the text that a portal's shards must run.
func (s *placer) rewritten(p *portal) (sql string, err error) {
	sql = p.statement.sql
	if p.plan.Takes(plan.Gather) {
		sql, err = gather.Statistics(s.Env, &s.gathered, p.plan, sql)
	}
	if err == nil && p.plan.Takes(plan.OneClock) {
		return s.Co.OnOneClock(p.plan, p.place.Site(), sql)
	}
	return sql, err
}
