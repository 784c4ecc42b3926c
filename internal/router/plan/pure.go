package plan

import (
	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/sql/effect"
)

// pureEffects would be the same on any shard, or are refused on one that can't give them.
var pureEffects = effect.Of(effect.ReachesVolatile, effect.Varies, effect.CastsToTime, effect.WrappedClock)

// isPure reports whether a function only computes, whatever it is declared to be. It can then run wherever a compiled one can.
// PostgreSQL may call a STABLE one once for all rows, so that must not vary.
func isPure(f *catalog.Function, e *finding.Effects) bool {
	return (f.Volatile || !e.Has(effect.Varies)) &&
		e.Within(pureEffects) && len(e.Tables)+len(e.Settings) == 0 && e.Ungathered == "" && e.Refusal == nil && e.Err == nil
}

// concludeCalls comes once a statement is placed. One that uses no sharded table still runs its code where any other would.
func (a *analysis) concludeCalls() {
	a.AddIf(a.Has(effect.CallsPure) && len(a.Needs) == 0, effect.Opaque)
	a.Remove(effect.CallsPure, effect.Varies, effect.OpensCursor)
}
