package plan

import (
	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/sql/effect"
)

// noteLateCode is given the effects of a hook that the statement runs.
func (c code) noteLateCode(hook *catalog.Hook, e *finding.Effects) {
	usesTables := len(e.Tables) > 0 || e.HasAny(effect.Dynamic, effect.Declared)
	passes := hook.Relation != (catalog.Name{})
	if passes { // its tables include that one, whatever the code there does
		usesTables = e.Has(effect.HookUsesTables)
	}
	c.AddIf(hook.After && !passes && e.Has(effect.ReadsTables), effect.ReadsAfterRows)
	if usesTables {
		c.Add(effect.HookUsesTables)
		c.AddIf(hook.After, effect.UsesTablesAfterRows)
		c.AddIf(hook.After && passes, effect.CascadesToTables)
	}
}

// UsesTablesAfterRows reports whether a query may run code that uses tables once it has changed all its rows.
func (p *Plan) UsesTablesAfterRows() bool {
	return p.Kind == Query && p.Has(effect.UsesTablesAfterRows) && (p.Tag != "EXPLAIN" || p.Explain.Analyze)
}
