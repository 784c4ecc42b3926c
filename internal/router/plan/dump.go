package plan

import "zoneproof/internal/sql/effect"

const beginDump = "begin_dump"

// dumpPlan is that of SELECT zoneproof.begin_dump(), which every shard runs.
func dumpPlan() *Plan {
	return &Plan{Kind: Query, Tag: "SELECT", Name: beginDump, placement: placement{everywhere: true}, Effects: effect.Of(effect.Opaque)}
}

// BeginsDump is true of SELECT zoneproof.begin_dump().
func (p *Plan) BeginsDump() bool { return p.Kind == Query && p.Name == beginDump }

// CopiesTable is true of a COPY TO that the router merges no query for. It never does for one shard's unsharded tables.
func (p *Plan) CopiesTable(oneShard bool) bool {
	c := p.Copy()
	return c != nil && !c.From && (c.Query == nil || oneShard && !p.Has(effect.Sharded)) && !p.Has(effect.Writes)
}
