package executor

import (
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// auditFlags tell a node what the router has foreseen of a statement's code, which the shard then holds it to.
func auditFlags(p *plan.Plan) (flags wire.StepFlags) {
	foreseen := p.Foresight()
	if foreseen.NoShardedRows {
		flags |= wire.NoShardedRows
	}
	if foreseen.ReadsAtHand {
		flags |= wire.ReadsAtHand
	}
	if p.HasAny(effect.Defers, effect.SetsConstraints) {
		flags |= wire.Defers
	}
	if p.Has(effect.SetsConstraints) {
		flags |= wire.FiresDeferred
	}
	return flags
}
