package scatter

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/rewrite"
	"zoneproof/internal/wire"
)

// PostgreSQL fires AFTER triggers once a statement has changed all its rows, so they see each commit
// that it has waited for. Where they use tables, every shard therefore pauses before it fires its own.

// TakeTurns has the shards of a divided INSERT fire their triggers in the order of its rows. Their shares must begin those turns.
func (sp *Spread) TakeTurns(turns []plan.Turn) {
	for _, turn := range turns {
		sp.turns = append(sp.turns, turn.Shard)
	}
	// First each takes its triggers' locks, in the order of the shards.
	sp.turns = append(slices.Compact(slices.Sorted(slices.Values(sp.turns))), sp.turns...)
}

// withTriggerPause rewrites a shard's steps.
func (sp *Spread) withTriggerPause(shard int, steps []wire.Step) []wire.Step {
	flags, cascades := wire.PausesTriggers, sp.plan.Has(effect.CascadesToTables)
	if own := slices.DeleteFunc(slices.Clone(sp.turns), func(other int) bool { return other != shard }); len(own) > 0 {
		sp.beforeTriggers, flags = sp.plan.Logging().PauseTurns(steps[0].SQL, len(own)-1), flags|wire.PausesTurns
	} else if sp.beforeTriggers = rewrite.PauseTriggers(steps[0].SQL, cascades); cascades {
		flags |= wire.PausesCascades
	}
	if sp.beforeTriggers == nil {
		return steps
	}
	steps = slices.Clone(steps)
	steps[0].SQL, steps[0].Flags = sp.beforeTriggers.SQL, steps[0].Flags|flags
	return steps
}

// withoutPause moves the position of an error to the text that had no such pause.
func withoutPause(err error, added *rewrite.Pausing) error {
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || e.Position == 0 || added == nil {
		return err
	}
	moved := *e
	moved.Position = added.Position(e.Position)
	return &moved
}
