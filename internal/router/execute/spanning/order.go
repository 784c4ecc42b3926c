package spanning

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// PostgreSQL checks a unique index at each row, and a foreign key after each statement of a function. A router
// checks at the very end. This file refuses the statements whose answer that may have changed.

// mendsSetting is what zoneproof.report_mend reads.
const mendsSetting = "zoneproof.tells_mends"

var errTooLate = pgmsg.Unsupported("a constraint that spans shards may have been violated partway through this statement, and is checked only at its end",
	"Keep it whole at each step: store a parent before its children, delete it after them, and free a unique key in an earlier statement than the one that takes it.")

// tellingMends runs a statement. If that may mend what it breaks, shards report both.
func tellingMends(s *executor.Env, p *plan.Plan, statement func() error) error {
	passes := p.Has(effect.StoresKeys) && p.Has(effect.FreesKeys)
	if !passes && !inTurn(p) {
		return statement()
	}
	return s.WithSetting(mendsSetting, "on", statement)
}

func inTurn(p *plan.Plan) bool { return p.Has(effect.Obliges) && p.Has(effect.KeysInTurn) }

// mayFailLate reports whether code may raise an error after a write that PostgreSQL would have stopped at.
func mayFailLate(p *plan.Plan) bool {
	return p.Has(effect.Obliges) && p.HasAny(effect.CodeObliges, effect.FiresAfterRows, effect.Opaque, effect.ReachesVolatile)
}

type constraintKey struct {
	constraint uint32
	key        string
}

// passesKeys reports whether a row has got a unique key that a row of another shard has lost. No shard knows which came first.
func (r report) passesKeys() bool {
	return r.onTwoShards(wire.FreedKey, wire.StoredKey)
}

// onTwoShards reports whether some key has one kind of obligation on one shard, and another kind on another.
func (r report) onTwoShards(one, another wire.ObligationKind) bool {
	const several = -1
	shards := map[constraintKey]int{}
	for _, b := range r.of(one) {
		for _, o := range b.list {
			key := constraintKey{o.Constraint, o.Key}
			before, seen := shards[key]
			shards[key] = terse.Choose(seen && before != b.shard, several, b.shard)
		}
	}
	for shard, list := range r {
		for _, o := range list {
			if other, seen := shards[constraintKey{o.Constraint, o.Key}]; seen && o.Kind == another && other != shard {
				return true
			}
		}
	}
	return false
}

var mendOf = map[wire.ObligationKind]wire.ObligationKind{wire.ReferredKey: wire.GainedKey, wire.DeletedKey: wire.LeftKey, wire.ChangedKey: wire.LeftKey}

// mendedLate tells where a foreign key was put in doubt, and mended afterwards or on another shard.
func (r report) mendedLate() (doubted []origin) {
	type place struct{ shard, turn int }
	const several = -1
	last := map[wire.Obligation]place{}
	for shard, list := range r {
		for turn, o := range list {
			if o.Kind == wire.GainedKey || o.Kind == wire.LeftKey {
				before, seen := last[o]
				last[o] = place{terse.Choose(seen && before.shard != shard, several, shard), turn}
			}
		}
	}
	for shard, list := range r {
		for turn, o := range list {
			key, _ := keysOf(o)
			mend, seen := last[wire.Obligation{Kind: mendOf[o.Kind], Constraint: o.Constraint, Key: key}]
			if from := (origin{o.Kind, o.Constraint, shard}); seen && (mend.shard != shard || mend.turn > turn) && !slices.Contains(doubted, from) {
				doubted = append(doubted, from)
			}
		}
	}
	return doubted
}

// requireOrder fails if a statement may have broken an immediate constraint, and then mended it.
func requireOrder(s *executor.Env, p *plan.Plan, r report) error {
	if r.passesKeys() {
		return errTooLate
	}
	if err := requireNonePassed(s, r); err != nil || !inTurn(p) {
		return err
	}
	for _, from := range r.mendedLate() {
		if f, err := keptKey(s, from.constraint); err != nil {
			return err
		} else if action := f.actionOn(from.kind); action == restrict || action == noAction && !f.later {
			return errTooLate
		}
	}
	return nil
}

// blame returns a statement's error, unless PostgreSQL might have stopped before it, or never have come to it.
func blame(s *executor.Env, p *plan.Plan, r report, failure error, undo func() error) error {
	e, ok := errors.AsType[*pgconn.PgError](failure)
	if !ok || !isRowsFault(e) {
		return failure
	}
	if err := undo(); err != nil {
		return err
	}
	if mayFailLate(p) {
		if err := requireWhole(s, p, r); err != nil {
			return err
		}
	}
	lost := r.of(wire.DeletedKey, wire.ChangedKey)
	if len(lost) == 0 || !isForeignKeys(e) && !codeOf(p).watches {
		return failure
	}
	next, err := newLevel(s, lost)
	if err != nil {
		return err
	}
	if next.mayPrevent(e) || len(next.actions) > 0 && codeOf(p).watches {
		return errLateAction
	}
	return failure
}

func isRowsFault(e *pgconn.PgError) bool {
	return !slices.Contains([]string{"08", "0A", "40", "53", "54", "55", "57"}, e.Code[:2])
}

func isForeignKeys(e *pgconn.PgError) bool {
	return e.Code == foreignKeyViolation || e.Code == restrictViolation
}

// requireWhole fails if a statement that has been undone may have broken a constraint.
func requireWhole(s *executor.Env, p *plan.Plan, r report) error {
	if err := requireOrder(s, p, r); err != nil {
		return err
	}
	if r.onTwoShards(wire.StoredKey, wire.StoredKey) {
		return errTooLate
	}
	if err := requireNoRivals(s, r.of(wire.StoredKey)); err != nil {
		return err
	}
	l, err := newLevel(s, r.of(foreignKinds...))
	if err != nil {
		return err
	}
	for _, gained := range r.of(wire.GainedKey) { // those parents have been undone too
		for _, o := range gained.list {
			if c := l.checkOf(o.Constraint); c != nil && !c.keys[o.Key].removed {
				delete(c.keys, o.Key)
			}
		}
	}
	for _, c := range l.checks {
		if err := c.requireNeverDangled(s); err != nil {
			return err
		}
	}
	return nil
}
