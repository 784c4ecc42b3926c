package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/rewrite"
	"zoneproof/internal/terse"
)

// division says how an INSERT whose rows belong to several shards becomes one for
// each. A VALUES list is cut up. Any other source is run whole by each shard, which
// keeps its own rows, so it must read no table and give the same keys everywhere.
type division struct {
	// listed is set for a VALUES list. The placement's one group then has each row's key.
	listed bool
	// key is the key's place among a row's values.
	key     int
	keyType catalog.KeyType
	// numbered is set if RETURNING can't be matched with the given rows by counting.
	numbered bool
	// untyped has an entry for each of a SELECT's outputs, if any is a bare string
	// or NULL. Those take their type from the table, which a subquery would prevent.
	untyped []bool
	// width is the number of those outputs.
	width   int
	serials *Serials
	// logging is set if its AFTER trigger is one for which shards may take turns.
	logging *rewrite.Logging
}

// Divided reports whether a route with several shards calls for [Plan.Divide].
func (p *Plan) Divided() bool { return p.placement.division != nil && p.Tag == "INSERT" }

// planInsert adds a division to the plan of an INSERT that one shard may not do for.
func planInsert(n naming.Names, s *Statement, node *pg.Node) (*Plan, error) {
	plan, err := analyze(n, s, Plan{Kind: Query, Tag: "INSERT"}, node)
	if err != nil {
		return nil, err
	}
	stmt, place := node.GetInsertStmt(), &plan.placement
	source := stmt.GetSelectStmt().GetSelectStmt()
	oneKey := place.refusal == nil && !slices.ContainsFunc(place.groups, func(g keyGroup) bool { return len(g.values) > 1 || g.values[0].Array })
	if oneKey && !mayDrawAtHome(n, plan, stmt) || source == nil || stmt.GetWithClause() != nil || !layoutOfInsert(s.SQL).found() {
		return plan, nil
	}
	a := newAnalysis(new(reader), n, s, Plan{})
	a.insert(stmt, nil)
	a.CheckShadows()
	table := a.Relation(stmt.GetRelation())
	if a.Err != nil || a.Refusal != nil || table == nil || table.Key == "" || a.strays(table) != nil {
		return plan, nil
	}
	if place.division = a.draws.divide(stmt, table, place); place.division != nil {
		a.draws.plan, a.Exact = plan, !place.forShape
		placer{a.Findings, plan}.noteOrigins()
		if place.division.serials = a.draws.serialsOf(stmt, table); oneKey && !plan.ComputesAtHome() {
			place.division = nil
			return plan, nil
		}
		place.division.logging = a.code.loggingOf(table, stmt)
		plan.Effects.Add(effect.KeyParams) // a share's parameters keep the types that they have in the whole
	}
	return plan, nil
}

// mayDrawAtHome spares nearly every INSERT of one key a second analysis. A lone row of VALUES may stand for several.
func mayDrawAtHome(n naming.Names, plan *Plan, stmt *pg.InsertStmt) bool {
	table, err := n.Relation(stmt.GetRelation())
	return err == nil && plan.Has(effect.Draws) && table != nil && table.Key != "" && !slices.ContainsFunc(stmt.GetSelectStmt().GetSelectStmt().GetValuesLists(), func(row *pg.Node) bool { return n.ReturnsSet(row) }) &&
		slices.ContainsFunc(table.Defaults, func(d catalog.Default) bool { return d.Column != table.Key && !d.Clock })
}

// ComputesAtHome reports whether an INSERT needs values from shard 0, and so must be divided even for one other shard.
func (p *Plan) ComputesAtHome() bool {
	return p.Divided() && p.Serials() != nil && p.Serials().Computed.AtHome
}

// ListedRows counts the rows of a divided INSERT's VALUES list.
func (p *Plan) ListedRows() int { return len(p.placement.groups[0].values) }

// divider finds how the rows of an INSERT's source belong to shards.
type divider struct {
	*finding.Findings
	code      code
	statement *Statement
}

