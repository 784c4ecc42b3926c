package plan

import (
	"strings"

	"zoneproof/internal/sql/effect"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

func classify(n naming.Names, s *Statement, node *pg.Node) (*Plan, error) {
	if plan := planLogged(s.SQL, ast.Unwrap(node)); plan != nil {
		return plan, nil
	}
	if plan, err := planFromQuery(n, ast.Unwrap(node)); plan != nil || err != nil {
		return plan, err
	}
	switch stmt := ast.Unwrap(node).(type) {
	case *pg.SelectStmt:
		if plan, err := planLoneCall(n, s, stmt); plan != nil || err != nil {
			return plan, err
		}
		plan, err := planSelect(n, s, node)
		if err == nil {
			plan.loose = s.looseLiterals(stmt)
		}
		return planDirect(n, s, stmt, plan, err)
	case *pg.InsertStmt:
		return planInsert(n, s, node)
	case *pg.CopyStmt:
		return planCopy(n, s, stmt)
	case *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt:
		return analyze(n, s, Plan{Kind: Query, Tag: strings.ToUpper(strings.TrimSuffix(ast.TypeName(stmt), "Stmt"))}, node)
	case *pg.ExplainStmt:
		return planExplain(n, s, stmt)
	case *pg.DeclareCursorStmt:
		return planDeclare(n, s, stmt)
	case *pg.PrepareStmt:
		return &Plan{Kind: Prepare, Tag: "PREPARE", Name: stmt.GetName()}, nil
	case *pg.ExecuteStmt:
		return planExecute(stmt)
	case *pg.CallStmt:
		return analyze(n, s, Plan{Kind: Call, Tag: "CALL", Effects: effect.Of(effect.Opaque)}, node)
	case *pg.RefreshMatViewStmt:
		return analyze(n, s, Plan{Kind: Call, Tag: "REFRESH MATERIALIZED VIEW", Effects: effect.Of(effect.Opaque, effect.Writes)}, node)
	case *pg.DoStmt:
		return planDo(n, s, node)
	case *pg.LockStmt:
		return planLock(n, stmt), nil
	case *pg.TransactionStmt:
		return planTransaction(stmt)
	case *pg.VariableSetStmt:
		return planSet(stmt)
	default:
		if plan := planSessionCommand(stmt); plan != nil {
			return plan, nil
		}
		plan, err := planDefinition(n, stmt)
		if function, ok := stmt.(*pg.CreateFunctionStmt); ok && err == nil {
			plan.Definition = storedFunction(n, s.SQL, function)
		} else if err == nil {
			plan.Definition, err = orderStored(n, node)
		}
		return plan, err
	}
}

func planSessionCommand(node proto.Message) *Plan {
	switch stmt := node.(type) {
	case *pg.VariableShowStmt:
		return &Plan{Kind: Show, Tag: "SHOW", Name: lexer.LowerASCII(stmt.GetName()), Effects: effect.Of(effect.NoSnapshot)}
	case *pg.ConstraintsSetStmt:
		return &Plan{Kind: SetConstraints, Tag: "SET CONSTRAINTS", Effects: effect.Of(effect.NoSnapshot)}
	case *pg.FetchStmt:
		return planFetch(stmt)
	case *pg.ClosePortalStmt:
		name := stmt.GetPortalname()
		return &Plan{Kind: Close, Tag: terse.Choose(name == "", "CLOSE CURSOR ALL", "CLOSE CURSOR"), Name: name}
	case *pg.DeallocateStmt:
		return &Plan{Kind: Deallocate, Tag: terse.Choose(stmt.GetIsall(), "DEALLOCATE ALL", "DEALLOCATE"), Name: stmt.GetName()}
	case *pg.ListenStmt:
		return &Plan{Kind: Listen, Tag: "LISTEN", Name: stmt.GetConditionname(), Effects: effect.Of(effect.NoSnapshot)}
	case *pg.UnlistenStmt:
		return &Plan{Kind: Unlisten, Tag: "UNLISTEN", Name: stmt.GetConditionname(), Effects: effect.Of(effect.NoSnapshot)}
	case *pg.NotifyStmt:
		return &Plan{Kind: Notify, Tag: "NOTIFY", Name: stmt.GetConditionname(), Value: stmt.GetPayload(), Effects: effect.Of(effect.NoSnapshot)}
	case *pg.DiscardStmt:
		what := strings.TrimPrefix(stmt.GetTarget().String(), "DISCARD_")
		return &Plan{Kind: Discard, Tag: "DISCARD " + what, Name: lexer.LowerASCII(what)}
	}
	return nil
}

func planExplain(n naming.Names, s *Statement, stmt *pg.ExplainStmt) (*Plan, error) {
	s.shape, s.literals = s.SQL, nil // the plan depends on the values of options
	plan, err := classify(n, s, stmt.GetQuery())
	if err != nil {
		return nil, err
	}
	if plan.Kind != Query {
		return nil, sqlerr.Unsupported("EXPLAIN of this statement", "Explain a SELECT, INSERT, UPDATE, DELETE or MERGE.")
	}
	plan.Tag = "EXPLAIN"
	if plan.Has(effect.DefaultClock) {
		plan.Effects.Add(effect.HiddenClock)
		plan.Effects.Remove(effect.GivenClock)
	}
	plan.Effects.Remove(effect.DefaultClock, effect.MayFill)
	if plan.Has(effect.Writes) {
		plan.Effects.Add(effect.WritesIfAnalyzed)
	}
	plan.Effects.Remove(effect.Writes) // only ANALYZE writes, and the shard finds that out
	plan.Explain.Text = true
	for _, node := range stmt.GetOptions() {
		switch option, value := node.GetDefElem(), node.GetDefElem().GetArg(); option.GetDefname() {
		case "format":
			plan.Explain.Text = value.GetString_().GetSval() == "text"
		case "analyze":
			plan.Explain.Analyze = value == nil || value.GetInteger().GetIval() == 1 || onOff(value.GetString_().GetSval()) == "on"
		}
	}
	return plan, nil
}

func planLock(n naming.Names, stmt *pg.LockStmt) *Plan {
	plan := &Plan{Kind: Lock, Tag: "LOCK TABLE", Effects: effect.Of(effect.Writes, effect.NoSnapshot, effect.NeedsHome)}
	for _, table := range stmt.GetRelations() {
		switch r, err := n.Relation(table.GetRangeVar()); {
		case r == nil && err == nil:
			plan.Effects.Add(effect.UnknownRelation)
		case err != nil || r.Key != "" || r.Reference || r.ReadsSharded:
			const shareMode = 5
			plan.placement.everywhere = true
			plan.Effects.AddIf(stmt.GetMode() >= shareMode && (err != nil || !r.Reference) && n.NumbersSharded, effect.BarsInserts)
		}
	}
	return plan
}

var transactionPlans = map[pg.TransactionStmtKind]Plan{
	pg.TransactionStmtKind_TRANS_STMT_BEGIN:       {Kind: Begin, Tag: "BEGIN"},
	pg.TransactionStmtKind_TRANS_STMT_START:       {Kind: Begin, Tag: "START TRANSACTION"},
	pg.TransactionStmtKind_TRANS_STMT_COMMIT:      {Kind: Commit, Tag: "COMMIT"},
	pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:    {Kind: Rollback, Tag: "ROLLBACK"},
	pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT:   {Kind: Savepoint, Tag: "SAVEPOINT"},
	pg.TransactionStmtKind_TRANS_STMT_RELEASE:     {Kind: Release, Tag: "RELEASE"},
	pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO: {Kind: RollbackTo, Tag: "ROLLBACK"},
}

func planTransaction(stmt *pg.TransactionStmt) (*Plan, error) {
	plan, ok := transactionPlans[stmt.GetKind()]
	if !ok {
		return nil, sqlerr.Unsupported("a prepared transaction", "Use COMMIT, which is atomic across shards.")
	}
	plan.Effects.Add(effect.NoSnapshot)
	plan.Name, plan.Chain = stmt.GetSavepointName(), stmt.GetChain()
	var err error
	plan.Modes, err = modesOf(stmt.GetOptions())
	return &plan, err
}
