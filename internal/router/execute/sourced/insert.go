package sourced

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/limited"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/deparser"
	"zoneproof/internal/terse"
)

// maxCells bounds the cells of a VALUES list that one query computes. PostgreSQL allows it 1,664 outputs.
const maxCells = 1600

// insertRows is for INSERT ... SELECT. The query's rows come back as one array for each column.
func (w *write) insertRows() (last executor.Query, err error) {
	stmt := w.Tree.GetInsertStmt()
	own := countDraws(stmt)
	if err := w.x.WriteSharedDraws(stmt, w.ask); err != nil {
		return last, err
	}
	w.serials = countDraws(stmt) - own
	source := stmt.GetSelectStmt().GetSelectStmt()
	if stmt.GetWithClause() != nil && source.GetWithClause() != nil {
		return last, w.refuse(sourceHint)
	}
	source.WithClause, stmt.WithClause = cmp.Or(source.GetWithClause(), stmt.GetWithClause()), nil
	kept, err := w.keptOutputs(source)
	if err != nil {
		return last, err
	}
	reading, casts, err := w.reading(source)
	if len(casts) == 0 || err != nil {
		return last, cmp.Or(err, w.refuse(sourceHint))
	}
	var calls []*pg.Node
	for i := range casts {
		calls = append(calls, w.drawsIn(kept[i])...)
	}
	drawing, err := w.newDrawing(calls, stmt.GetRelation())
	if err != nil {
		return last, err
	}
	if err := w.readArrays(stmt, casts, kept, calls); err != nil {
		return last, err
	}
	sql, err := w.beginInsert()
	if err != nil {
		return last, err
	}
	arrays, rows, err := w.gather(reading, len(casts))
	if err != nil {
		return last, err
	}
	drawn, err := drawing.draw(rows)
	if err != nil {
		return last, err
	}
	for _, values := range drawn {
		arrays = append(arrays, executor.ArrayOf(values))
	}
	return w.withArrays(sql, arrays)
}

// keptOutputs returns, by their places, the outputs that the write computes itself. A literal with no type takes its
// column's, and a constant key keeps the write to one shard. An output that draws leaves the source, where a NULL takes its place.
func (w *write) keptOutputs(source *pg.SelectStmt) (map[int]*pg.Node, error) {
	targets := source.GetTargetList()
	isKept := func(target *pg.Node) bool {
		value := target.GetResTarget().GetVal()
		return ast.IsUntyped(value) || w.drawsIn(value) != nil || new(confine.Text).Constants(value, false) != nil && !hasGroupingSets(source)
	}
	if !slices.ContainsFunc(targets, isKept) {
		return nil, nil
	}
	sql, err := textOf(source)
	if err != nil {
		return nil, err
	}
	fields, err := w.x.Shards.Describe(sql)
	if err != nil {
		return nil, err
	}
	kept := map[int]*pg.Node{}
	for i, node := range targets {
		target, place := node.GetResTarget(), i
		if !isKept(node) {
			continue
		}
		if slices.ContainsFunc(targets[:i], ast.IsStarTarget) {
			if place += len(fields) - len(targets); slices.ContainsFunc(targets[i:], ast.IsStarTarget) {
				return nil, w.refuse(sourceHint)
			}
		}
		switch draws := w.drawsIn(target.GetVal()) != nil; {
		case hasGroupingSets(source):
			return nil, w.refuse(sourceHint)
		case draws && (merge.NamesOutput(source, place, fields[place].Name) || !w.mayDrawLater(source, target.GetVal())):
			return nil, w.refuse(drawsHint)
		case draws:
			kept[place], target.Val = target.GetVal(), &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true}}}
		default: // if the source names a literal, that is text, and so is its column
			kept[place] = target.GetVal()
		}
	}
	return kept, nil
}

// hasGroupingSets is true of a query that may turn a constant output into NULL.
func hasGroupingSets(query *pg.SelectStmt) bool {
	return slices.ContainsFunc(query.GetGroupClause(), func(item *pg.Node) bool { return item.GetGroupingSet() != nil })
}

