package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/effect"
)

const (
	// maxDrivers is how many tables are tried as the driver of a scatter.
	maxDrivers = 8
	// Parsing users' code counts as steps too. A longer statement in it counts as dynamic SQL.
	maxCodeTokens = 20_000
	stepsPerParse = 500
	stepsPerToken = 16
)

// analysis is the state of analyzing one query.
type analysis struct {
	*finding.Findings
	code code
	// Each of these follows one thing that the query may use.
	objects    objectUses
	system     systemUses
	statistics statisticsUses
	copies     copyUses
	draws      drawUses
	locks      lockUses
	indexes    indexUses
	stored     storedValues

	statement *Statement
	plan      *Plan
	// frame is the code that the query is in, if any.
	frame *frame
	// subqueries counts those in expressions that it is inside.
	subqueries int
	// locking is set within the FROM of a query that locks its rows.
	locking bool

	// arrayQueries are the subqueries whose rows become an array.
	arrayQueries []*pg.SelectStmt
	// functionItems has the alias, or nil, of each function in FROM.
	functionItems []*pg.Alias
	// inserted is the key of the rows that the statement itself inserts, if it is an INSERT.
	inserted confine.Slot
	// onlySetting is the name that a query of pg_settings asks for.
	onlySetting string
}

func newAnalysis(r *reader, n naming.Names, s *Statement, plan Plan) *analysis {
	found := finding.New(n, s.text(), &r.steps)
	found.Set = plan.Effects
	if r.session.Index == nil {
		r.session = n
	}
	a := &analysis{Findings: found, code: code{found, r}, locks: lockUses{found}, indexes: indexUses{Findings: found}, statement: s, plan: &plan}
	a.objects, a.system = objectUses{Findings: found, plan: &plan}, systemUses{Findings: found, objects: &a.objects}
	a.statistics, a.copies = statisticsUses{Findings: found, plan: &plan}, copyUses{found, &plan}
	a.draws = drawUses{divider{found, a.code, s}, &plan}
	return a
}

// enter makes the query one of some code, or of none.
func (a *analysis) enter(f *frame) { a.frame, a.objects.frame, a.InCode = f, f, f != nil }

func analyze(n naming.Names, s *Statement, plan Plan, node *pg.Node) (*Plan, error) {
	a := newAnalysis(new(reader), n, s, plan)
	a.AddIf(plan.Kind != Query, effect.OneShard)
	a.onlySetting = onlySetting(node.GetSelectStmt())
	result := a.query(node, nil)
	if a.Err != nil {
		return nil, a.Err
	}
	if a.Has(effect.SessionLock) {
		a.locks.checkApart(node)
	}
	a.AddIf(a.system.catalogs > 0 && len(a.Needs) > 0 && !a.PerShard && givesCatalogNumber(result.Columns), effect.GivesOwnNumber)
	a.system.placeRowVersions(node)
	a.place(result.Drivers)
	if plan.Kind == Query {
		a.plan.placement.sourcing = sourcingOf(a.Findings, node)
	}
	return a.finish()
}

// finish returns the plan, with all the effects that were found.
func (a *analysis) finish() (*Plan, error) {
	a.plan.placement.foresight = a.foresee()
	a.concludeZone()
	a.concludeClock()
	a.concludeCalls()
	a.AddIf(a.Names.Interleaved != nil && a.HasAny(effect.Dynamic, effect.Declared, effect.Fetches), effect.DrawsUnnamed)
	a.plan.Effects = a.Set
	return a.plan, a.Err
}

// query analyzes a statement that gives rows.
func (a *analysis) query(node *pg.Node, outer *confine.Namespace) confine.RowSource {
	switch n := node.GetNode().(type) {
	case *pg.Node_SelectStmt:
		return a.selectRows(n.SelectStmt, outer)
	case *pg.Node_InsertStmt:
		return a.insert(n.InsertStmt, outer)
	case *pg.Node_UpdateStmt:
		return a.change(n.UpdateStmt, n.UpdateStmt.GetFromClause(), n.UpdateStmt.GetTargetList(), outer)
	case *pg.Node_DeleteStmt:
		return a.change(n.DeleteStmt, n.DeleteStmt.GetUsingClause(), nil, outer)
	case *pg.Node_MergeStmt:
		return a.merge(n.MergeStmt, outer)
	case *pg.Node_DoStmt:
		a.code.do(n.DoStmt)
		return confine.RowSource{}
	case *pg.Node_RefreshMatViewStmt:
		a.refresh()
		return confine.RowSource{}
	}
	a.walk(confine.NewLevel(outer), node)
	return confine.RowSource{}
}

// place has each feature conclude, and then gives the plan its placement.
func (a *analysis) place(drivers []confine.Slot) {
	watchDDL(a.Findings)
	a.CheckShadows()
	a.locks.checkSessionLock(a.plan.Kind)
	a.copies.placeCopies()
	if a.stored.doubtful && a.stored.stores {
		a.Add(effect.OneShard, effect.LeavesTies) // nor may a query be split off it, which each shard would run
	}
	a.system.placeTableOIDs()
	a.objects.placeObjects()
	a.statistics.checkStatistics()
	checkDynamic(a.Findings)
	if a.Has(effect.Recalls) && !a.Has(effect.Advances) && a.plan.Tag != "COPY" { // an earlier statement may have drawn on another backend
		a.Refuse(refusedFunction("currval"))
	}
	if a.plan.Kind == Declare && len(a.Settings) > 0 {
		a.Refuse(errSetConfig)
	}
	placer{a.Findings, a.plan}.place(drivers, a.inserted, &a.indexes)
}
