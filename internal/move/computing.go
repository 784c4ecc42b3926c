package move

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
)

// DDL runs code too: a default, a check or an index's expression, for each row that a table has.
// A check loads no rows, so only the tables that were there before it can have any.

// objectsSQL names the relations and the domains, and objectSQL one of each kind in the same way.
const (
	objectsSQL = `SELECT 'class' || oid FROM pg_catalog.pg_class WHERE oid >= 16384
		UNION ALL SELECT 'type' || oid FROM pg_catalog.pg_type WHERE typtype = 'd'`
	objectSQL = "SELECT '%[1]s' || oid FROM pg_catalog.pg_%[1]s WHERE oid = pg_catalog.to_reg%[1]s(%s)"
)

// rowlessChanges are those of an ALTER TABLE that compute nothing.
var rowlessChanges = []pg.AlterTableType{
	pg.AlterTableType_AT_DropConstraint, pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_DropNotNull, pg.AlterTableType_AT_DropIdentity,
	pg.AlterTableType_AT_ColumnDefault, pg.AlterTableType_AT_ChangeOwner, pg.AlterTableType_AT_SetStatistics, pg.AlterTableType_AT_SetStorage,
	pg.AlterTableType_AT_EnableRowSecurity, pg.AlterTableType_AT_DisableRowSecurity, pg.AlterTableType_AT_ForceRowSecurity,
	pg.AlterTableType_AT_NoForceRowSecurity, pg.AlterTableType_AT_EnableTrig, pg.AlterTableType_AT_DisableTrig, pg.AlterTableType_AT_EnableTrigAll,
	pg.AlterTableType_AT_DisableTrigAll, pg.AlterTableType_AT_EnableTrigUser, pg.AlterTableType_AT_DisableTrigUser,
}

// computes reports whether some DDL may evaluate an expression.
func (c *checker) computes(ctx context.Context, st *statement) (bool, error) {
	var asked []string
	always := st.has(func(tree *pg.Node) bool {
		objects, always := computesFor(tree)
		asked = append(asked, objects...)
		return always
	})
	always = always || len(asked) > 0 && len(st.others) > 0 // an earlier statement of the text may change what a name means
	for _, sql := range asked {
		if found, err := c.rows(ctx, sql); err != nil || len(found) > 0 && c.older[found[0][0]] {
			return true, err
		}
	}
	return always, nil
}

// computesFor gives objectSQL for each object on whose rows a statement may run code. Some statements need no row for that.
func computesFor(tree *pg.Node) (objects []string, always bool) {
	add := func(table *pg.RangeVar) {
		objects = append(objects, fmt.Sprintf(objectSQL, "class", pgsql.Literal(quotedName(table))))
	}
	switch node := tree.GetNode().(type) {
	case *pg.Node_VacuumStmt, *pg.Node_ClusterStmt, *pg.Node_ReindexStmt:
		always = true
	case *pg.Node_CreateStmt:
		always = isComputed(node.CreateStmt.GetPartbound())
		if node.CreateStmt.GetPartbound() != nil { // the default partition's rows must not belong in it
			add(node.CreateStmt.GetInhRelations()[0].GetRangeVar())
		}
	case *pg.Node_IndexStmt:
		add(node.IndexStmt.GetRelation())
	case *pg.Node_AlterDomainStmt:
		var name pgx.Identifier
		for _, part := range node.AlterDomainStmt.GetTypeName() {
			name = append(name, part.GetString_().GetSval())
		}
		objects = append(objects, fmt.Sprintf(objectSQL, "type", pgsql.Literal(name.Sanitize())))
	case *pg.Node_AlterTableStmt:
		for _, command := range node.AlterTableStmt.GetCmds() {
			change := command.GetAlterTableCmd()
			if !slices.Contains(rowlessChanges, change.GetSubtype()) {
				add(node.AlterTableStmt.GetRelation())
			}
			if partition := change.GetDef().GetPartitionCmd(); partition != nil {
				add(partition.GetName())
			}
			always = always || isComputed(change.GetDef().GetPartitionCmd().GetBound()) || hasComputedDefault(change.GetDef().GetColumnDef())
		}
	}
	return objects, always
}

func isComputed(bound *pg.PartitionBoundSpec) bool {
	return slices.ContainsFunc(slices.Concat(bound.GetListdatums(), bound.GetLowerdatums(), bound.GetUpperdatums()), func(value *pg.Node) bool {
		return value.GetAConst() == nil && value.GetColumnRef() == nil // which MINVALUE is
	})
}

// hasComputedDefault matters even for an empty table, for which a new column's default may be computed once.
func hasComputedDefault(column *pg.ColumnDef) bool {
	return slices.ContainsFunc(column.GetConstraints(), func(c *pg.Node) bool {
		return c.GetConstraint().GetContype() == pg.ConstrType_CONSTR_DEFAULT && c.GetConstraint().GetRawExpr().GetAConst() == nil
	})
}
