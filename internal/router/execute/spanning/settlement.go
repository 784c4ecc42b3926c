package spanning

import (
	"cmp"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

var errTooMany = pgmsg.PastLimit("MiB of a statement's keys whose constraints span shards", wire.MaxObligationBytes>>20, "Split it into smaller statements.")

// settlement meets the obligations of one statement, and those of the actions that it sets off.
// Like PostgreSQL, it goes level by level.
type settlement struct {
	*executor.Env
	code *code
	// next has the next level's obligations under foreign keys.
	next []batch
	// failed repeats a check that has failed beside actions which PostgreSQL might have taken first.
	failed func() error
	// firedWhole says that a statement so far may have fired a trigger that runs once for all its rows, or sees them all.
	firedWhole bool
	// held is the settlement's share of the router's memory, for bytes of obligations.
	held  executor.Holding
	bytes int
}

func (k *Keeper) settle(s *executor.Env, p *plan.Plan) error {
	defer k.collect()()
	k.code = codeOf(p)
	st := settlement{Env: s, code: &k.code, firedWhole: p.Has(effect.OneShard)}
	defer st.held.Free()
	err := st.run(p)
	noteMender(s, k.code.mendsLater)
	if err != nil {
		take(s) // an action that has failed may have left more
	}
	if isViolation(err) && k.code.forgives {
		return errForgiven
	}
	return err
}

func isViolation(err error) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && e.Code[:2] == "23"
}

func (st *settlement) run(p *plan.Plan) error {
	r, err := st.take(p)
	if err == nil {
		err = validateNew(st.Env, p, r)
	}
	if err != nil || p.Survey != "" { // shard_table deletes and stores rows only to move them
		return err
	}
	first, err := newLevel(st.Env, r.of(foreignKinds...))
	if err != nil {
		return err
	}
	err = keepUniques(st.Env, p, r)
	for _, c := range first.checks {
		if err == nil {
			err = st.check(first, func() error { return c.run(st.Env, inTurn(p)) })
		} else if isViolation(err) && p.Has(effect.CodeObliges) { // whose statements PostgreSQL checks one by one
			err = cmp.Or(c.requireNeverDangled(st.Env), err)
		}
	}
	if err == nil {
		err = st.descend(first)
	}
	if err == nil && st.failed != nil {
		return cmp.Or[error](st.failed(), errLateAction)
	}
	return err
}

// check runs one of a level's checks. A violation that the level's actions might prevent counts only if it outlasts them all.
func (st *settlement) check(l level, run func() error) error {
	err := run()
	if l.mayPrevent(err) {
		st.failed = run
		return nil
	}
	return err
}

// take follows the statement, and each of an action.
func (st *settlement) take(p *plan.Plan) (report, error) {
	const copies = 3
	st.bytes += st.Co.Obligations().Bytes()
	r := take(st.Env)
	if st.bytes > wire.MaxObligationBytes {
		return nil, errTooMany
	}
	if len(r.of(wire.ProposedKey)) > 0 {
		return nil, errUnforeseen
	}
	if err := st.Hold(&st.held, copies*st.bytes); err != nil {
		return nil, err
	}
	return r, requireOrder(st.Env, p, r)
}

// descend takes the actions of a level that has been checked, and goes on with all that follow.
func (st *settlement) descend(l level) (err error) {
	for len(l.actions) > 0 {
		if err := st.Co.Tentatively(func(undo func() error) error {
			for _, a := range l.actions {
				if err := st.act(l, a); err != nil {
					return st.excuse(l, err, undo)
				}
			}
			return nil
		}); err != nil {
			return err
		}
		if l, err = newLevel(st.Env, st.next); err != nil {
			return err
		}
		st.next = nil
		for _, c := range l.checks {
			if err := st.check(l, func() error { return c.run(st.Env, false) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// excuse follows an action that has failed.
func (st *settlement) excuse(l level, failure error, undo func() error) error {
	if !isViolation(failure) {
		return failure
	}
	left := take(st.Env).of(foreignKinds...)
	if err := undo(); err != nil {
		return err
	}
	next, err := newLevel(st.Env, append(st.next, left...))
	if l.mayPrevent(failure) || next.mayPrevent(failure) {
		return errLateAction
	}
	return cmp.Or(err, failure)
}

// change runs one statement of an action.
func (st *settlement) change(child *side, q executor.Query) error {
	planned, err := st.Nested.PlanNested(q)
	if err == nil && planned.Plan.Has(effect.OneShard) { // as only such a trigger can make it
		if st.firedWhole {
			return errSplitTrigger
		}
		st.firedWhole = true
	}
	if err == nil {
		err = tellingMends(st.Env, planned.Plan, func() error { return child.run(st.Env, q, nil) })
	}
	if st.code.watches {
		return errLateAction
	} else if err != nil {
		return err
	}
	r, err := st.take(planned.Plan)
	if err != nil {
		return err
	}
	st.next = append(st.next, r.of(foreignKinds...)...)
	return keepUniques(st.Env, planned.Plan, r)
}