// mayDrawLater reports whether an output needs nothing of the source's rows, and is computed once for each that it gives.
func (w *write) mayDrawLater(source *pg.SelectStmt, output *pg.Node) bool {
	returnsSet := func(node *pg.Node) bool { return w.Names.ReturnsSet(node) }
	if source.GetLimitOffset() != nil || len(source.GetDistinctClause()) > 0 || source.GetLimitOption() == pg.LimitOption_LIMIT_OPTION_WITH_TIES ||
		slices.ContainsFunc(slices.Concat(source.GetTargetList(), source.GetSortClause()), returnsSet) ||
		slices.ContainsFunc(source.GetGroupClause(), func(item *pg.Node) bool { return item.GetRowExpr() != nil }) {
		return false
	}
	return !ast.Holds(output, func(m proto.Message) bool {
		switch m := m.(type) {
		case *pg.FuncCall:
			return w.combines(m)
		case *pg.ColumnRef, *pg.SubLink, *pg.GroupingFunc, *pg.JsonAggConstructor:
			return true
		}
		return false
	})
}

// readArrays gives an INSERT a source that reads an array for each column, and then one for each call of nextval.
// Its form is one whose keys the planner can read.
func (w *write) readArrays(stmt *pg.InsertStmt, casts []string, kept map[int]*pg.Node, calls []*pg.Node) error {
	var arrays, columns []string
	for i := range len(casts) + len(calls) {
		arrays, columns = append(arrays, fmt.Sprintf("$%d::pg_catalog.text[]", w.Params+1+i)), append(columns, fmt.Sprint("zoneproof_", i))
	}
	unnest := terse.Choose(len(arrays) == 1, "pg_catalog.unnest", "unnest") // with several arrays it is syntax
	query, err := w.query("SELECT FROM %s(%s) AS zoneproof_read (%s)", unnest, strings.Join(arrays, ", "), strings.Join(columns, ", "))
	if err != nil {
		return err
	}
	values := make([]*pg.Node, len(casts))
	for i, cast := range casts {
		if values[i] = kept[i]; values[i] == nil {
			values[i] = new(pg.Node)
			err = cmp.Or(err, w.replace(values[i], "%s%s", columns[i], cast))
		}
	}
	for i, call := range calls {
		err = cmp.Or(err, w.replace(call, "%s%s", columns[len(casts)+i], drawnCast))
	}
	query.TargetList = outputsOf(values)
	stmt.SelectStmt = &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}
	return err
}

// insertCells is for a VALUES list. One query computes its cells that may read a table, and each becomes a parameter.
func (w *write) insertCells() (last executor.Query, err error) {
	stmt := w.Tree.GetInsertStmt()
	if err := w.writeDefaults(stmt); err != nil {
		return last, err
	}
	var cells, calls []*pg.Node
	for _, row := range stmt.GetSelectStmt().GetSelectStmt().GetValuesLists() {
		for _, cell := range row.GetList().GetItems() {
			switch {
			case ast.IsStar(cell) || w.Names.ReturnsSet(cell) || max(len(cells), len(calls)) >= maxCells:
				return last, w.refuse(sourceHint)
			case ast.HasSubquery(cell) || w.callsReader(cell):
				cells = append(cells, cell)
			default:
				calls = append(calls, w.drawsIn(cell)...)
			}
		}
	}
	source := &pg.SelectStmt{TargetList: outputsOf(cells), WithClause: stmt.GetWithClause()}
	reading, casts, err := w.reading(source)
	if err != nil {
		return last, err
	}
	drawing, err := w.newDrawing(calls, stmt.GetRelation())
	casts, stmt.WithClause = append(casts, slices.Repeat([]string{drawnCast}, len(calls))...), nil
	for i, node := range slices.Concat(cells, calls) {
		err = cmp.Or(err, w.replace(node, "$%d%s", w.Params+1+i, casts[i]))
	}
	if err != nil {
		return last, err
	}
	sql, err := w.beginInsert()
	if err != nil {
		return last, err
	}
	values, err := w.s.NestedValues(w.bound(reading, nil, 0, nil))
	if err != nil {
		return last, err
	}
	drawn, err := drawing.draw(1)
	if err != nil {
		return last, err
	}
	return w.last(sql, append(values, slices.Concat(drawn...)...), pgtype.TextOID)
}

// writeDefaults writes out those of a VALUES list that must be computed with its cells.
func (w *write) writeDefaults(stmt *pg.InsertStmt) error {
	whole := proto.CloneOf(stmt)
	err := w.x.WriteSharedDraws(whole, w.ask)
	if countDraws(whole) < maxCells {
		stmt.Cols, stmt.SelectStmt, stmt.Override = whole.GetCols(), whole.GetSelectStmt(), whole.GetOverride()
	}
	return err
}

