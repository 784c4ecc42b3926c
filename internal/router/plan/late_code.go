package plan

import "zoneproof/internal/catalog"

// noteLateCode is given the effects of a hook that the statement runs.
func (a *analysis) noteLateCode(hook *catalog.Hook, e *effects) {
	usesTables := len(e.tables) > 0 || e.dynamic || e.reach&reachesCallersKey != 0
	passes := hook.Relation != (catalog.Name{})
	if passes { // its tables include that one, whatever the code there does
		usesTables = e.reach&hookUsesTables != 0
	}
	if usesTables {
		a.reach |= hookUsesTables | choose(hook.After, usesTablesAfterRows, 0) | choose(hook.After && passes, cascadesToTables, 0)
	}
}

// UsesTablesAfterRows reports whether a query may run code that uses tables once it has changed all its rows.
func (p *Plan) UsesTablesAfterRows() bool {
	return p.Kind == Query && p.placement.reach&usesTablesAfterRows != 0 && (p.Tag != "EXPLAIN" || p.Explain.Analyze)
}

// CascadesToTables reports whether a foreign key's action may run such code.
func (p *Plan) CascadesToTables() bool { return p.placement.reach&cascadesToTables != 0 }
