// Package spanning keeps the constraints that no shard can check alone (rule 37).
//
// However a row is written, its shard reports what is left to check as an obligation, and commits nothing until the
// router has taken them all. A [Keeper] meets those of each statement before the client hears that it has succeeded.
// journal/decisions/spanning-constraints.md has the proofs.
package spanning

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

var (
	errUnforeseen = pgmsg.Unsupported("a write would escape a constraint that spans shards",
		"Write that table by name, not through dynamic SQL, a cursor or a deferred trigger.")
	errForgiven = pgmsg.Unsupported("a row on another shard violates a constraint, which this statement might have dealt with",
		"Across shards, a violation can't reach an exception handler, and ON CONFLICT can only skip the rows of a plain INSERT whose keys differ. Look for the row first.")
)

// Keeper is one session's. Its zero value is ready.
type Keeper struct {
	// collecting says that the running statement is part of a larger one, which will meet its obligations.
	collecting bool
	// code is that of the statement that is being settled, and of its actions so far.
	code code
}

// code is what users' code may do that a check after the statement would come too late for.
type code struct {
	// watches says that it may use rows which an action changes, and forgives that it may deal with a violation.
	watches, forgives bool
	// sets says that it may change a setting, and follows that some of it is in AFTER triggers.
	sets, follows bool
	// mendsLater says that an action may have queued one of the [txn.Menders].
	mendsLater bool
}

func codeOf(p *plan.Plan) code {
	return code{
		watches: p.HasAny(effect.CodeRefers, effect.ReadsAfterRows, effect.Dynamic, effect.Declared) || p.Has(effect.UsesTablesAfterRows) && p.Has(effect.Unsharded) ||
			p.Has(effect.CascadesToTables) && p.Has(effect.ReadsTables),
		forgives: p.Has(effect.Forgives) || p.IsBlock(),
		sets:     len(p.Settings) > 0,
		follows:  p.Has(effect.FiresAfterRows),
	}
}

// Note is told of each statement that doesn't go through Run. All of an action's code runs later than in PostgreSQL.
func (k *Keeper) Note(s *executor.Env, p *plan.Plan) {
	noteMender(s, queuesMender(p))
	if k.collecting {
		c := codeOf(p)
		k.code.mendsLater = k.code.mendsLater || queuesMender(p)
		k.code.forgives = k.code.forgives || c.forgives
		k.code.watches = k.code.watches || c.watches || p.Has(effect.HookUsesTables) && p.HasAny(effect.ReadsTables, effect.Unsharded) || c.sets && k.code.follows
		k.code.sets, k.code.follows = k.code.sets || c.sets, k.code.follows || c.follows
	}
}

func (k *Keeper) collect() (end func()) {
	k.collecting = true
	return func() { k.collecting = false }
}

// Concerns reports whether a statement must go through Run.
func (k *Keeper) Concerns(p *plan.Plan) bool {
	return (p.HasAny(effect.Obliges, effect.SetsConstraints) && (p.Kind == plan.Query || p.Kind == plan.Call) || p.Kind == plan.DDL || p.Kind == plan.SetConstraints ||
		p.Rebuilds() != "") && !k.collecting
}

// Run runs a statement, and meets its obligations.
func (k *Keeper) Run(s *executor.Env, p *plan.Plan, statement func() error) error {
	switch {
	case p.Rebuilds() == "":
		return k.run(s, p, statement)
	case p.Kind == plan.Maintenance:
		return rebuilding(s, p.Rebuilds(), statement)
	}
	return rebuilding(s, p.Rebuilds(), func() error { return k.run(s, p, statement) })
}

func (k *Keeper) run(s *executor.Env, p *plan.Plan, statement func() error) error {
	if err := begin(s); err != nil {
		return err
	}
	violated, err := violatedBeforeMenders(s, p)
	if err != nil {
		return err
	}
	obligations := s.Co.Obligations()
	defer obligations.Expect()()
	if p.Kind != plan.DDL && p.Kind != plan.SetConstraints {
		defer s.Tx.InBlockAwhile()()
	}
	s.Out.FlushIfDue()
	mark, held := s.Out.Position(), s.Out.HoldsTag
	s.Out.HoldsTag = true
	err = k.attempt(s, p, statement)
	s.Out.HoldsTag = held
	if p.Kind == plan.SetConstraints { // only now, since it warns a client that has begun no block
		defer s.Tx.InBlockAwhile()()
	}
	switch {
	case obligations.Bytes() == 0:
	case err != nil:
		take(s)
		return final(err)
	default:
		err = holdingAnswer(s, mark, func() error { return k.settle(s, p) })
	}
	noteMender(s, queuesMender(p))
	if later := obligations.Deferred(); err == nil && later != nil && (p.Kind == plan.SetConstraints || p.Has(effect.SetsConstraints)) {
		return holdingAnswer(s, mark, func() error { return cmp.Or(later.Check(false), requireStillDeferred(s, violated)) })
	}
	return err
}

