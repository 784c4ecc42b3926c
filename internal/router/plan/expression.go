package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/builtin"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/router/plan/pick"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
)

// walk finds the subqueries and calls in expressions.
func (a *analysis) walk(n *confine.Namespace, nodes ...*pg.Node) {
	for _, node := range nodes {
		a.visit(n, node)
	}
}

func (a *analysis) visit(n *confine.Namespace, message proto.Message) {
	switch node := message.(type) {
	case *pg.Node:
		if node == nil || node.GetAConst() != nil {
			a.noteTimeString(node)
			return
		}
	case *pg.TypeCast:
		a.noteCast(node)
	case *pg.CoalesceExpr:
		if isSharedClock(node) {
			a.Add(effect.SharedClock)
			return
		}
	case *pg.ParamRef:
		a.frame.noteParam(a, node)
		return
	case *pg.SelectStmt:
		a.visitSubquery(n, node)
		return
	case *pg.ColumnRef:
		a.visitColumn(n, node)
		return
	case *pg.A_Indirection:
		for _, field := range node.GetIndirection() {
			a.call(n, ast.Name{Name: field.GetString_().GetSval()}, nil)
		}
	case *pg.FuncCall:
		if pick.TakesAddress(node) {
			return
		}
		defer a.call(n, ast.NameOf(node.GetFuncname()), node) // once its arguments have been walked
	case *pg.A_Expr:
		defer a.noteTest(node) // once its operands have been walked
		a.code.runOperators(n, node)
	case *pg.SubLink, *pg.CaseExpr:
		a.code.runOperators(n, node)
	case *pg.SQLValueFunction:
		if isClockValue(node) {
			a.readClock(false)
		}
	case *pg.RangeFunction:
		a.noteClockInFrom(node)
	case *pg.WindowDef:
		n.Windows = append(n.Windows, node)
	case *pg.JsonAggConstructor, *pg.GroupingFunc:
		a.Aggregate(n, nil)
	case *pg.TypeName:
		a.AddIf(strings.HasPrefix(ast.NameOf(node.GetNames()).Builtin(), "reg"), effect.PrefersHome)
		a.code.runFunctions(n, ast.NameOf(node.GetNames()), nil)
		if name := ast.NameOf(node.GetNames()); name.Schema != ast.SystemSchema && confine.KeyTypes[name.Builtin()] == "" {
			a.Add(effect.UserTypes)
		}
	case *pg.CurrentOfExpr:
		a.Add(effect.OneShard)
	}
	a.visitChildren(n, message)
	a.noteVisited(n, message)
}

// noteVisited follows the walk of a node's children.
func (a *analysis) noteVisited(n *confine.Namespace, message proto.Message) {
	a.noteMadeTime(n, message)
	a.objects.noteObjects(n, message)
}

func (a *analysis) visitChildren(n *confine.Namespace, message proto.Message) {
	a.noteArrayQuery(message)
	inTest := a.stored.inTest
	a.stored.inTest = inTest || isTest(message)
	ast.EachChild(message, func(child proto.Message) {
		if !isTextIn(a, message, child) {
			a.visit(n, child)
		}
	})
	a.stored.inTest = inTest
}

func (a *analysis) noteTest(test *pg.A_Expr) {
	a.system.noteTableTest(test)
	a.system.noteVersionTest(test)
}

func (a *analysis) noteCast(cast *pg.TypeCast) {
	a.noteTimeCast(cast)
	a.system.noteTableName(cast)
}

func (a *analysis) visitColumn(n *confine.Namespace, ref *pg.ColumnRef) {
	name := ast.NameOf(ref.GetFields())
	if confine.SystemColumns[name.Name] {
		a.system.noteSystemColumn(n, name)
	}
	a.statistics.readShardsColumn(name.Name)
	a.objects.noteNumberColumn(n, ref)
	a.system.noteVersionColumn(n, ref)
	if _, owner := a.Resolve(n, ref); a.frame.noteVariable(a, n, ref) || owner != nil || name == (ast.Name{}) {
		return
	}
	a.Add(effect.UserTypes) // it may be a whole row
	// t.f means f(t) if t has no such column
	if name.Schema != "" && !confine.SystemColumns[name.Name] {
		a.call(n, ast.Name{Name: name.Name}, nil)
		a.noteScalarField(name)
		a.noteMadeTime(n, ref)
	}
}

