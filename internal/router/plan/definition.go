package plan

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/confine"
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
		plan.placement.refusal, plan.placement.rebuilds = checkCodeOfDefinition(n, stmt), rebuiltBy(stmt)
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
	plan.placement.refusal, plan.placement.needsIndex = checkCodeOfDefinition(n, stmt), needsIndex(stmt)
	plan.Alteration, plan.placement.rebuilds = alterationOf(n, stmt), rebuiltBy(stmt)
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

// checkCodeOfDefinition refuses DDL that runs code on every shard, unless that
// code keeps to the row at hand.
func checkCodeOfDefinition(n naming.Names, stmt proto.Message) error {
	a := rowCode{newAnalysis(new(reader), n, &Statement{}, Plan{})}
	a.enter(newFrame(a.code, "the statement"))
	switch stmt := stmt.(type) {
	case *pg.TruncateStmt:
		for _, table := range stmt.GetRelations() {
			a.code.fire(table.GetRangeVar(), catalog.Truncate)
		}
	case *pg.AlterTableStmt:
		a.alter(stmt)
	case *pg.IndexStmt:
		if table, _ := n.Relation(stmt.GetRelation()); table != nil {
			a.walk(a.seeingRowOf(table), append(stmt.GetIndexParams(), stmt.GetWhereClause())...)
			a.forgetHomeOn(table)
		}
	case *pg.AlterDomainStmt:
		a.walk(confine.NewLevel(nil), stmt.GetDef())
	}
	if a.Has(effect.WritesCopies) {
		return errCopiesApart
	}
	e := a.frame.conclude(a.analysis)
	if _, truncates := stmt.(*pg.TruncateStmt); e.Has(effect.Notifies) && !truncates { // only shard 0 sends the notifications of DDL
		return sqlerr.Unsupported("DDL that may send a notification for each row", "Change the schema first, and then the rows.")
	}
	if e.Refusal != nil || e.HasAny(effect.Dynamic, effect.Declared, effect.Defines, effect.NeedsHome) || len(e.Keys) > 0 {
		return cmp.Or(e.Refusal, sqlerr.Unsupported("DDL that runs code which may use other rows than the one at hand",
			"Every shard would run it on its own rows. Change the schema first, and then the rows."))
	}
	return nil
}

// rowCode walks the expressions that DDL evaluates for the rows that exist.
type rowCode struct{ *analysis }

func (d rowCode) seeingRowOf(table *catalog.Relation) *confine.Namespace {
	return confine.NewLevel(nil).Seeing(confine.RowSource{Columns: d.columnsAtHand(table)}.Aliased(table.Name, nil))
}

// alter analyzes the expressions that ALTER TABLE evaluates for the rows that exist.
func (d rowCode) alter(stmt *pg.AlterTableStmt) {
	table, _ := d.Names.Relation(stmt.GetRelation())
	if table == nil {
		return
	}
	n := d.seeingRowOf(table)
	for _, node := range stmt.GetCmds() {
		switch command := node.GetAlterTableCmd(); command.GetSubtype() {
		case pg.AlterTableType_AT_AddColumn, pg.AlterTableType_AT_AddConstraint:
			d.walk(n, node)
			d.checkAddedCasts(table, command.GetDef().GetConstraint())
		case pg.AlterTableType_AT_AlterColumnType:
			d.Remove(effect.Clock, effect.NamesTransaction)
			using := command.GetDef().GetColumnDef()
			if d.walk(n, node); (d.Has(effect.Clock) || d.Names.IsTimeType(using.GetTypeName()) && mentionsTimeWord(using.GetRawDefault())) && table.Key != "" {
				d.RefuseIfSharded(sqlerr.Unsupported("USING the current time on a sharded table", "Each shard has its own. Write the time as a literal."))
			}
			d.objects.retype(n, table, command.GetName(), using)
			if d.Has(effect.NamesTransaction) && table.Key != "" {
				d.RefuseIfSharded(sqlerr.Unsupported("USING the transaction's id on a sharded table", "Each shard has its own. Write a literal."))
			}
		default:
		}
	}
	d.forgetHomeOn(table)
}

// forgetHomeOn is for an expression that DDL evaluates for a table's rows. Only shard 0 has those of an unsharded one.
func (d rowCode) forgetHomeOn(table *catalog.Relation) {
	if table.Key == "" && !table.Reference {
		d.Remove(effect.NeedsHome)
	}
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
