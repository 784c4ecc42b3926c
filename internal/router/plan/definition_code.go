package plan

import (
	"cmp"
	"slices"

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

var (
	// These evaluate no expression of their own. What REINDEX, ALTER TYPE and the like run of stored code is left to the shard's audit.
	codelessDefinitions = terse.SetOf(`
		AlterCollationStmt AlterDefaultPrivilegesStmt AlterEnumStmt AlterExtensionContentsStmt AlterExtensionStmt AlterFunctionStmt
		AlterObjectDependsStmt AlterObjectSchemaStmt AlterOpFamilyStmt AlterOperatorStmt AlterOwnerStmt AlterPolicyStmt AlterRoleStmt
		AlterSeqStmt AlterStatsStmt AlterTSConfigurationStmt AlterTSDictionaryStmt AlterTypeStmt CommentStmt CompositeTypeStmt
		CreateCastStmt CreateConversionStmt CreateDomainStmt CreateEnumStmt CreateExtensionStmt CreateFunctionStmt CreateOpClassStmt
		CreateOpFamilyStmt CreatePolicyStmt CreateRangeStmt CreateRoleStmt CreateSchemaStmt CreateSeqStmt CreateStatsStmt
		CreateTransformStmt CreateTrigStmt DefineStmt DropOwnedStmt DropRoleStmt DropStmt GrantRoleStmt GrantStmt ReassignOwnedStmt
		ReindexStmt RenameStmt ViewStmt`)
	codelessAlterations = terse.SetOf(`
		AT_AddIdentity AT_AddInherit AT_AddOf AT_AlterColumnGenericOptions AT_AlterConstraint AT_ChangeOwner AT_ClusterOn AT_ColumnDefault
		AT_DetachPartition AT_DetachPartitionFinalize AT_DisableRowSecurity AT_DisableRule AT_DisableTrig AT_DisableTrigAll AT_DisableTrigUser
		AT_DropCluster AT_DropColumn AT_DropConstraint AT_DropExpression AT_DropIdentity AT_DropInherit AT_DropNotNull AT_DropOf AT_DropOids
		AT_EnableAlwaysRule AT_EnableAlwaysTrig AT_EnableReplicaRule AT_EnableReplicaTrig AT_EnableRowSecurity AT_EnableRule AT_EnableTrig
		AT_EnableTrigAll AT_EnableTrigUser AT_ForceRowSecurity AT_GenericOptions AT_NoForceRowSecurity AT_ReplaceRelOptions AT_ReplicaIdentity
		AT_ResetOptions AT_ResetRelOptions AT_SetAccessMethod AT_SetCompression AT_SetIdentity AT_SetLogged AT_SetNotNull AT_SetOptions
		AT_SetRelOptions AT_SetStatistics AT_SetStorage AT_SetTableSpace AT_SetUnLogged`)

	errOtherRows = sqlerr.Unsupported("DDL that runs code which may use other rows than the one at hand",
		"Every shard would run it on its own rows. Change the schema first, and then the rows.")
)

func errUnknownDDL(kind string) error {
	return sqlerr.Unsupported("this kind of DDL ("+kind+")", "See docs/sql.md for the statements that work.")
}

// checkCodeOfDefinition refuses DDL that runs code on every shard, unless that code keeps to the row at hand.
// It reports whether the code uses sharded rows that have that row's key.
func checkCodeOfDefinition(n naming.Names, stmt proto.Message) (readsAtHand bool, _ error) {
	a := newRowCode(n)
	switch stmt := stmt.(type) {
	case *pg.TruncateStmt:
		a.code.truncate(stmt)
	case *pg.AlterTableStmt:
		a.alter(stmt)
	case *pg.IndexStmt:
		table := a.tableOf(stmt.GetRelation())
		a.walk(a.seeingRowOf(table), append(stmt.GetIndexParams(), stmt.GetWhereClause())...)
		a.forgetHomeOn(table)
	case *pg.AlterDomainStmt:
		a.walk(confine.NewLevel(nil), stmt.GetDef())
	case *pg.CreateStmt:
		a.bound(stmt.GetPartbound())
	default:
		if name := ast.TypeName(stmt); !codelessDefinitions[name] {
			return false, errUnknownDDL(name)
		}
	}
	if a.Has(effect.WritesCopies) {
		return false, errCopiesApart
	}
	e := a.frame.conclude(a.analysis)
	if _, truncates := stmt.(*pg.TruncateStmt); e.Has(effect.Notifies) && !truncates { // only shard 0 sends the notifications of DDL
		return false, sqlerr.Unsupported("DDL that may send a notification for each row", "Change the schema first, and then the rows.")
	}
	if e.Refusal != nil || e.HasAny(effect.Dynamic, effect.Declared, effect.Defines, effect.NeedsHome) || len(e.Keys) > 0 {
		return false, cmp.Or(e.Refusal, errOtherRows)
	}
	return e.Has(effect.Sharded), nil
}

// truncate analyzes the triggers of the tables, and of those that CASCADE may reach.
func (c code) truncate(stmt *pg.TruncateStmt) {
	for _, table := range stmt.GetRelations() {
		c.fire(table.GetRangeVar(), catalog.Truncate)
	}
}

// rowCode walks the expressions that DDL evaluates for the rows that exist.
type rowCode struct{ *analysis }

func newRowCode(n naming.Names) rowCode {
	d := rowCode{newAnalysis(new(reader), n, &Statement{}, Plan{})}
	d.enter(newFrame(d.code, "the statement"))
	return d
}

// tableOf takes a table that the catalog lacks for a sharded one, since a block may have renamed that.
func (d rowCode) tableOf(name *pg.RangeVar) *catalog.Relation {
	return cmp.Or(d.Relation(name), &catalog.Relation{Name: name.GetRelname(), Key: "?", KeyType: catalog.IntegerKey})
}

func (d rowCode) seeingRowOf(table *catalog.Relation) *confine.Namespace {
	return confine.NewLevel(nil).Seeing(confine.RowSource{Columns: d.columnsAtHand(table)}.Aliased(table.Name, nil))
}

// alter analyzes the expressions that ALTER TABLE evaluates for the rows that exist.
func (d rowCode) alter(stmt *pg.AlterTableStmt) {
	if !slices.ContainsFunc(stmt.GetCmds(), func(node *pg.Node) bool { return !codelessAlterations[node.GetAlterTableCmd().GetSubtype().String()] }) {
		return
	}
	table := d.tableOf(stmt.GetRelation())
	n := d.seeingRowOf(table)
	for _, node := range stmt.GetCmds() {
		switch command := node.GetAlterTableCmd(); command.GetSubtype() {
		case pg.AlterTableType_AT_AddColumn, pg.AlterTableType_AT_AddConstraint, pg.AlterTableType_AT_SetExpression:
			d.walk(n, node)
			d.checkAddedCasts(table, command.GetDef().GetConstraint())
		case pg.AlterTableType_AT_AlterColumnType:
			d.convert(n, table, node)
			d.revalidate(table)
		case pg.AlterTableType_AT_ValidateConstraint:
			d.revalidate(table)
		case pg.AlterTableType_AT_AttachPartition:
			d.bound(command.GetDef().GetPartitionCmd().GetBound())
		default:
			if kind := command.GetSubtype().String(); !codelessAlterations[kind] {
				d.RefuseIfSharded(errUnknownDDL(kind))
			}
		}
	}
	d.forgetHomeOn(table)
}

func (d rowCode) convert(n *confine.Namespace, table *catalog.Relation, node *pg.Node) {
	d.Remove(effect.Clock, effect.NamesTransaction)
	command := node.GetAlterTableCmd()
	using := command.GetDef().GetColumnDef()
	if d.walk(n, node); (d.Has(effect.Clock) || d.Names.IsTimeType(using.GetTypeName()) && mentionsTimeWord(using.GetRawDefault())) && table.Key != "" {
		d.RefuseIfSharded(sqlerr.Unsupported("USING the current time on a sharded table", "Each shard has its own. Write the time as a literal."))
	}
	d.objects.retype(n, table, command.GetName(), using)
	if d.Has(effect.NamesTransaction) && table.Key != "" {
		d.RefuseIfSharded(sqlerr.Unsupported("USING the transaction's id on a sharded table", "Each shard has its own. Write a literal."))
	}
}

// revalidate is for a command that may run any of a table's checks. The catalog doesn't tell them from its defaults, so this refuses
// nothing. It only lets them use sharded rows if all keep to the key at hand, and otherwise leaves the shard to refuse those that run.
func (d rowCode) revalidate(table *catalog.Relation) {
	stored := newRowCode(d.Names)
	for i := range table.Hooks {
		if hook := &table.Hooks[i]; hook.SQL != "" && hook.On == catalog.Insert+catalog.Update {
			stored.code.runHook(table, hook, false)
		}
	}
	e := stored.frame.conclude(stored.analysis)
	d.AddIf(e.Has(effect.Sharded) && e.Refusal == nil && len(e.Keys) == 0 && !e.HasAny(effect.Dynamic, effect.Declared), effect.Sharded)
}

// bound analyzes a partition's. The shards' bounds are compared, so it may use what only shard 0 has.
func (d rowCode) bound(spec *pg.PartitionBoundSpec) {
	d.walk(confine.NewLevel(nil), slices.Concat(spec.GetListdatums(), spec.GetLowerdatums(), spec.GetUpperdatums())...)
	d.Remove(effect.NeedsHome)
}

// forgetHomeOn is for an expression that DDL evaluates for a table's rows. Only shard 0 has those of an unsharded one.
func (d rowCode) forgetHomeOn(table *catalog.Relation) {
	if table.Key == "" && !table.Reference {
		d.Remove(effect.NeedsHome)
	}
}

// renamesCodeOrTable reports whether later commands may name something otherwise than the catalog does.
func renamesCodeOrTable(stmt proto.Message) bool {
	switch stmt := stmt.(type) {
	case *pg.RenameStmt:
		return stmt.GetSubname() == "" || stmt.GetRenameType() == pg.ObjectType_OBJECT_SCHEMA // a column, a constraint or a trigger has one
	case *pg.AlterObjectSchemaStmt:
		return true
	}
	return false
}

// evaluatesForRows reports whether ALTER TABLE may compute something for each row with a call.
func evaluatesForRows(stmt proto.Message) bool {
	alter, _ := stmt.(*pg.AlterTableStmt)
	return slices.ContainsFunc(alter.GetCmds(), func(node *pg.Node) bool {
		command := node.GetAlterTableCmd()
		return !codelessAlterations[command.GetSubtype().String()] && ast.Holds(command, func(m proto.Message) bool {
			switch m.(type) {
			case *pg.FuncCall, *pg.SQLValueFunction:
				return true
			}
			return false
		})
	})
}
