package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/sql/deparser"
)

func planShardTable(call *pg.FuncCall) (plan *Plan, err error) {
	plan = ddlPlan()
	if len(call.GetArgs()) == 2 { // or else a shard words the error
		plan.Survey, err = callInstead("survey_table", call)
	}
	return plan, err
}

// callInstead returns a query that gives a call's arguments to another of our functions.
func callInstead(name string, call *pg.FuncCall) (string, error) {
	other := pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("zoneproof"), pg.MakeStrNode(name)}, call.GetArgs(), -1)
	query := &pg.SelectStmt{TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(other, -1)}}
	return deparser.Deparse(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}})
}
