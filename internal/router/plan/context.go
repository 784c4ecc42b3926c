package plan

import (
	"slices"
	"strings"

	"zoneproof/internal/builtin"
	"zoneproof/internal/catalog"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
)

// noteClass takes a call of a built-in that nothing is gathered for. A shard would refuse most
// of those that this does, but not one that gives a set or a record.
func (u *statisticsUses) noteClass(name string) {
	switch builtin.ClassOf(name) {
	case builtin.Given:
		u.Add(terse.Choose(builtin.NeedsOf(name) == builtin.Query, effect.ReadsQueryText, effect.AsksFacts))
	case builtin.OfOneShard:
		u.Ungathered = name
	case builtin.OfShardZero:
		u.AddIf(u.InCode, effect.NeedsHome)
		u.serverFact = name
	case builtin.Other:
	}
}

// Needs says what a statement's context must have. If this misses something, the shard refuses the statement.
func (p *Plan) Needs(under *catalog.Catalog) (needs builtin.Needs) {
	stored := p.storedCalls(under)
	needs = builtin.NeedsOf(stored...) |
		terse.Choose(p.Kind == DDL || p.HasAny(effect.Dynamic, effect.Declared), builtin.AnyGiven, 0) |
		terse.Choose(p.Has(effect.AsksFacts), builtin.Facts, 0) | terse.Choose(p.Has(effect.ReadsQueryText), builtin.Query, 0)
	if needs != 0 && p.Has(effect.Defers) {
		needs |= builtin.Defers
	}
	counters := func(use gatheredUse) bool { return strings.HasPrefix(use.name, "pg_stat") && !use.source.OfSessions() }
	switch {
	case p.Has(effect.AsksEachShard):
		needs |= builtin.OwnAnswers
	case slices.ContainsFunc(p.gathered, counters) && !slices.ContainsFunc(stored, describesOneShard):
		needs |= builtin.OwnCounters
	}
	return needs
}

// storedCalls returns those of the catalog's that a statement may reach.
func (p *Plan) storedCalls(under *catalog.Catalog) []string {
	writes, makesValues := p.MayWrite() && p.Kind != Fetch && p.Kind != Close, p.Has(effect.UserTypes)
	switch stored := under.StoredCalls; {
	case p.Kind == Maintenance || p.Kind == Lock || !writes && !makesValues:
		return nil
	case stored == nil:
		return []string{"current_query", "txid_current"}
	case !writes:
		return stored.ByValues
	default:
		return slices.Concat(stored.ByWrites, stored.ByValues)
	}
}
