package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/sqlerr"
)

// This file has what package merge needs of the planner.

// MayMerge reports whether a statement that Route refuses may run in several steps instead.
func (p *Plan) MayMerge() bool {
	explainsTiedWrite := p.Has(effect.WritesIfAnalyzed) && p.Has(effect.LeavesTies)
	return (p.Tag == "SELECT" || p.Tag == "EXPLAIN" && !explainsTiedWrite) && p.Kind == Query &&
		!p.Has(effect.ReadsStatistics) && !p.Gathers() &&
		!p.HasAny(effect.Writes, effect.Opaque, effect.Dynamic, effect.SessionLock, effect.AddressesRows) && len(p.Settings) == 0 && !p.namesUsersType()
}

// namesUsersType is true of a query that could tell that gathered values have lost their domain or row type.
func (p *Plan) namesUsersType() bool { return p.Has(effect.AsksType) && p.Has(effect.UserTypes) }

// isTotal is true of an aggregate whose type is the same for a domain and its base type.
func isTotal(node *pg.Node) bool {
	name := ast.NameOf(node.GetFuncCall().GetFuncname()).Builtin()
	return name == "count" || name == "sum" || name == "avg"
}

var errTypeOf = sqlerr.Unsupported("pg_typeof in a query that combines users' types or whole rows of several shards",
	"Ask for the type in a query with one key, or with no ORDER BY, LIMIT, aggregate or join.")

// Scatters reports whether some keys could route a query to several shards.
func (p *Plan) Scatters() bool { return p.placement.scatters }

// IsBuiltinAggregate reports whether PostgreSQL has an aggregate or a window function of that name.
func IsBuiltinAggregate(name string) bool { return naming.AggregateFunctions[name] }

// Functions returns the users' functions that a call may mean.
func (p *Planner) Functions(scope Scope, call *pg.FuncCall) []*catalog.Function {
	return naming.New(p.cache.indexOf(scope.Catalog), scope).Candidates(ast.NameOf(call.GetFuncname()))
}

// Meanings returns all the users' relations that a name may mean.
func (p *Planner) Meanings(scope Scope, name *pg.RangeVar) []*catalog.Relation {
	return naming.New(p.cache.indexOf(scope.Catalog), scope).Meanings(name)
}

// Varies reports whether an expression may give another value each time that it is evaluated.
func (p *Planner) Varies(scope Scope, expression proto.Message) bool {
	return newVariation(naming.New(p.cache.indexOf(scope.Catalog), scope)).within(expression)
}

// ReturnsSet reports whether an output may give several rows for one.
func (p *Planner) ReturnsSet(scope Scope, output *pg.Node) bool {
	return p.cache.indexOf(scope.Catalog).ReturnsSet(output)
}

// Parse returns the tree of a text that has one statement.
func (p *Planner) Parse(sql string) (*pg.Node, error) { return p.parser.Parse(sql) }
