package plan

import (
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/effect"
)

// MayAskStart reports whether a statement may call statement_timestamp, whether or not a router can see the call.
func (p *Plan) MayAskStart() bool {
	return p.Kind != Maintenance && p.HasAny(effect.AsksStart, effect.HidesStart, effect.ChecksClock, effect.Dynamic, effect.Declared)
}

// NamesStart reports whether that function is named anywhere in a statement's whole query, or in the database.
func (p *Planner) NamesStart(scope Scope, s *Statement) bool {
	return p.cache.indexOf(scope.Catalog).NamesStart || naming.NamesStart(s.source)
}
