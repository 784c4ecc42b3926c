package plan

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// definitions are the statements that do the same on every shard, inside a
// transaction. Like the sets below, it has the names of the parser's nodes.
var definitions = terse.SetOf(`
	AlterCollationStmt AlterDefaultPrivilegesStmt AlterDomainStmt AlterEnumStmt AlterExtensionContentsStmt
	AlterExtensionStmt AlterFunctionStmt AlterObjectDependsStmt AlterObjectSchemaStmt AlterOpFamilyStmt
	AlterOperatorStmt AlterOwnerStmt AlterPolicyStmt AlterRoleStmt AlterSeqStmt AlterStatsStmt
	AlterTSConfigurationStmt AlterTSDictionaryStmt AlterTableStmt AlterTypeStmt CommentStmt CompositeTypeStmt
	CreateCastStmt CreateConversionStmt CreateDomainStmt CreateEnumStmt CreateExtensionStmt CreateFunctionStmt
	CreateOpClassStmt CreateOpFamilyStmt CreatePolicyStmt CreateRangeStmt CreateRoleStmt CreateSchemaStmt
	CreateSeqStmt CreateStatsStmt CreateStmt CreateTransformStmt CreateTrigStmt DefineStmt DropOwnedStmt
	DropRoleStmt DropStmt GrantRoleStmt GrantStmt IndexStmt ReassignOwnedStmt ReindexStmt RenameStmt
	TruncateStmt ViewStmt`)

var maintenance = terse.SetOf(`CheckPointStmt ClusterStmt VacuumStmt`)

var refusedStatements = []struct {
	nodes map[string]bool
	err   error
}{
	{terse.SetOf(`CreateTableAsStmt`), errTableFromQuery},
	{terse.SetOf(`AlterDatabaseRefreshCollStmt AlterDatabaseStmt AlterSystemStmt AlterTableMoveAllStmt
		AlterTableSpaceOptionsStmt CreateTableSpaceStmt CreatedbStmt DropTableSpaceStmt DropdbStmt LoadStmt`), errDatabase},
	{terse.SetOf(`RuleStmt`), sqlerr.Unsupported("a rule", "It could send rows to a table on another shard. Use a trigger.")},
	{
		terse.SetOf(`AlterPublicationStmt AlterSubscriptionStmt CreatePublicationStmt CreateSubscriptionStmt DropSubscriptionStmt`),
		sqlerr.Unsupported("logical replication", "Read the change stream."),
	},
}

// planDefinition plans what goes to every shard, and refuses all else.
func planDefinition(n naming.Names, stmt proto.Message) (*Plan, error) {
	name := ast.TypeName(stmt)
	for _, refused := range refusedStatements {
		if refused.nodes[name] {
			return nil, refused.err
		}
	}
	if plan, err := planStoredSetting(stmt); plan != nil || err != nil {
		return plan, err
	}
	if !definitions[name] && !maintenance[name] {
		return nil, sqlerr.Unsupported("this kind of statement ("+name+")", "See docs/sql.md for the statements that work.")
	}
	if err := checkPath(n); err != nil {
		return nil, err
	}
	if plan, err := planConcurrent(n, stmt); plan != nil {
		plan.placement.rebuilds = rebuiltBy(stmt)
		_, plan.placement.refusal = checkCodeOfDefinition(n, stmt)
		return plan, err
	}
	if err := cmp.Or(checkDefinition(stmt), checkStoredCalls(stmt)); err != nil {
		return nil, err
	}
	if reindex, ok := stmt.(*pg.ReindexStmt); maintenance[name] || (ok && reindex.GetRelation() == nil) {
		return &Plan{Kind: Maintenance, placement: placement{
			everywhere: true, ownTables: locksOwnTables(n, stmt), rewrites: rewrites(stmt), revives: revivedBy(stmt, false), rebuilds: rebuiltBy(stmt),
		}}, nil
	}
	plan := ddlPlan()
	plan.placement.foresight.ReadsAtHand, plan.placement.refusal = checkCodeOfDefinition(n, stmt)
	plan.Alteration, plan.placement.rebuilds, plan.placement.needsIndex = alterationOf(n, stmt), rebuiltBy(stmt), needsIndex(stmt)
	if reindex, ok := stmt.(*pg.ReindexStmt); ok {
		plan.placement.reindex = &Reindex{reindex}
	}
	plan.Effects.AddIf(plan.Alteration != nil && plan.Alteration.Retyped != nil, effect.ForeignKeyAcross)
	if alter, ok := stmt.(*pg.AlterTableStmt); ok {
		var refusal error
		plan.Additions, refusal = planAdditions(n, alter)
		if checksForeignKeyAcross(n, alter) {
			plan.Effects.Add(effect.ForeignKeyAcross)
			plan.Validation = validationOf(n, alter)
		}
		plan.placement.refusal = cmp.Or(plan.placement.refusal, refusal)
	}
	return plan, nil
}

// checkPath refuses a search path under which new objects are temporary.
func checkPath(n naming.Names) error {
	return terse.Choose(len(n.Path) > 0 && n.Path[0] == ast.TemporarySchema, errTemporary, nil)
}

func ddlPlan() *Plan {
	return &Plan{Kind: DDL, placement: placement{everywhere: true}, Effects: effect.Of(effect.Writes)}
}

func checkDefinition(node proto.Message) error {
	err := checkClause(node)
	ast.EachChild(node, func(child proto.Message) { err = cmp.Or(err, checkDefinition(child)) })
	return err
}

func checkClause(node proto.Message) error {
	switch clause := node.(type) {
	case *pg.RangeVar:
		persistence := clause.GetRelpersistence()
		return terse.Choose(persistence == "t" || persistence == unlogged || clause.GetSchemaname() == ast.TemporarySchema, errTemporary, nil)
	case *pg.AlterTableCmd:
		return terse.Choose(clause.GetSubtype() == pg.AlterTableType_AT_SetUnLogged, errTemporary, nil)
	case *pg.CreateFunctionStmt:
		return terse.Choose(ast.NameOf(clause.GetFuncname()).Schema == ast.TemporarySchema, errTemporary, nil)
	case interface{ GetConcurrent() bool }:
		return terse.Choose(clause.GetConcurrent(), errConcurrently, nil)
	case *pg.RenameStmt:
		return checkObjectType(clause.GetRenameType())
	case *pg.AlterOwnerStmt:
		return checkObjectType(clause.GetObjectType())
	}
	return nil
}

func checkObjectType(object pg.ObjectType) error {
	return terse.Choose(object == pg.ObjectType_OBJECT_DATABASE || object == pg.ObjectType_OBJECT_TABLESPACE, errDatabase, nil)
}
