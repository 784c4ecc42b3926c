package plan

import (
	"slices"
	"strings"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/effect"
)

// definersKey is no statement's text or shape.
const definersKey = "\x00definers"

// DefinerMayLockCopies reports whether a role could have another lock a reference table's rows, by calling any function at all.
// Dynamic SQL may do so under any search_path, so a name means whatever it does in some schema.
func (p *Planner) DefinerMayLockCopies(under *catalog.Catalog, role string) bool {
	key := Scope{Catalog: under, Role: role}
	known := p.cache.get(key, definersKey)
	if known == nil {
		schemas := make([]string, len(under.Schemas))
		for i, schema := range under.Schemas {
			schemas[i] = pgsql.Identifier(schema)
		}
		names := naming.New(p.cache.indexOf(under), Scope{SearchPath: strings.Join(schemas, ", "), Role: role})
		known = new(Plan)
		known.Effects.AddIf(slices.ContainsFunc(under.Functions, func(f catalog.Function) bool {
			return f.Definer != "" && f.Definer != role && !locksNoCopies(names, &f)
		}), effect.LocksCopies)
		p.cache.put(key, definersKey, known)
	}
	return known.Has(effect.LocksCopies)
}

// locksNoCopies is true only of a function that has been read in full, with all that it runs.
func locksNoCopies(names naming.Names, f *catalog.Function) bool {
	r := new(reader)
	a := newAnalysis(r, names, &Statement{}, Plan{})
	e := r.effectsOf(codeKeyOf(names, f, nil), func() *finding.Effects { return a.code.functionFrame(f).read(f.Body) })
	return f.Body != "" && e.Err == nil && e.Refusal == nil && r.steps <= finding.MaxSteps &&
		!e.HasAny(effect.LocksCopies, effect.WritesCopies, effect.Dynamic, effect.Declared, effect.Fetches, effect.UnknownRelation)
}
