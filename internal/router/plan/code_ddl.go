package plan

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/deparser"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// watchDDL has a statement whose code may change the schema run as dynamic SQL does, since only then does shard 0 allow and record that.
// Beside a sharded table it keeps its route, and the shard refuses any DDL that it reaches.
func watchDDL(f *finding.Findings) {
	f.AddIf(f.Has(effect.ChangesSchema) && !f.HasAny(effect.Sharded, effect.Declared) && len(f.Needs) == 0, effect.Dynamic)
}

// Piece is one command of DDL that code has run on shard 0. See journal/decisions/ddl-in-code.md.
type Piece struct {
	// Callers is PostgreSQL's context above it, which begins with the string that has its text.
	Callers  string
	Settings map[string]string
	// Sharded says that it has changed a sharded table.
	Sharded bool
	// Nested says that it ran under a savepoint, which may be an exception handler's.
	Nested bool
}

var (
	errUnrepeatable = sqlerr.Unsupported("in a function, or beside rows in a DO block, this DDL", "Send it as a statement of its own.")
	errMixedString  = sqlerr.Unsupported("this string of several commands with DDL", "Give each command an EXECUTE of its own.")

	// In a string of several commands, the first kinds are never recorded and the second always are.
	neverRecorded  = terse.SetOf(`CallStmt DeleteStmt DoStmt InsertStmt LockStmt MergeStmt SelectStmt TruncateStmt UpdateStmt VacuumStmt VariableSetStmt`)
	alwaysRecorded = terse.SetOf(`AlterEnumStmt AlterSeqStmt AlterTableStmt CompositeTypeStmt CreateDomainStmt CreateEnumStmt CreateFunctionStmt
		CreatePolicyStmt CreateSchemaStmt CreateSeqStmt CreateStmt CreateTrigStmt DropStmt IndexStmt ViewStmt`)

	// Each shard can do these to its own part of a sharded table, with no word from the others.
	shardedCommands = terse.SetOf(`AlterObjectSchemaStmt AlterPolicyStmt CommentStmt CreatePolicyStmt CreateStatsStmt CreateStmt CreateTrigStmt
		DropStmt GrantStmt IndexStmt RenameStmt`)
	shardedAlterations = terse.SetOf(`AT_AddColumn AT_AddConstraint AT_AttachPartition AT_ChangeOwner AT_ColumnDefault AT_DetachPartition
		AT_DisableRowSecurity AT_DropColumn AT_DropConstraint AT_DropNotNull AT_EnableRowSecurity AT_ForceRowSecurity AT_NoForceRowSecurity
		AT_ResetRelOptions AT_SetNotNull AT_SetRelOptions AT_SetStatistics`)
)