// callsReader reports whether a cell calls a function that reads a table with the statement's snapshot.
func (w *write) callsReader(cell *pg.Node) bool {
	if !plan.CallsReader(w.x.Plan.Effects) || cell.GetSetToDefault() != nil {
		return false
	}
	sql, err := textOf(&pg.SelectStmt{TargetList: outputsOf([]*pg.Node{cell})})
	if err != nil {
		return false // vetWriting refuses what is left
	}
	p, err := w.s.Planner.Prepare(w.x.Scope, sql)
	return err == nil && plan.CallsReader(p.Effects)
}

// reading returns the text of an INSERT's query, and the casts that get its values back.
func (w *write) reading(query *pg.SelectStmt) (sql string, casts []string, err error) {
	if sql, err = textOf(query); err != nil {
		return "", nil, err
	}
	if err := w.vetReading(sql); err != nil {
		return "", nil, err
	}
	alike, err := textOf(withoutChanges(query))
	if err != nil {
		return "", nil, err
	}
	columns, err := limited.Carried(w.s, w.x, alike, w.refuse(valuesHint))
	if err != nil {
		return "", nil, err
	}
	exact := merge.SpellExactly(sql, columns.Inexact)
	if alike != sql && exact != sql { // a WITH that writes must stay at the top
		return "", nil, w.refuse(valuesHint)
	}
	return exact, columns.Casts, w.vetCasts(columns.Casts)
}

// withoutChanges returns a query with the same columns, in whose WITH a SELECT stands for each UPDATE and DELETE. That can be a subquery.
func withoutChanges(query *pg.SelectStmt) *pg.SelectStmt {
	query = proto.CloneOf(query)
	for _, cte := range query.GetWithClause().GetCtes() {
		node := cte.GetCommonTableExpr().GetCtequery()
		if change, ok := ast.Unwrap(node).(ast.ChangeStmt); ok {
			update, deletion := node.GetUpdateStmt(), node.GetDeleteStmt()
			table := []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: change.GetRelation()}}}
			node.Node = &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
				TargetList: change.GetReturningList(), WithClause: change.GetWithClause(),
				FromClause: slices.Concat(table, update.GetFromClause(), deletion.GetUsingClause()),
			}}
		}
	}
	return query
}

// beginInsert returns the text of the INSERT, which must by now read nothing, and locks its table.
func (w *write) beginInsert() (string, error) {
	target := w.Tree.GetInsertStmt().GetRelation()
	if ast.Holds(w.Tree, func(m proto.Message) bool {
		table, named := m.(*pg.RangeVar)
		return named && table != target || isNextval(m)
	}) {
		return "", w.refuse(writingHint)
	}
	sql, err := deparser.Deparse(w.Tree)
	if err := cmp.Or(err, w.vetWriting(sql)); err != nil {
		return "", err
	}
	return sql, w.lockTable(target)
}

// gather runs a query, and returns each of its columns as an array. It stops as soon as they are too large.
func (w *write) gather(sql string, width int) (arrays [][]byte, rows int, err error) {
	defer w.s.Tx.InBlockAwhile()() // the transaction goes on after it
	var held executor.Holding
	defer held.Free()
	arrays = make([][]byte, width)
	var values [][]byte
	err = w.s.Nested.RunNested(w.bound(sql, nil, 0, nil), func(client *pgmsg.Output, m pgmsg.Message) error {
		if m.Kind() == pgmsg.Notice {
			client.Pass(m)
		}
		if m.Kind() != pgmsg.DataRow {
			return nil
		}
		size := 0
		values = (&pgmsg.Fields{Rest: m.Body()}).Values(values[:0])
		if len(values) != width {
			return txn.ErrSchemaChanged
		}
		for i, value := range values {
			arrays[i] = executor.AppendElement(arrays[i], value)
			size += len(arrays[i])
		}
		if rows++; size > maxCarriedBytes {
			return errTooLarge
		}
		return w.s.Hold(&held, size)
	})
	for i := range arrays {
		arrays[i] = executor.EndArray(arrays[i])
	}
	return arrays, rows, err
}

func outputsOf(values []*pg.Node) (outputs []*pg.Node) {
	for _, value := range values {
		outputs = append(outputs, pg.MakeResTargetNodeWithVal(value, 0))
	}
	return outputs
}

func textOf(query *pg.SelectStmt) (string, error) {
	return deparser.Deparse(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}})
}
