// Package outlook looks ahead in a simple query of several statements, for those that read statement_timestamp().
//
// That must be the time at which the query began, and also the now() of each transaction that begins in it. Some code can
// read only its own shard's now(). So before a transaction's first statement, its time is given to the shard that will need it.
package outlook

import (
	"zoneproof/internal/router/emulate/clock"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// Prepare comes before the first of a query's remaining statements. Their errors are left until each runs.
func Prepare(s *executor.Env, rest []plan.Statement) error {
	switch next := planOf(s, &rest[0]); {
	case s.Tx.Failed():
	case opensPart(next):
		return placeTime(s, next, rest)
	case ends(next) && s.Co.HoldsStart():
		for i := range rest {
			if p := planOf(s, &rest[i]); p.MayAskStart() || p.Kind == plan.Execute || p.Kind == plan.DDL {
				return s.Co.FixStart()
			}
		}
	}
	return nil
}

// planOf takes a statement that can't be planned for an empty one. An earlier statement may yet make it valid.
func planOf(s *executor.Env, statement *plan.Statement) *plan.Plan {
	p, err := s.Planner.Plan(s.Scope(), statement)
	if err != nil {
		return &plan.Plan{Kind: plan.Empty}
	}
	return p
}

func ends(p *plan.Plan) bool { return p.Kind == plan.Commit || p.Kind == plan.Rollback }

// placeTime opens the part that is to have the transaction's time, unless the next statement does.
func placeTime(s *executor.Env, next *plan.Plan, rest []plan.Statement) error {
	first := s.Co.FirstInMessage()
	asks, home := survey(s, terse.Choose(first, rest, rest[:1]))
	if !asks {
		return nil
	}
	if err := s.Co.ExpectStart(); err != nil || !first {
		return err
	}
	if home.claim == none {
		if next.Kind != plan.Query {
			return nil
		}
		home.Shard = s.AnyShard()
	}
	site := clock.Site{Shard: home.Shard}
	if home.claim < ownClock && !s.Tx.Clock.IsShards(site) || !s.Tx.Clock.Take(site) || home.next || s.Tx.HasPart(home.Shard) {
		return nil
	}
	at := txn.Place{Shard: home.Shard, Flags: wire.NoSnapshot}
	s.Tx.Use(&at)
	return s.RunOn(home.Shard, txn.Request{
		Steps: []wire.Step{wire.QuietStep("SHOW server_encoding")}, Scope: terse.Choose(home.Keyed, wire.OneKey, wire.NoKey), Key: home.Hash,
	})
}

func opensPart(p *plan.Plan) bool {
	switch p.Kind {
	case plan.Query, plan.Call, plan.Lock, plan.Declare, plan.Fetch, plan.Execute, plan.DDL:
		return !p.HasAny(effect.SessionLock, effect.Configures) && (p.Copy() == nil || !p.Copy().HiddenClock)
	}
	return false
}

// claim is how much a statement on one shard needs the transaction's time to be that shard's.
type claim int

const (
	none claim = iota
	reads
	writesOrAsks
	ownClock
)

func claimOf(p *plan.Plan) claim {
	switch {
	case p.Has(effect.HiddenClock) && !p.Has(effect.GivenClock), p.Has(effect.Dynamic):
		return ownClock
	case p.MayWrite() || p.HasAny(effect.Clock, effect.HiddenClock, effect.AsksStart):
		return writesOrAsks
	}
	return reads
}

// claimant is the route of the first statement with the best claim. Next says that it is the one to run next.
type claimant struct {
	plan.Route
	claim claim
	next  bool
}

// survey reads statements up to the end of their transaction.
func survey(s *executor.Env, statements []plan.Statement) (asks bool, best claimant) {
	current := s.Tx.KeyedShard()
	for i := range statements {
		p := planOf(s, &statements[i])
		if ends(p) {
			break
		}
		asks = asks || p.Has(effect.AsksStart)
		if p.Kind != plan.Query && p.Kind != plan.Call && p.Kind != plan.Declare || !opensPart(p) {
			continue
		}
		route, err := statements[i].Route(p, s.View.Map())
		switch {
		case err != nil:
			continue
		case route.Keyed:
			current = route.Shard
		case route.Target == plan.CurrentShard:
			route.Shard = current
		case route.Target != plan.OneShard:
			continue
		}
		if claim := claimOf(p); claim > best.claim {
			best = claimant{route, claim, i == 0 || best.next && best.Shard == route.Shard}
		}
	}
	return asks, best
}
