package plan

import (
	"regexp"

	"zoneproof/internal/sql/effect"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

const theBlock = "the DO block"

// notInBlocks has what a shard would keep no trace of, and CREATE FUNCTION, since the
// block could go on to call a function that no router has read.
var notInBlocks = terse.SetOf(`CreateFunctionStmt DropOwnedStmt ReassignOwnedStmt TruncateStmt`)

// planDo plans a block as DDL if it has some, and otherwise reads only the system catalogs.
func planDo(n naming.Names, s *Statement, node *pg.Node) (*Plan, error) {
	a := newAnalysis(new(reader), n, s, Plan{})
	if a.code.do(node.GetDoStmt()); grantsAsRole(n, node.GetDoStmt()) || a.Err == nil && a.Refusal == nil && a.Has(effect.Defines) &&
		!a.HasAny(effect.Irregular, effect.NeedsHome, effect.Sharded, effect.Dynamic) && len(a.Settings) == 0 {
		plan := ddlPlan()
		plan.Tag = "DO"
		plan.Effects.AddIf(a.Has(effect.ForeignKeyAcross), effect.ForeignKeyAcross)
		if a.Has(effect.AltersSpanning) {
			plan.Alteration = &Alteration{Unlisted: true}
		}
		if a.Has(effect.CatchesViolation) {
			plan.placement.refusal = ErrForeignKeyAcross
		}
		return plan, nil
	}
	return analyze(n, s, Plan{Kind: Call, Tag: "DO", Effects: effect.Of(effect.Opaque)}, node)
}

// IsBlock reports whether DDL is a DO block, which might take other branches on each shard.
func (p *Plan) IsBlock() bool { return p.Kind == DDL && p.Tag == "DO" }

var (
	errLockInCode = sqlerr.Unsupported("LOCK of a sharded or reference table inside a function or a DO block",
		"Send LOCK as a statement of its own, or use pg_advisory_xact_lock.")
	setConstraints = regexp.MustCompile(`(?i)\bset\s+constraints\b`)
)

// ErrHoldInCode refuses a cursor that would end with its backend's transaction.
var ErrHoldInCode = sqlerr.Unsupported("a cursor WITH HOLD inside a function or a DO block", "Send DECLARE as a statement of its own.")

// NamesSetConstraints reports whether dynamic SQL that is made from a text may be a SET CONSTRAINTS.
func NamesSetConstraints(text string) bool { return setConstraints.MatchString(text) }

// noteUtility notes a statement in code that is no query.
func (f *frame) noteUtility(a *analysis, stmt proto.Message) {
	switch stmt := stmt.(type) {
	case *pg.LockStmt:
		if planLock(a.Names, stmt).placement.everywhere {
			a.RefuseIfSharded(errLockInCode)
		} else {
			a.Add(effect.NeedsHome, effect.Unsharded)
		}
	case *pg.ListenStmt, *pg.UnlistenStmt, *pg.NotifyStmt: // they would act on the backend
		a.Refuse(errNotify)
	case *pg.AlterRoleStmt, *pg.AlterRoleSetStmt, *pg.AlterDatabaseSetStmt:
		a.Add(effect.Irregular)
		a.Refuse(errStoringInCode)
	case *pg.TruncateStmt:
		a.code.truncate(stmt)
	case *pg.ConstraintsSetStmt:
		a.Add(effect.SetsConstraints)
	case *pg.VariableShowStmt:
		a.AddIf(showsWatch(stmt.GetName()), effect.SeesWatch)
	}
	if name := ast.TypeName(stmt); definitions[name] || name == "CreateTableAsStmt" {
		a.Add(effect.Defines)
		a.AddIf(name != "TruncateStmt", effect.ChangesSchema)
	}
	if notInBlocks[ast.TypeName(stmt)] || f.what != theBlock {
		a.Add(effect.Irregular)
		return
	}
	plan, err := planDefinition(a.Names, stmt)
	a.AddIf(err != nil || plan.Kind != DDL || plan.Bulk() || plan.Has(effect.ForeignKeyAcross) || plan.placement.refusal != nil, effect.Irregular)
	a.AddIf(needsOrder(a.Names, stmt), effect.Irregular)
	// The catalog knows what the block has renamed by its former name, and only shard 0 tells which pieces ran code on sharded rows.
	a.AddIf(err == nil && (plan.Foresight().ReadsAtHand || f.renames && evaluatesForRows(stmt)), effect.Irregular)
	f.renames = f.renames || renamesCodeOrTable(stmt)
	a.AddIf(err == nil && plan.Alteration != nil, effect.AltersSpanning)
	f.keyChecks.add(a.Names, stmt)
}
