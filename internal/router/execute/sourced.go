package execute

import (
	"cmp"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/sourced"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/terse"
)

// sourcing says how a portal that has been refused a route may do its reading beforehand. The proof is for READ COMMITTED.
func (p *portal) sourcing(s *executor.Env, refusal error) plan.Sourcing {
	return terse.Choose(executor.IsRefusal(refusal) && !s.Isolated(), p.plan.Sourcing(), plan.Unsourced)
}

// chooseSourced gives a portal a statement that has what the client's would read from other shards.
func (s *Session) chooseSourced(p *portal, refusal error) error {
	return s.chooseRewritten(p, p.statement, p.values, refusal, sourced.Rewrite)
}

// chooseFilledOrSourced takes the filled form of an INSERT that reads tables, which may still have no route.
func (s *Session) chooseFilledOrSourced(p *portal, filled *statement, values []byte, form *merge.Filled, refusal error) error {
	unrouted, err := s.tryRoute(filled, values)
	if err != nil {
		return merge.Unplaced(err)
	}
	switch {
	case unrouted == nil:
		return s.substitute(p, filled, values, merge.Unplaced)
	case form.Apart: // it has read no table, so its keys can stay
		return s.chooseRewritten(p, filled, values, unrouted, sourced.Rewrite)
	}
	// All must come from one cut, so the keys are computed again. That must not repeat an effect.
	if asked, err := s.Planner.Prepare(filled.scope, form.Ask); err != nil || asked.MayWrite() {
		return cmp.Or(err, refusal)
	}
	return s.chooseSourced(p, refusal)
}
