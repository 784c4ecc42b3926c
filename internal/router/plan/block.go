package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

const theBlock = "the DO block"

// notInBlocks has what a shard would keep no trace of, and CREATE FUNCTION, since the
// block could go on to call a function that no router has read.
var notInBlocks = setOf(`AlterRoleStmt CreateFunctionStmt DropOwnedStmt ReassignOwnedStmt TruncateStmt`)

// planDo plans a block as DDL if it has some, and otherwise reads only the system catalogs.
func planDo(n names, s *Statement, node *pg.Node) (*Plan, error) {
	a := newAnalysis(new(reader), n, s, Plan{})
	if a.do(node.GetDoStmt()); grantsAsRole(n, node.GetDoStmt()) || a.err == nil && a.refusal == nil && a.defines &&
		!a.irregular && !a.home && !a.sharded && !a.dynamic && len(a.settings) == 0 {
		plan := ddlPlan()
		plan.Tag = "DO"
		return plan, nil
	}
	return analyze(n, s, Plan{Kind: Call, Tag: "DO", Opaque: true}, node)
}

// IsBlock reports whether DDL is a DO block, which might take other branches on each shard.
func (p *Plan) IsBlock() bool { return p.Kind == DDL && p.Tag == "DO" }

// noteUtility notes a statement in code that is no query.
func (a *analysis) noteUtility(stmt proto.Message) {
	a.defines = definitions[typeName(stmt)]
	if notInBlocks[typeName(stmt)] || a.frame.what != theBlock {
		a.irregular = true
		return
	}
	plan, err := planDefinition(a.names, stmt)
	a.irregular = err != nil || plan.Kind != DDL || plan.Bulk() || plan.foreignKeyAcross || plan.placement.refusal != nil
}
