package execute

import (
	"cmp"
	"errors"
	"slices"

	"zoneproof/internal/router/emulate/clock"
	"zoneproof/internal/router/execute/draw"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/merged"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/timeword"
	"zoneproof/internal/waits"
	"zoneproof/internal/wire"
)

// chooseFilled gives a portal its statement's filled form.
func (s *Session) chooseFilled(p *portal, refusal error) error {
	if err := s.Co.Flush(); err != nil {
		return err
	}
	s.Tx.Need(p.plan.Needs(p.statement.scope.Catalog)) // it has no place yet, and its key's default may ask
	if refusal != nil && p.plan.Has(effect.LeavesTies) {
		if replaced, err := s.breakTies(p); replaced || err != nil {
			return err
		}
		if !p.plan.Has(effect.MayFill) {
			return refusal
		}
	}
	maySource := p.sourcing(s.Env, refusal) != plan.Unsourced
	filled, values, form, err := s.fill(p.statement, p.values, refusal, maySource)
	if errors.Is(err, errReadsTwice) {
		if err := s.chooseSourced(p, refusal); !executor.IsRefusal(err) {
			return err
		}
		filled, values, form, err = s.fill(p.statement, p.values, refusal, false)
	}
	if maySource {
		if errors.Is(err, refusal) {
			return s.chooseSourced(p, refusal)
		}
		if err == nil {
			return s.chooseFilledOrSourced(p, filled, values, form, refusal)
		}
	}
	if err != nil {
		return p.statement.inQuery(err)
	}
	return s.substitute(p, filled, values, merge.Unplaced)
}

// fill returns what to bind in the place of a statement, and its form. If it is choosy, it may fail with errReadsTwice.
func (s *Session) fill(st *statement, values []byte, refusal error, choosy bool) (_ *statement, _ []byte, _ *merge.Filled, _ error) {
	bound, err := s.bound(st, values)
	if err != nil {
		return nil, nil, nil, err
	}
	x, err := merged.NewExecution(s.Env, bound)
	if err != nil {
		return nil, nil, nil, err
	}
	form, err := s.fills.Of(s.Env, bound, x.Execution)
	switch {
	case err != nil:
		return nil, nil, nil, err
	case form == nil && refusal != nil:
		return nil, nil, nil, refusal
	case form == nil:
		return nil, nil, nil, clock.ErrOwnClock
	}
	var asked [][]byte
	var reading *plan.Plan
	var drawn *wire.Drawn
	if form.Ask != "" {
		if reading, err = s.beginReading(bound, form, choosy); err != nil {
			return nil, nil, nil, err
		}
		if asked, drawn, err = s.askValues(form, x); err != nil {
			return nil, nil, nil, merge.Unplaced(err)
		}
	}
	filled := &statement{sql: form.SQL, types: x.Params.OIDs, filled: true}
	values = x.BindValues(asked, x.Formats)
	if reading == nil { // or else it had the table's lock first
		filled.drawn = drawn
	} else {
		timed := timeword.Strings(form.Ask) != nil || slices.ContainsFunc(x.Params.Values, timeword.MayBeTime[[]byte])
		filled, err = s.checkKeys(filled, values, form, reading, timed)
	}
	return filled, values, form, merge.Unplaced(err)
}

// checkKeys is for an insert whose keys were read from a table, and that reads one under its own snapshot too, as by a default or a policy.
// Its shard then computes the keys again under that snapshot. If it can't, the insert is refused.
func (s *Session) checkKeys(filled *statement, values []byte, form *merge.Filled, ask *plan.Plan, timed bool) (*statement, error) {
	if err := s.refresh(filled); err != nil || !form.NamesTable && !filled.plan.HasAny(effect.SharesSnapshot, effect.Unsharded) {
		return filled, err
	}
	if form.Checked == "" || timed || ask.HasAny(effect.AsksStart, effect.HidesStart, effect.HiddenClock, effect.CastsToTime) {
		return nil, errReadsLater
	}
	checked := &statement{sql: form.Checked, types: filled.types, filled: true}
	unrouted, err := s.tryRoute(checked, values)
	if unrouted != nil || executor.IsRefusal(err) {
		return nil, errReadsLater
	}
	return checked, err
}

// tryRoute returns why a statement has no route for some values, if it has none.
func (s *preparer) tryRoute(st *statement, values []byte) (unrouted, _ error) {
	if err := s.refresh(st); err != nil {
		return nil, err
	}
	bound, err := s.bound(st, values)
	if err != nil {
		return nil, err
	}
	_, unrouted = st.plan.Route(s.View.Map(), bound.Params)
	return unrouted, nil
}

func readsTable(form *merge.Filled, ask *plan.Plan) bool {
	return !form.Apart || ask.HasAny(effect.SharesSnapshot, effect.ReadsTables, effect.Unsharded)
}

var (
	errReadsTwice = errors.New("an insert's keys and its other values both read tables")
	errReadsLater = pgmsg.Unsupported("an insert whose key reads a table that its shard can't read again, beside a default, policy or clause that reads one too, is not supported",
		"Read the key first, and give it as a parameter.")
)

// beginReading comes before a first query, and returns its plan if it may read tables under a snapshot of its own. That must follow
// the table's lock. It should be the only reading of the statement's source, since the rest will have a later snapshot.
func (s *Session) beginReading(st executor.Bound, form *merge.Filled, choosy bool) (*plan.Plan, error) {
	if form.Table == "" || s.Isolated() {
		return nil, nil
	}
	ask, err := s.Planner.Prepare(st.Scope, form.Ask)
	if err != nil || !readsTable(form, ask) {
		return nil, err
	}
	if choosy && form.Rest != "" && (!form.Apart || sharesSnapshot(ask)) {
		rest, err := s.Planner.Prepare(st.Scope, form.Rest)
		if err != nil || form.RestNamesTable || sharesSnapshot(rest) {
			return nil, cmp.Or(err, errReadsTwice)
		}
	}
	return ask, merge.Unplaced(s.LockTable(st.Scope, st.Plan, form.Table))
}

func sharesSnapshot(p *plan.Plan) bool {
	return p.Has(effect.SharesSnapshot) || plan.CallsReader(p.Effects)
}

// askValues returns every value of a filled statement's first query. Drawn is set if that has drawn for an insert.
func (s *Session) askValues(form *merge.Filled, x merged.Execution) (asked [][]byte, drawn *wire.Drawn, _ error) {
	st, values := &statement{sql: form.Ask, types: x.Params.OIDs}, x.BindValues(nil, nil)
	if err := s.refresh(st); err != nil {
		return nil, nil, err
	}
	timed, err := s.readsTimeWord(st, x.Params)
	if err != nil {
		return nil, nil, err
	}
	if form.Table != "" && (form.Defaulted != nil || st.plan.Has(effect.Draws)) {
		drawn = &wire.Drawn{Table: form.Table, At: waits.Now()}
	}
	if !form.Apart || timed || !s.RunsApart(st.plan) || s.Co.MayHoldSequence(st.plan) {
		asked, err = s.NestedValues(st.planned(values).Query)
		return asked, drawn, err
	}
	if asked, err = draw.Keys(s.Env, form, st.planned(values), drawn); asked != nil || err != nil {
		return asked, drawn, err
	}
	if st.plan.Has(effect.UsesHomeSequence) {
		s.Co.ExpectDraws(st.plan)
	}
	asked, err = s.AskApart(st.planned(values))
	return asked, drawn, err
}