// attempt runs a statement to its end.
func (k *Keeper) attempt(s *executor.Env, p *plan.Plan, statement func() error) error {
	if p.Kind == plan.DDL {
		if err := resolveModes(s); err != nil {
			return err
		}
	}
	if p.Alteration != nil {
		if err := requireNonePending(s, p.Alteration); err != nil {
			return err
		}
	}
	if p.Validation != nil {
		return k.validating(s, p.Validation, statement)
	}
	whole := func() error {
		if err := statement(); err != nil {
			return err
		}
		return s.Co.Flush()
	}
	if p.Alteration != nil {
		return altering(s, p.Alteration, whole)
	}
	return tellingMends(s, p, func() error {
		if !mayFailLate(p) && !p.Has(effect.RemovesParents) {
			return whole()
		}
		return tentatively(s, func(undo func() error) error {
			err := whole()
			if err == nil || txn.IsStale(err) || s.Co.Obligations().Bytes() == 0 {
				return err
			}
			return final(blame(s, p, take(s), err, undo))
		})
	})
}

// tentatively does some work under a savepoint. If that is to be planned again, it is undone.
func tentatively(s *executor.Env, work func(undo func() error) error) error {
	var stale error
	err := s.Co.Tentatively(func(undo func() error) error {
		err := work(undo)
		if txn.IsStale(err) {
			stale, err = err, undo()
			take(s)
		}
		return err
	})
	return cmp.Or(err, stale)
}

// holdingAnswer keeps back a statement's output, from a mark on, until some checks have passed.
func holdingAnswer(s *executor.Env, mark int, checks func() error) error {
	end := s.Out.TakeLast(mark)
	err := checks()
	for m := range pgmsg.Messages(end) {
		if kind := m.Kind(); err == nil || kind != pgmsg.DataRow && kind != pgmsg.CommandComplete && kind != pgmsg.PortalSuspended {
			s.Out.Buffer = append(s.Out.Buffer, m...)
		}
	}
	return final(err)
}

// begin makes sure that all obligations from here on are the next statement's. Any
// others would be dropped if that failed, although a savepoint might keep their rows.
func begin(s *executor.Env) error {
	if err := s.Co.Flush(); err != nil || s.Co.Obligations().Bytes() == 0 {
		return err
	}
	return errUnforeseen
}

// final marks the error of a statement that has written, so that nothing starts it over or tries it another way.
func final(err error) error {
	if txn.IsStale(err) {
		return txn.TooLate(err)
	}
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.File == "" {
		marked := *e
		marked.File = "spanning.go"
		return &marked
	}
	return err
}

// batch is the obligations of one kind that one constraint has on one shard.
type batch struct {
	origin
	list []wire.Obligation
}

type origin struct {
	kind       wire.ObligationKind
	constraint uint32
	shard      int
}

// report has one statement's obligations by shard, each in the order of the writes.
type report map[int][]wire.Obligation

func take(s *executor.Env) report { return s.Co.Obligations().Take() }

// without drops some kinds, in place.
func (r report) without(kinds ...wire.ObligationKind) report {
	for shard, list := range r {
		r[shard] = slices.DeleteFunc(list, func(o wire.Obligation) bool { return slices.Contains(kinds, o.Kind) })
	}
	return r
}

// of returns those of some kinds.
func (r report) of(kinds ...wire.ObligationKind) (batches []batch) {
	lists := map[origin][]wire.Obligation{}
	for shard, list := range r {
		for _, o := range list {
			if from := (origin{o.Kind, o.Constraint, shard}); slices.Contains(kinds, o.Kind) {
				lists[from] = append(lists[from], o)
			}
		}
	}
	for _, from := range slices.SortedFunc(maps.Keys(lists), func(a, b origin) int {
		return cmp.Or(cmp.Compare(a.constraint, b.constraint), cmp.Compare(a.shard, b.shard), cmp.Compare(a.kind, b.kind))
	}) {
		batches = append(batches, batch{from, lists[from]})
	}
	return batches
}

func (b *batch) id() []byte { return strconv.AppendUint(nil, uint64(b.constraint), 10) }

// keys returns them as a JSON array of strings.
func (b *batch) keys() []byte {
	keys := make([]string, len(b.list))
	for i := range keys {
		keys[i] = b.list[i].Key
	}
	encoded, _ := json.Marshal(keys) // strings always encode
	return encoded
}

// portal leaves the unnamed one to the client.
const portal = "zoneproof spanning"

func call(sql string, values ...[]byte) []wire.Step {
	return stepsOf(executor.Query{SQL: sql, Values: pgmsg.BindValues(values, nil)}, 0)
}

func stepsOf(q executor.Query, flags wire.StepFlags) []wire.Step {
	return []wire.Step{
		{Op: wire.Bind, SQL: cmp.Or(q.AsOwner, q.SQL), ParamTypes: q.Types, Portal: portal, Values: q.Values, Flags: flags},
		{Op: wire.Execute, Portal: portal, Flags: flags},
		executor.CloseStep(portal),
	}
}
