package execute

import (
	"errors"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/limited"
	"zoneproof/internal/router/execute/sourced"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/stepwise"
)

func (p *portal) locksAhead() bool { return len(p.place.Shards) > 1 && p.plan.MayLockAhead() }

// chooseLimited locks the rows of a limited write, and gives its portal a statement that names them.
func (s *Session) chooseLimited(p *portal, refusal error) error {
	return s.chooseRewritten(p, p.statement, p.values, refusal, func(s *executor.Env, st executor.Bound, refusal error, paced bool) (executor.Query, *limited.Pace, error) {
		last, pace, err := limited.Lock(s, st, refusal, paced)
		if p.sourcing(s, refusal) != plan.Unsourced && errors.Is(err, refusal) { // it is none, and nothing has run
			return sourced.Rewrite(s, st, refusal, paced)
		}
		return last, pace, err
	})
}

// rewriter does some of a statement's work, and returns one that does the rest.
type rewriter func(s *executor.Env, st executor.Bound, refusal error, paced bool) (executor.Query, *limited.Pace, error)

// chooseRewritten gives a portal what a rewriter leaves of a statement.
func (s *Session) chooseRewritten(p *portal, st *statement, values []byte, refusal error, rewrite rewriter) error {
	if err := s.Co.Flush(); err != nil {
		return err
	}
	paced := p.clients && p.takesSnapshotAtBind() && !s.Client.RunsWhole(p.name)
	if paced {
		values = stepwise.Clone(values)
	}
	bound, err := s.bound(st, values)
	var last executor.Query
	if err == nil {
		last, p.pace, err = rewrite(s.Env, bound, refusal, paced)
	}
	if err != nil {
		return p.statement.inQuery(err)
	}
	drawn := st.drawn
	st, values = statementOf(last)
	st.drawn = drawn
	if refusal == nil {
		return s.substitute(p, st, values, func(err error) error { return err })
	}
	return s.substitute(p, st, values, merge.Unplaced)
}

// checkPace comes before each run of a portal, and refuses rows that have changed since they were locked.
func (s *Session) checkPace(p *portal, maxRows uint32) error {
	check := s.runs.Execute(p.plan, p.pace, maxRows)
	if check == nil {
		return nil
	}
	if err := s.Co.Flush(); err != nil {
		return err
	}
	if !readAlike(p.bound.settings, s.Settings()) {
		return errRebound
	}
	return check()
}
