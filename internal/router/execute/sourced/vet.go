package sourced

import (
	"cmp"
	"slices"
	"strings"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
)

// These hints say which step of the proof is missing.
const (
	readingHint = "What a write reads from other shards must come from a query that locks and changes nothing, and that uses no system catalog. Select the values first."
	writingHint = "A write that reads from other shards can use no table in ON CONFLICT, RETURNING, a policy or a STABLE function, and no unsharded one in a trigger. Select the values first."
	searchHint  = "A statement that reads from other shards can change or lock one table, which its role may read and update under one policy. " +
		"Name that in FOR UPDATE OF, assign whole columns but not the key, and return other tables' as table.column. Or select the rows' keys first."
	drawsHint  = "Call nextval under no condition, in an assignment, a cell of VALUES, or an output that uses no column and is not sorted by. Or draw the value first."
	valuesHint = "Values pass between shards as text, which must read back exactly. RESET DateStyle, extra_float_digits and array_nulls, " +
		"validate domains' constraints, and cast xml, tsquery or a type with your own cast from text."
	startHint  = "Its reading and its writing would each have their own statement_timestamp(). Use now()."
	sourceHint = "Write one WITH, list the outputs, and cast the literals among them. Or select the rows first."
)

// refuse returns the statement's own refusal, with a hint.
func (w *write) refuse(hint string) error {
	refusal := *pgmsg.AsPgError(w.refusal)
	refusal.Detail, refusal.Hint = refusal.Hint, hint
	return &refusal
}

// onlyReading has the effects of a query that leaves no trace, and whose values mean the same on every shard.
// It is Opaque only for functions that merely compute, or else the whole statement would have been.
var onlyReading = effect.Of(effect.Sharded, effect.Unsharded, effect.ReadsCopies, effect.NeedsHome, effect.OneShard,
	effect.SharesSnapshot, effect.HookUsesTables, effect.ReadsTables, effect.Opaque, effect.CallsVolatile, effect.ReachesVolatile,
	effect.Clock, effect.WrappedClock, effect.HiddenClock, effect.GivenClock, effect.AsksStart, effect.HidesStart, effect.WallClock,
	effect.Ticks, effect.MakesIDs, effect.CastsToTime, effect.UserTypes, effect.GivesObjects, effect.TakesObjects, effect.KeyParams, effect.LeavesRounding)

// readingStart has the effects of a step that may call statement_timestamp.
var readingStart = effect.Of(effect.AsksStart, effect.HidesStart)

// uncheckedDomainsSQL finds one whose stored values might fail its check, which PostgreSQL would not make again.
const uncheckedDomainsSQL = `SELECT 1 FROM pg_catalog.pg_constraint WHERE contypid OPERATOR(pg_catalog.<>) 0 AND NOT convalidated`

// vetReading refuses a query that can't run ahead of its write.
func (w *write) vetReading(sql string) error {
	p, err := w.s.Planner.Prepare(w.x.Scope, sql)
	if err != nil {
		return err
	}
	seesWrites := p.Has(effect.ReachesVolatile) && p.HasAny(effect.HookUsesTables, effect.ReadsTables)
	if !p.Effects.Within(onlyReading) && !w.movesRows(p) || p.Gathers() || seesWrites {
		return w.refuse(terse.Choose(p.Has(effect.Draws), drawsHint, readingHint))
	}
	w.read = p.Effects
	if !p.Has(effect.UserTypes) {
		return nil
	}
	found, err := w.s.AskFact(w.x.Scope, uncheckedDomainsSQL)
	return cmp.Or(err, terse.Choose(found != "", w.refuse(valuesHint), nil))
}

// onlyChanging has those of a query whose WITH changes sharded rows, and runs no code and no check across shards that could tell when.
var onlyChanging = effect.Of(effect.Sharded, effect.Writes, effect.OneShard, effect.MayFill, effect.Clock, effect.CastsToTime,
	effect.UserTypes, effect.GivesObjects, effect.TakesObjects, effect.KeyParams, effect.SortsLocks)

// movesRows reports whether a query may change rows ahead of an INSERT of them. That table must be unsharded, so that the two share no row.
func (w *write) movesRows(query *plan.Plan) bool {
	target := w.Tree.GetInsertStmt().GetRelation()
	if target == nil || w.x.Plan.Sourcing() != plan.ByQuery || !query.Effects.Within(onlyChanging) || w.x.Plan.HasAny(effect.CodeWrites, effect.HookUsesTables) {
		return false
	}
	table, err := w.Names.Relation(target)
	return err == nil && table != nil && table.Kind != catalog.View && table.Key == "" && !table.Reference
}

// vetWriting refuses a later step whose code may read a table under that step's snapshot, as a policy does.
// No plan says which code does that to an unsharded table.
func (w *write) vetWriting(sql string) error {
	p, err := w.s.Planner.Prepare(w.x.Scope, sql)
	switch {
	case err != nil:
		return err
	case p.Has(effect.SharesSnapshot) || p.Has(effect.Unsharded) && p.Has(effect.HookUsesTables):
		return w.refuse(writingHint)
	case w.read.Meets(readingStart) && p.Effects.Meets(readingStart):
		return w.refuse(startHint)
	}
	return nil
}

// inexactCastsSQL lists the casts that may not restore a value from its text: to xml and
// tsquery, whose output drops some of it, to types with a user's own cast, and to all that hold those.
const inexactCastsSQL = `WITH RECURSIVE inexact (type) AS (
	SELECT pg_catalog.unnest('{pg_catalog.xml,pg_catalog.tsquery}'::pg_catalog.regtype[])::pg_catalog.oid
	UNION SELECT casttarget FROM pg_catalog.pg_cast
		WHERE castsource OPERATOR(pg_catalog.=) 'pg_catalog.text'::pg_catalog.regtype AND castmethod OPERATOR(pg_catalog.=) 'f' AND oid OPERATOR(pg_catalog.>=) 16384
	UNION SELECT whole FROM inexact JOIN (
		SELECT oid, GREATEST(typelem, typbasetype) FROM pg_catalog.pg_type
		UNION ALL SELECT reltype, atttypid FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class c ON c.oid OPERATOR(pg_catalog.=) attrelid
			WHERE reltype OPERATOR(pg_catalog.>=) 16384
		UNION ALL SELECT pg_catalog.unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_catalog.pg_range) AS parts (whole, part) ON part OPERATOR(pg_catalog.=) type)
SELECT pg_catalog.string_agg(pg_catalog.concat('::', pg_catalog.format_type(type, -1)), E'\n') FROM inexact`

// vetCasts refuses values that would not survive the trip.
func (w *write) vetCasts(casts []string) error {
	if len(casts) == 0 {
		return nil
	}
	list, err := w.s.AskFact(w.x.Scope, inexactCastsSQL)
	if slices.ContainsFunc(strings.Split(list, "\n"), func(cast string) bool { return slices.Contains(casts, cast) }) {
		return w.refuse(valuesHint)
	}
	return err
}
