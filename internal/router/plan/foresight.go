package plan

import "zoneproof/internal/sql/effect"

// Foresight is what the reading of a statement's code has found. The shard audits what really runs against it.
type Foresight struct {
	// NoShardedRows says that neither the statement nor its code uses a sharded table.
	NoShardedRows bool
	// RunsCode says that it reaches a function of the users', and OpensCursor that one may leave a cursor open.
	RunsCode, OpensCursor bool
	// OtherNames says that such a cursor's function may have been read under another search path than its FETCH will have.
	OtherNames bool
	// ReadsAtHand says that DDL runs code which uses sharded rows, all with the key of the row at hand.
	ReadsAtHand bool
}

// Foresight is the zero value for a statement that is not analyzed.
func (p *Plan) Foresight() Foresight { return p.placement.foresight }

func (a *analysis) foresee() Foresight {
	copied := a.plan.placement.copy
	mayBeSharded := len(a.Needs) > 0 || a.PerShard || a.Refusal != nil || copied != nil && isPlaced(copied.Table) || a.HasAny(
		effect.Sharded, effect.Dynamic, effect.Fetches, effect.CallsInternal,
		effect.WritesCopies, effect.Obliges, effect.RemovesParents, // PostgreSQL follows their foreign keys
	)
	read, opens := a.code.reader, a.Has(effect.OpensCursor)
	return Foresight{NoShardedRows: !mayBeSharded, RunsCode: read.metFunction, OpensCursor: opens, OtherNames: opens && read.metOtherNames}
}