func (v *divider) divide(stmt *pg.InsertStmt, table *catalog.Relation, place *placement) *division {
	source, events := stmt.GetSelectStmt().GetSelectStmt(), catalog.Insert
	if assigned := stmt.GetOnConflictClause().GetTargetList(); len(assigned) > 0 {
		if events += catalog.Update; mayCascade(v.Names, table, assigned) && cascadesToWhole(v.Names, table, map[*catalog.Hook]bool{}) {
			return nil
		}
	}
	d := &division{key: position(scan{relation: table}, table.Key, stmt.GetCols(), stmt.GetOverride()), keyType: table.KeyType}
	if d.key < 0 || firesOnce(table, events) {
		return nil
	}
	if rows := source.GetValuesLists(); len(rows) > 0 {
		maySkip := slices.ContainsFunc(table.Hooks, func(h catalog.Hook) bool { return h.SQL == "" && h.Spans == "" })
		d.listed, d.numbered = true, len(stmt.GetReturningList()) > 0 && (maySkip || stmt.GetOnConflictClause() != nil)
		return terse.Choose(place.refusal == nil && IsBareList(source) && len(place.groups[0].values) == len(rows), d, nil)
	}
	mayLack := len(stmt.GetCols()) == 0 && d.key > 0 && slices.ContainsFunc(table.Defaults, func(x catalog.Default) bool { return x.Column == table.Key })
	if width, exact := ast.WidthOf(source); d.key >= width && (exact || mayLack) {
		return nil // the key is left to its default, or only a shard can tell
	}
	d.numbered, d.width = len(stmt.GetReturningList()) > 0, len(source.GetTargetList())
	if !v.sameEverywhere(source, d.key) || !d.findUntyped(source) {
		return nil
	}
	if place.refusal != nil {
		if place.groups = nil; !slices.ContainsFunc(source.GetTargetList(), mayExpand) {
			if keys := v.keysOf(source, d.key); keys != nil {
				place.groups = []keyGroup{{table.KeyType, keys}}
			}
		}
	}
	return d
}

// IsBareList reports whether a VALUES list has no other clause.
func IsBareList(stmt *pg.SelectStmt) bool {
	clauses := 0
	ast.EachChild(stmt, func(proto.Message) { clauses++ })
	return clauses == len(stmt.GetValuesLists())
}

// sameEverywhere reports whether a query that reads no users' table gives every shard the
// same rows. An output that only lands in a column other than the key may differ.
func (v *divider) sameEverywhere(source *pg.SelectStmt, key int) bool {
	alone := newAnalysis(v.code.reader, v.Names, v.statement, Plan{})
	if alone.selectRows(source, nil); alone.HasAny(effect.PrefersHome, effect.Opaque) {
		return false
	}
	free, limited := map[proto.Message]bool{}, source.GetLimitCount() != nil || source.GetLimitOffset() != nil
	if targets := source.GetTargetList(); !slices.ContainsFunc(targets, ast.IsStarTarget) &&
		len(source.GetSortClause())+len(source.GetDistinctClause())+len(source.GetGroupClause()) == 0 {
		for i, target := range targets {
			// A subquery may run once for all rows, and a set's size decides which rows a LIMIT keeps.
			free[target] = i != key && !ast.HasSubquery(target) && (!limited || !v.Names.ReturnsSet(target))
		}
	}
	same, keyIsSet := true, key < len(source.GetTargetList()) && v.Names.ReturnsSet(source.GetTargetList()[key])
	varies := newVariation(v.Names)
	var visit func(node proto.Message, mayDiffer bool)
	visit = func(node proto.Message, mayDiffer bool) {
		mayDiffer = (mayDiffer || free[node]) && !v.Names.SpansRows(node, keyIsSet)
		same = same && (mayDiffer || !varies.at(node))
		if call, ok := node.(*pg.FuncCall); ok && !mayDiffer {
			name := ast.NameOf(call.GetFuncname())
			same = same && !backendFunctions[name.Builtin()] && v.Names.Own(name) == ""
		}
		ast.EachChild(node, func(child proto.Message) { visit(child, mayDiffer) })
	}
	visit(source, false)
	return same
}

// findUntyped reports whether the places of all such outputs are known.
func (d *division) findUntyped(source *pg.SelectStmt) bool {
	targets := source.GetTargetList()
	untyped := make([]bool, len(targets))
	for i, target := range targets {
		untyped[i] = ast.IsUntyped(target.GetResTarget().GetVal())
	}
	// DISTINCT makes them text, but DISTINCT ON doesn't.
	if distinct := source.GetDistinctClause(); !slices.Contains(untyped, true) || len(distinct) > 0 && distinct[0].GetNode() == nil {
		return true
	}
	d.untyped = untyped
	return d.key < len(targets) && !slices.ContainsFunc(targets, ast.IsStarTarget)
}

