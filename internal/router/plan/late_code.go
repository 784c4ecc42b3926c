package plan

import "zoneproof/internal/catalog"

// noteLateCode is given the effects of a hook that the statement runs.
func (a *analysis) noteLateCode(hook *catalog.Hook, e *effects) {
	usesTables := len(e.tables) > 0 || e.dynamic || e.reach&reachesCallersKey != 0
	if hook.Relation != (catalog.Name{}) { // its tables include that one, whatever the code there does
		usesTables = e.reach&hookUsesTables != 0
	}
	if usesTables {
		a.reach |= hookUsesTables | choose(hook.After, usesTablesAfterRows, 0)
	}
}

// UsesTablesAfterRows reports whether a query may run code that uses tables once it has changed all its rows.
func (p *Plan) UsesTablesAfterRows() bool {
	return p.Kind == Query && p.placement.reach&usesTablesAfterRows != 0 && (p.Tag != "EXPLAIN" || p.Explain.Analyze)
}
