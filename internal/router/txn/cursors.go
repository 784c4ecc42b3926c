package txn

import (
	"cmp"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
)

// FollowCursors takes each statement's basis. A cursor's volatile functions take new snapshots as it is read, and the router
// can't tell which cursor code opens or reads. So whatever may read one names the rows of all such statements so far (rule 31).
func (tx *transaction) FollowCursors(p *plan.Plan, basis *owners.Basis) {
	if basis.Use != 0 && p.HasAny(effect.CallsVolatile, effect.ReachesVolatile) {
		tx.coded.Map = cmp.Or(tx.coded.Map, basis.Map)
		tx.coded.Add(&basis.Rows)
	}
	if tx.coded.Use != 0 && (p.Kind == plan.Fetch || p.Has(effect.Fetches)) {
		var rows owners.Rows
		rows.Add(&basis.Rows)
		rows.Add(&tx.coded.Rows)
		basis.Map, basis.Rows = tx.coded.Map, rows
	}
}