// mayExpand reports whether an output is a star over anything but the FROM clause.
func mayExpand(target *pg.Node) bool {
	return ast.IsStarTarget(target) && target.GetResTarget().GetVal().GetColumnRef() == nil
}

// keysOf returns constants that include the values of a query's output, or nil. It knows
// the forms that drivers send, so that those go only to the shards that have rows.
func (v *divider) keysOf(source *pg.SelectStmt, output int) []confine.Constant {
	targets, from := source.GetTargetList(), source.GetFromClause()
	switch {
	case len(targets) == 1 && len(from) == 1 && ast.IsStarTarget(targets[0]):
		return v.keysOfItem(from[0], func([]*pg.Node) int { return output })
	case output >= len(targets) || slices.ContainsFunc(targets, ast.IsStarTarget):
		return nil
	}
	value := targets[output].GetResTarget().GetVal()
	if cast := value.GetTypeCast(); cast != nil {
		return confine.WithCast(v.keysOfValue(cast.GetArg(), from), confine.KeyTypeOf(cast.GetTypeName(), false))
	}
	return v.keysOfValue(value, from)
}

func (v *divider) keysOfValue(value *pg.Node, from []*pg.Node) []confine.Constant {
	if arrays := v.Names.Unnested(value); len(arrays) == 1 {
		return v.Text.Constants(arrays[0], true)
	}
	name := ast.NameOf(value.GetColumnRef().GetFields()).Name
	if len(from) != 1 || name == "" {
		return nil
	}
	return v.keysOfItem(from[0], func(columns []*pg.Node) int {
		return slices.IndexFunc(columns, func(c *pg.Node) bool { return c.GetString_().GetSval() == name })
	})
}

// keysOfItem reads a column of a VALUES list or of unnest, which it finds by their alias.
func (v *divider) keysOfItem(item *pg.Node, find func(columns []*pg.Node) int) []confine.Constant {
	if sub := item.GetRangeSubselect(); sub != nil {
		var cells []*pg.Node
		i := find(sub.GetAlias().GetColnames())
		for _, row := range sub.GetSubquery().GetSelectStmt().GetValuesLists() {
			if values := row.GetList().GetItems(); i >= 0 && i < len(values) && !slices.ContainsFunc(values, ast.IsStar) {
				cells = append(cells, values[i])
			} else {
				return nil
			}
		}
		return v.Text.AllConstants(cells)
	}
	function := item.GetRangeFunction()
	if len(function.GetFunctions()) != 1 {
		return nil
	}
	arrays, i := v.Names.Unnested(function.GetFunctions()[0].GetList().GetItems()[0]), find(function.GetAlias().GetColnames())
	if i < 0 || i >= len(arrays) || slices.ContainsFunc(arrays[:i], mayHoldRows) {
		return nil
	}
	return v.Text.Constants(arrays[i], true)
}

var scalarTypes = terse.SetOf(`bool bytea date float4 float8 inet int2 int4 int8 jsonb text timestamptz timetz uuid`)

// mayHoldRows is true of an array that unnest may turn into several columns.
func mayHoldRows(array *pg.Node) bool {
	name := ast.NameOf(array.GetTypeCast().GetTypeName().GetNames())
	return !scalarTypes[name.Builtin()] && (name.Schema != ast.SystemSchema || strings.HasPrefix(name.Name, "pg_"))
}

// routeDivided routes an INSERT that was refused a single shard.
func (p *Plan) routeDivided(empty keySet, refusal error) (Route, error) {
	place, keys := &p.placement, empty
	switch readable := len(place.groups) > 0 && keys.addGroups(place.groups); {
	case !readable && place.division.listed:
		return Route{}, refusal
	case !readable:
		return Route{Target: AllShards, Basis: owners.Basis{Rows: owners.EveryRow}}, nil
	}
	route := p.routeTo(&keys)
	if group := place.groups[0]; place.division.listed {
		route.Rows = make([]int, len(group.values))
		for i := range group.values {
			key := empty
			key.addConstant(&group.values[i], group.keyType)
			route.Rows[i] = terse.Choose(key.found, key.shard, route.Shards[0]) // where a NULL is rejected first
		}
	}
	return route, nil
}
