package foresee

import (
	"fmt"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
)

// Stored is a policy or a view. Its SQL would define it, or is its query if it is materialized. Each name in that has its schema.
type Stored struct {
	Name, SQL    string
	Materialized bool
}

// Unordered names those that a router would now store with an order for a reference table's rows.
// They were made before that table's conversion, or by an earlier release on a lone shard or in a block.
func Unordered(c *catalog.Catalog, queries []Stored) (names []string) {
	j := judge{planner: plan.New(0), catalog: c}
	for _, q := range queries {
		if p, err := j.plan(q.SQL, "pg_catalog"); err == nil && !q.Materialized && p.Definition != "" {
			names = append(names, q.Name)
		}
	}
	return names
}

func (j judge) frozenViews(queries []Stored) (lines []string) {
	for _, q := range queries {
		if !q.Materialized {
			continue
		}
		switch p, err := j.plan(q.SQL, append([]string{"public"}, j.catalog.Schemas...)...); {
		case err != nil:
		case p.Has(effect.Sharded):
			lines = append(lines, q.Name+": its query reaches a sharded table")
		case p.HasAny(effect.ReadsStatistics, effect.ListsSequences) || p.Gathers():
			lines = append(lines, q.Name+": its query reads one shard's statistics")
		}
	}
	return lines
}

// ownClocks has the triggers that would be refused on a transaction's second shard.
func (j judge) ownClocks() (lines []string) {
	spread := map[catalog.Name]bool{}
	for _, r := range j.catalog.Relations {
		for _, hook := range r.Hooks {
			spread[hook.Trigger] = spread[hook.Trigger] || r.Key != ""
		}
	}
	for i := range j.catalog.Functions {
		f := &j.catalog.Functions[i]
		if len(f.Params) == 0 && spread[catalog.Name{Schema: f.Schema, Name: f.Name}] && j.planner.ReadsOwnClock(plan.Scope{Catalog: j.catalog}, f) {
			lines = append(lines, fmt.Sprintf("the trigger function %s.%s: it reads its own shard's time, until you create it again", f.Schema, f.Name))
		}
	}
	return lines
}