// Repeats returns the text by which the other shards repeat each piece. It refuses any that a router would have
// sent otherwise than as it is, under the scope's catalog. If the cluster has one shard, that is only what no router would send.
func (p *Planner) Repeats(scope Scope, pieces []Piece, oneShard bool) (texts []string, _ error) {
	for len(texts) < len(pieces) {
		run := pieces[len(texts):]
		sql, err := p.stringOf(run[0].Callers)
		if err != nil {
			return nil, err
		}
		err = p.parser.WithTree(sql, func(tree []*pg.RawStmt) error {
			recorded, err := recordedIn(tree)
			if err != nil || len(recorded) > len(run) || slices.ContainsFunc(run[:len(recorded)], func(next Piece) bool { return next.Callers != run[0].Callers }) {
				return errMixedString
			}
			for i, raw := range recorded {
				text := sql[raw.GetStmtLocation():]
				scope.SearchPath = run[i].Settings["search_path"]
				r := repeat{naming.New(p.cache.indexOf(scope.Catalog), scope), scope, run[i].Sharded, oneShard}
				if text, err = r.textOf(raw.GetStmt(), text[:cmp.Or(int(raw.GetStmtLen()), len(text))]); err != nil {
					return err
				}
				texts = append(texts, text)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return texts, nil
}

// Unstored has what a statement would have stored in another form: the bodies of functions, and the names of policies.
type Unstored struct{ Bodies, Policies []string }

// Unstored takes the texts of [Planner.Repeats].
func (p *Planner) Unstored(scope Scope, texts []string) (found Unstored, _ error) {
	names := naming.New(p.cache.indexOf(scope.Catalog), scope)
	for _, text := range texts {
		node, err := p.Parse(text)
		if err != nil {
			return found, err
		}
		if stmt := node.GetCreateFunctionStmt(); stmt != nil && storedFunction(names, text, stmt) != "" {
			found.Bodies = append(found.Bodies, functionOptions(stmt)["as"].GetList().GetItems()[0].GetString_().GetSval())
		}
		if stmt, ok := ast.Unwrap(node).(policyStmt); ok && needsOrder(names, ast.Unwrap(node)) {
			found.Policies = append(found.Policies, stmt.GetPolicyName())
		}
	}
	return found, nil
}

// RunsUnreadCode is true of DDL that only a lone shard may run, since no router knows all that its code does.
func (p *Plan) RunsUnreadCode() bool { return p.Kind == DDL && p.placement.refusal != nil }

// stringOf returns the string at the top of a context. PostgreSQL doesn't escape it, so it must be the only reading that parses.
func (p *Planner) stringOf(callers string) (string, error) {
	const end, deepest = "\"\nPL/pgSQL function ", 50
	readings := strings.Split(strings.TrimPrefix(callers, `SQL statement "`), end)
	for count := 2; count < len(readings); count++ {
		err := p.parser.WithTree(strings.Join(readings[:count], end), func([]*pg.RawStmt) error { return nil })
		if count > deepest || pgsql.State(err) != "42601" {
			return "", cmp.Or(err, errUnrepeatable)
		}
	}
	return readings[0], nil
}

func recordedIn(tree []*pg.RawStmt) (recorded []*pg.RawStmt, _ error) {
	if len(tree) == 1 {
		return tree, nil
	}
	for _, raw := range tree {
		switch stmt := raw.GetStmt(); {
		case alwaysRecorded[ast.TypeName(ast.Unwrap(stmt))], stmt.GetGrantStmt().GetObjtype() == pg.ObjectType_OBJECT_TABLE,
			stmt.GetCommentStmt().GetObjtype() == pg.ObjectType_OBJECT_TABLE, stmt.GetCommentStmt().GetObjtype() == pg.ObjectType_OBJECT_COLUMN:
			recorded = append(recorded, raw)
		case !neverRecorded[ast.TypeName(ast.Unwrap(stmt))]:
			return nil, errMixedString
		}
	}
	return recorded, terse.Choose[error](recorded == nil, errMixedString, nil)
}

// repeat judges one piece.
type repeat struct {
	names             naming.Names
	scope             Scope
	sharded, oneShard bool
}

func (r repeat) textOf(node *pg.Node, sql string) (string, error) {
	if view := node.GetCreateTableAsStmt(); isView(view) {
		view.Into.SkipData = true
		return deparser.Deparse(node)
	}
	stmt := ast.Unwrap(node)
	plan, err := planDefinition(r.names, stmt)
	if err != nil {
		return "", err
	}
	switch ordered, err := orderStored(r.names, node); {
	case err != nil:
		return "", err
	case plan.Kind != DDL || plan.Reindex() != nil || ordered != "" && node.GetViewStmt() != nil:
		return "", errUnrepeatable
	case r.oneShard || !r.sharded: // the other shards have no rows that it could meet
	case plan.placement.refusal != nil:
		return "", plan.placement.refusal
	case !keepsToEachShard(stmt) || replacesComputedDefault(stmt) || plan.Additions != nil || plan.Has(effect.ForeignKeyAcross) || plan.MayValidateTimes(sql, r.scope.Catalog):
		return "", errUnrepeatable
	}
	sql, _ = plan.BeyondFirstShard(sql)
	return sql, nil
}

func keepsToEachShard(stmt proto.Message) bool {
	alter, isAlter := stmt.(*pg.AlterTableStmt)
	return shardedCommands[ast.TypeName(stmt)] || isAlter && !slices.ContainsFunc(alter.GetCmds(), func(command *pg.Node) bool {
		return !shardedAlterations[command.GetAlterTableCmd().GetSubtype().String()]
	})
}

// replacesComputedDefault reports whether one command fills a new column by a call, and gives it another default. Shard 0 then can't see that call.
func replacesComputedDefault(stmt proto.Message) bool {
	alter, _ := stmt.(*pg.AlterTableStmt)
	calls := func(m proto.Message) bool { return ast.TypeName(m) == "FuncCall" || ast.TypeName(m) == "A_Expr" }
	return slices.ContainsFunc(alter.GetCmds(), func(added *pg.Node) bool {
		value, name := defaultOf(added), added.GetAlterTableCmd().GetDef().GetColumnDef().GetColname()
		return value != nil && ast.Holds(value, calls) && slices.ContainsFunc(alter.GetCmds(), func(other *pg.Node) bool {
			return other.GetAlterTableCmd().GetSubtype() == pg.AlterTableType_AT_ColumnDefault && other.GetAlterTableCmd().GetName() == name
		})
	})
}
