package sourced

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/execute/fill"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
)

// drawnCast restores a value of nextval from its text.
const drawnCast = "::pg_catalog.int8"

// maxDraws bounds one statement's calls of nextval.
const maxDraws = 100_000

var errTooManyDraws = pgmsg.PastLimit("calls of nextval in a write on other shards than the sequence's", maxDraws,
	"Take fewer rows at a time, or make the call a default of the column.")

// drawsIn lists, in order, the calls of nextval that PostgreSQL makes exactly once whenever it evaluates an expression.
func (w *write) drawsIn(node *pg.Node) (calls []*pg.Node) {
	var operands []*pg.Node
	switch call, operator := node.GetFuncCall(), node.GetAExpr(); {
	case isNextval(call):
		if len(call.GetArgs()) == 1 && isConstant(call.GetArgs()[0]) && w.Names.Candidates(ast.NameOf(call.GetFuncname())) == nil {
			return []*pg.Node{node}
		}
	case call != nil && !w.combines(call):
		operands = call.GetArgs()
	case operator.GetKind() == pg.A_Expr_Kind_AEXPR_OP && operator.GetLexpr().GetRowExpr() == nil:
		operands = []*pg.Node{operator.GetLexpr(), operator.GetRexpr()}
	case node.GetTypeCast() != nil:
		operands = []*pg.Node{node.GetTypeCast().GetArg()}
	}
	for _, operand := range operands {
		calls = append(calls, w.drawsIn(operand)...)
	}
	return calls
}

func isNextval(m proto.Message) bool {
	call, _ := m.(*pg.FuncCall)
	return ast.NameOf(call.GetFuncname()).Builtin() == "nextval"
}

func countDraws(tree proto.Message) (count int) {
	ast.Holds(tree, func(m proto.Message) bool {
		if isNextval(m) {
			count++
		}
		return false
	})
	return count
}

func isConstant(node *pg.Node) bool {
	for node.GetTypeCast() != nil {
		node = node.GetTypeCast().GetArg()
	}
	return node.GetAConst() != nil || node.GetParamRef() != nil
}

// combines reports whether a call may be of an aggregate or a window function.
func (w *write) combines(call *pg.FuncCall) bool {
	name := ast.NameOf(call.GetFuncname())
	return plan.IsBuiltinAggregate(name.Builtin()) || slices.ContainsFunc(w.Names.Candidates(name), func(f *catalog.Function) bool { return f.Aggregate })
}

// drawing is a query that makes some calls of nextval for each of a number of rows. That is its last parameter.
type drawing struct {
	*write
	sql   string
	calls int
}

// newDrawing must come before the calls are replaced. No default of the written table may ask for their values.
func (w *write) newDrawing(calls []*pg.Node, target *pg.RangeVar) (drawing, error) {
	if len(calls) == 0 {
		return drawing{}, nil
	}
	for _, table := range w.Names.Meanings(target) {
		if column, err := fill.Recalling(w.s, w.x.Scope, ast.Spelled(target), table.Columns); column != "" || err != nil || table.Kind == catalog.View {
			return drawing{}, cmp.Or(err, w.refuse(drawsHint))
		}
	}
	query, err := w.query("SELECT FROM pg_catalog.generate_series(1, $%d)", w.Params+1)
	if err != nil {
		return drawing{}, err
	}
	query.TargetList = outputsOf(calls)
	sql, err := textOf(query)
	return drawing{w, sql, len(calls)}, err
}

// draw returns each call's values. If it can, it keeps them out of the transaction, which then needs no commit on shard 0.
func (d drawing) draw(rows int) ([][][]byte, error) {
	columns := make([][][]byte, d.calls)
	switch count := d.calls * rows; {
	case count == 0:
		return columns, nil
	case count-d.serials*rows > maxDraws:
		return nil, errTooManyDraws
	}
	q, err := d.s.Nested.PlanNested(d.bound(d.sql, [][]byte{[]byte(strconv.Itoa(rows))}, pgtype.Int4OID, nil))
	if err != nil {
		return nil, err
	}
	var values [][]byte
	if !d.s.RunsApart(q.Plan) || d.s.Co.MayHoldSequence(q.Plan) {
		values, err = d.s.NestedValues(q.Query)
	} else {
		if q.Plan.Has(effect.UsesHomeSequence) {
			d.s.Co.ExpectDraws(q.Plan)
		}
		values, err = d.s.AskApart(q)
	}
	for i, value := range values {
		columns[i%d.calls] = append(columns[i%d.calls], value)
	}
	return columns, err
}
