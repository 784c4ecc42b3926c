package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
)

// Steady reports whether an expression's value depends only on its snapshot, unless it samples a table itself.
// Routers don't know all that a view or a policy calls.
func (p *Planner) Steady(scope Scope, expression *pg.Node) bool {
	a := newAnalysis(new(reader), naming.New(p.cache.indexOf(scope.Catalog), scope), &Statement{}, Plan{})
	a.walk(confine.NewLevel(nil), expression)
	hides := func(r catalog.Relation) bool {
		return (r.Kind == catalog.View || slices.ContainsFunc(r.Hooks, func(h catalog.Hook) bool { return naming.IsPolicy(&h) })) &&
			slices.Contains(a.Tables, footprint.TableMark(r.Schema, r.Name))
	}
	samples := func(f catalog.Function) bool { return lexer.Mentions(f.Body, "tablesample") }
	return !p.Varies(scope, expression) && !a.HasAny(effect.Ticks, effect.ReachesVolatile, effect.Dynamic, effect.Declared) &&
		!slices.ContainsFunc(scope.Catalog.Relations, hides) && !slices.ContainsFunc(scope.Catalog.Functions, samples)
}