// call notes what a function does. The node is nil for the notation x.f.
func (a *analysis) call(n *confine.Namespace, name ast.Name, node *pg.FuncCall) {
	plain := name.Builtin()
	a.system.noteSystemField(name.Name)
	aggregate, volatile := a.code.runFunctions(n, name, node.GetArgs())
	if node.GetOver() == nil && (aggregate || naming.AggregateFunctions[plain] || node.GetAggStar() || node.GetAggDistinct()) {
		a.Aggregate(n, node)
	}
	a.AddIf(naming.VolatileFunctions[plain], effect.Varies)
	// Below the top level, PostgreSQL may call it once for all rows.
	if (volatile || naming.VolatileFunctions[plain]) && n.Outer != nil {
		a.Add(effect.OneShard)
	}
	if own := a.Names.Own(name); node != nil && routerFunctions[own] != "" {
		a.Refuse(misusedRouterFunction(own))
	} else if node != nil || plain != "set_config" {
		a.callBuiltin(plain, node.GetArgs())
	}
	a.statistics.noteStatisticsCall(plain, node)
	a.noteTimeCall(name, node)
	noteInternalCall(a.Findings, name, node)
	switch plain {
	case "setval":
		a.Add(effect.CallsSetval)
		a.draws.checkSetval(node.GetArgs())
	case "pg_input_is_valid", "pg_input_error_info":
		a.code.runNamedType(n, node.GetArgs())
	}
	switch a.Names.Own(name) {
	case "set_config": // what PostgreSQL's own is made of
		a.Refuse(errSetConfig)
	case "next_identity":
		a.Add(effect.NeedsHome, effect.Writes, effect.Draws, effect.UsesHomeSequence)
	case "setval":
		a.Add(effect.Writes, effect.SetsSequence, effect.CallsSetval)
		a.draws.noteOrder("setval", nil) // of any sequence
	case checksClock:
		a.Add(effect.HiddenClock)
	case checksStatementClock:
		a.Add(effect.ChecksClock, effect.AsksStart)
	case checksSharedClock:
		a.Add(effect.SharedClock)
	}
	a.AddIf(queryFunctions[name.Name], effect.Dynamic, effect.Undeclarable)
}

func (a *analysis) callBuiltin(name string, args []*pg.Node) {
	a.locks.noteAdvisoryLock(name)
	a.AddIf(a.InCode && primaryFunctions[name], effect.NeedsPrimary)
	if (homeWriters[name] || homeReaders[name]) && strings.HasPrefix(name, "lo") { // a large object
		a.Add(effect.Unsharded)
	}
	a.AddIf(name == "pg_typeof" && !slices.ContainsFunc(args, isTotal), effect.AsksType)
	a.AddIf(name == "currval" || name == "lastval", effect.Recalls)
	a.AddIf(name == "nextval", effect.Advances, effect.Draws)
	a.AddIf(name == "statement_timestamp", effect.AsksStart)
	a.AddIf(name == "pg_listening_channels", effect.Unsharded)
	a.AddIf(name == "pg_show_all_settings", effect.SeesWatch)
	a.draws.noteOrder(name, args)
	switch inCode := a.InCode; {
	case name == "set_config" && len(args) == 3:
		a.setConfig(args)
	case name == "pg_notify" && inCode:
		a.Add(effect.CodeWrites, effect.PrefersHome, effect.AsksPID, effect.Notifies)
	case name == "pg_notify":
		a.Add(effect.Writes, effect.OneShard, effect.PrefersHome, effect.AsksPID, effect.Notifies)
	case inCode && harmlessInCode[name]:
		a.AddIf(homeWriters[name], effect.PrefersHome)
		a.AddIf(name == "nextval" && !a.Names.IsInterleaved(args), effect.DrawsAtHome)
	case refusedFunction(name) != nil:
		a.Refuse(refusedFunction(name))
	case homeWriters[name]:
		a.Add(effect.NeedsHome, effect.Writes)
	case homeReaders[name]:
		a.Add(effect.NeedsHome)
	case name == "statement_timestamp" && inCode && a.frame.written:
		a.Add(effect.ChecksClock, effect.StatementClock)
	case isClockCall(name):
		a.readClock(name != "statement_timestamp")
	case name == "pg_backend_pid":
		a.Add(effect.OneShard, effect.PrefersHome)
	case builtin.GivesTransactionID(name):
		a.Add(effect.NamesTransaction)
		a.AddIf(a.InStatement() && a.plan.Tag == "SELECT", effect.OneShard) // it would count as a write on each
	case readsCatalog(name):
		a.Add(effect.PrefersHome)
	}
}
