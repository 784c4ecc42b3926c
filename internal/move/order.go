package move

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// parentsFirst shards the parents of a table that has several before that table is made. Afterwards
// neither could be, since a child is placed as all its parents are. It holds back the statements
// from the first such table until the tables have been placed.
type parentsFirst struct {
	yield func(*statement) bool
	held  []*statement
	// parents are those of each table so far.
	parents map[relation][]relation
}

type relation struct{ schema, name string }

func relationOf(v *pg.RangeVar) relation { return relation{v.GetSchemaname(), v.GetRelname()} }

func (p *parentsFirst) take(st *statement) bool {
	table := st.tree.GetCreateStmt()
	for _, parent := range table.GetInhRelations() {
		child := relationOf(table.GetRelation())
		p.parents[child] = append(p.parents[child], relationOf(parent.GetRangeVar()))
	}
	switch {
	case p.held == nil && len(table.GetInhRelations()) < 2:
		return p.yield(st)
	case strings.HasPrefix(st.sql, shardTable):
		p.held = slices.Insert(p.held, p.placeFor(st), st)
	case st.followsTables():
		return p.flush() && p.yield(st)
	default:
		p.held = append(p.held, st)
	}
	return true
}

func (p *parentsFirst) flush() bool {
	held := p.held
	p.held = nil
	return !slices.ContainsFunc(held, func(st *statement) bool { return !p.yield(st) })
}

// placeFor puts a call of shard_table before the first table with several parents that descends from its own.
func (p *parentsFirst) placeFor(call *statement) int {
	var parsed, named statement
	parsed.parse(call.sql + ";")
	args := parsed.tree.GetSelectStmt().GetTargetList()
	if len(args) == 1 {
		args = args[0].GetResTarget().GetVal().GetFuncCall().GetArgs()
	}
	if len(args) != 2 || !named.parse("COPY "+args[0].GetAConst().GetSval().GetSval()+" TO STDOUT;") {
		return len(p.held)
	}
	root := relationOf(named.tree.GetCopyStmt().GetRelation())
	for i, st := range p.held {
		if table := st.tree.GetCreateStmt(); len(table.GetInhRelations()) > 1 && p.descends(relationOf(table.GetRelation()), root) {
			return i
		}
	}
	return len(p.held)
}

func (p *parentsFirst) descends(table, root relation) bool {
	seen := map[relation]bool{}
	for open := []relation{table}; len(open) > 0; open = open[1:] {
		if !seen[open[0]] {
			seen[open[0]], open = true, append(open, p.parents[open[0]]...)
		}
	}
	return seen[root]
}
