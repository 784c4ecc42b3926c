package plan

import (
	"slices"

	"zoneproof/internal/sql/effect"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/deparser"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

var errOwnTimeForRows = sqlerr.Unsupported("computing a column of existing rows from the current time and the row, or a volatile function,",
	"Each shard has its own time. Add the column first, and fill it with UPDATE.")

// Additions describes an ALTER TABLE that adds columns whose defaults read the transaction's time.
// Existing rows would get each shard's own. So the columns are added with constants as their
// defaults, and then get the true ones.
type Additions struct {
	// Ask is a query for the constants.
	Ask string
	// Then restores the defaults. It is empty if the statement itself replaces them all.
	Then string

	stmt *pg.AlterTableStmt
	// commands are the places in stmt of the columns.
	commands []int
}

func defaultOf(command *pg.Node) *pg.Constraint {
	for _, node := range command.GetAlterTableCmd().GetDef().GetColumnDef().GetConstraints() {
		if node.GetConstraint().GetContype() == pg.ConstrType_CONSTR_DEFAULT {
			return node.GetConstraint()
		}
	}
	return nil
}

// planAdditions returns nil if the statement adds no such column.
func planAdditions(n naming.Names, stmt *pg.AlterTableStmt) (_ *Additions, refusal error) {
	table, err := n.Relation(stmt.GetRelation())
	if err != nil {
		return nil, terse.Choose(slices.ContainsFunc(stmt.GetCmds(), func(command *pg.Node) bool { return defaultOf(command) != nil }), err, nil)
	}
	x, ask := &Additions{stmt: stmt}, new(pg.SelectStmt)
	then := &pg.AlterTableStmt{Relation: stmt.GetRelation(), Objtype: stmt.GetObjtype()}
	for i, command := range stmt.GetCmds() {
		column, value := command.GetAlterTableCmd().GetDef().GetColumnDef(), defaultOf(command).GetRawExpr()
		if table == nil || value == nil || slices.Contains(table.Columns, column.GetColname()) {
			continue
		}
		a := newAnalysis(new(reader), n, &Statement{}, Plan{})
		if a.walk(confine.NewLevel(confine.NewLevel(nil)), value); !a.HasAny(effect.Clock, effect.HiddenClock, effect.WrappedClock) {
			continue
		}
		if a.HasAny(effect.OneShard, effect.Writes) { // it is volatile, so PostgreSQL computes it for each row
			return nil, terse.Choose(table.Key != "", errOwnTimeForRows, nil)
		}
		x.commands = append(x.commands, i)
		// With its length, a cast would cut what an assignment refuses.
		cast := &pg.TypeCast{Arg: value, TypeName: &pg.TypeName{Names: column.GetTypeName().GetNames(), ArrayBounds: column.GetTypeName().GetArrayBounds(), Typemod: -1}}
		if name := ast.NameOf(cast.GetTypeName().GetNames()).Builtin(); name == "bpchar" {
			cast.TypeName.Names = []*pg.Node{pg.MakeStrNode(ast.SystemSchema), pg.MakeStrNode("text")}
		}
		ask.TargetList = append(ask.TargetList, pg.MakeResTargetNodeWithVal(&pg.Node{Node: &pg.Node_TypeCast{TypeCast: cast}}, 0))
		restore := &pg.AlterTableCmd{Subtype: pg.AlterTableType_AT_ColumnDefault, Name: column.GetColname(), Def: value}
		if !slices.ContainsFunc(stmt.GetCmds(), func(other *pg.Node) bool {
			return other.GetAlterTableCmd().GetSubtype() == restore.GetSubtype() && other.GetAlterTableCmd().GetName() == restore.GetName()
		}) {
			then.Cmds = append(then.Cmds, &pg.Node{Node: &pg.Node_AlterTableCmd{AlterTableCmd: restore}})
		}
	}
	if x.commands == nil {
		return nil, nil
	}
	if x.Ask, refusal = deparser.Deparse(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: ask}}); refusal == nil && then.Cmds != nil {
		x.Then, refusal = deparser.Deparse(&pg.Node{Node: &pg.Node_AlterTableStmt{AlterTableStmt: then}})
	}
	return x, refusal
}

// Count is that of the columns of Ask.
func (x *Additions) Count() int { return len(x.commands) }

// With returns the statement with the answer to Ask in the place of its defaults.
func (x *Additions) With(values [][]byte) (string, error) {
	stmt := proto.CloneOf(x.stmt)
	for i, command := range x.commands {
		constant := pg.MakeAConstStrNode(string(values[i]), 0)
		if values[i] == nil {
			constant = &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true}}}
		}
		defaultOf(stmt.GetCmds()[command]).RawExpr = constant
	}
	return deparser.Deparse(&pg.Node{Node: &pg.Node_AlterTableStmt{AlterTableStmt: stmt}})
}
