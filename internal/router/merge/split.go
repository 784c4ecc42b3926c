package merge

import (
	"cmp"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/ast"
)

// splitter parts a query with aggregates or windows in two. The shards run its
// FROM and WHERE, and aggregate what they can. The rest runs on their results.
type splitter struct {
	*compiler
	body *pg.SelectStmt
	// parts are the columns that the shards give. Keys are the first of them.
	parts []*pg.Node
	keys  int
	// finer are further parts to group by, such as those that DISTINCT aggregates take.
	finer []int
	// operands are all that the shards evaluate for one row.
	operands []*pg.Node

	grouped, groupingSets, keyless bool
	// raw says that the shards can't aggregate, and give every row.
	raw bool
	// sums are the expressions that total a part, by its index, and means those parts that an avg divides.
	sums  map[*pg.Node]int
	means []int
	// buildsOnKeys says that the final query has a key as part of a larger expression.
	buildsOnKeys bool
	unfit        bool
}

// split returns the step that finishes a query, or nil if it can't be parted so.
func (c *compiler) split(body *pg.SelectStmt, last *shape, keyless bool) (*step, error) {
	s := &splitter{compiler: c, body: body, keyless: keyless, sums: map[*pg.Node]int{}}
	final := &pg.SelectStmt{TargetList: body.GetTargetList(), HavingClause: body.GetHavingClause(), WindowClause: body.GetWindowClause()}
	windows := s.survey(final)
	if s.unfit || len(body.GetFromClause()) == 0 || !s.grouped && !windows {
		return nil, nil
	}
	values, err := s.expandStars()
	if err != nil || s.unfit {
		return nil, err
	}
	final = newSelect(values)
	for _, item := range body.GetGroupClause() {
		if final.GroupClause, err = s.addGroup(final.GroupClause, proto.CloneOf(item), values); err != nil {
			return nil, err
		}
	}
	s.keys = len(s.parts)
	if err := s.filterEarly(final.GetGroupClause()); err != nil {
		return nil, err
	}
	if s.groupingSets {
		if differ, err := s.keysDiffer(); !differ {
			return nil, err
		}
	}
	final.HavingClause, final.WindowClause, final.GroupDistinct = body.GetHavingClause(), body.GetWindowClause(), body.GetGroupDistinct()
	final = s.rewrite(final)
	if s.unfit {
		return nil, nil
	}
	if s.groupingSets && s.buildsOnKeys {
		if apart, err := s.keysStandAlone(); !apart {
			return nil, err
		}
	}
	return s.steps(final, last, windows)
}

// keysDiffer reports whether no key is another one spelled otherwise, or a constant. A grouping set nulls all the
// spellings of a key, and only one place of a constant. Only PostgreSQL can compare keys that are more than a name.
func (s *splitter) keysDiffer() (bool, error) {
	bare := true
	for i, key := range s.parts {
		if !has[*pg.ColumnRef](key) {
			return false, nil
		}
		if bare = bare && bareName(key) != ""; bare || i == 0 {
			continue
		}
		trial := s.rows(&pg.Node{Node: &pg.Node_GroupingFunc{GroupingFunc: &pg.GroupingFunc{Args: s.parts[i : i+1]}}})
		trial.GroupClause = s.parts[:i]
		if lacks, err := s.lacksKey(trial); !lacks {
			return false, err
		}
	}
	return true, nil
}

// keysStandAlone reports whether no key can be computed from the others. If one can, an expression over those may
// be that key to PostgreSQL, by another spelling or an implicit cast, and then it is null in other grouping sets.
func (s *splitter) keysStandAlone() (bool, error) {
	keys := s.parts[:s.keys]
	for i, key := range keys {
		if key.GetColumnRef() != nil || len(keys) == 1 {
			continue
		}
		// Unlike a plain list, a ROLLUP lets no primary key stand for its table's other columns.
		others := &pg.GroupingSet{Kind: pg.GroupingSetKind_GROUPING_SET_ROLLUP, Content: slices.Concat(keys[:i], keys[i+1:])}
		trial := s.rows(key)
		trial.GroupClause = []*pg.Node{{Node: &pg.Node_GroupingSet{GroupingSet: others}}}
		if lacks, err := s.lacksKey(trial); !lacks {
			return false, err
		}
	}
	return true, nil
}

// lacksKey reports whether PostgreSQL rejects a query for using what it doesn't group by.
func (s *splitter) lacksKey(trial *pg.SelectStmt) (bool, error) {
	const groupingError = "42803"
	text, err := s.render(trial)
	if err != nil {
		return false, err
	}
	code, err := s.Shards.Objection(text.sql)
	return code == groupingError, err
}

// survey finds out how a query aggregates, and reports whether it has windows.
func (s *splitter) survey(outputs *pg.SelectStmt) (windows bool) {
	s.grouped = len(s.body.GetGroupClause()) > 0 || outputs.GetHavingClause() != nil
	walk(outputs, func(node proto.Message) bool {
		switch node := node.(type) {
		case *pg.SelectStmt:
			s.unfit = s.unfit || node != outputs && mentions(node, withNames(s.body))
			return node == outputs
		case *pg.JsonAggConstructor:
			s.unfit = true
		case *pg.FuncCall:
			windows, s.unfit = windows || node.GetOver() != nil, s.unfit || s.mayBeEither(node)
			if s.isAggregate(node) {
				s.grouped, s.raw = true, s.raw || s.combiner(node) == "" && !groupsItsInputs(node)
			}
		}
		return true
	})
	return windows
}

// expandStars returns an expression for each column.
func (s *splitter) expandStars() (values []*pg.Node, err error) {
	for _, value := range valuesOf(s.body.GetTargetList()) {
		if !ast.IsStar(value) {
			values = append(values, value)
			continue
		}
		parts := value.GetColumnRef().GetFields()
		if s.unfit = parts == nil; s.unfit {
			return nil, nil
		}
		fields, err := s.describe(s.rows(value))
		if err != nil {
			return nil, err
		}
		for _, field := range fields {
			values = append(values, pg.MakeColumnRefNode(slices.Concat(parts[:len(parts)-1], dotted(field.Name)), 0))
		}
	}
	return values, nil
}

// rows selects values from the rows that pass the query's WHERE.
func (s *splitter) rows(values ...*pg.Node) *pg.SelectStmt {
	stmt := newSelect(values, s.body.GetFromClause()...)
	stmt.WithClause, stmt.WhereClause = s.body.GetWithClause(), s.body.GetWhereClause()
	return stmt
}

// addGroup makes a key of each expression in an item of GROUP BY, and appends the item in terms of those.
func (s *splitter) addGroup(items []*pg.Node, item *pg.Node, values []*pg.Node) (_ []*pg.Node, err error) {
	var inner *[]*pg.Node
	switch row, set := item.GetRowExpr(), item.GetGroupingSet(); {
	case set != nil:
		inner, s.groupingSets = &set.Content, true
	case row.GetRowFormat() == pg.CoercionForm_COERCE_IMPLICIT_CAST:
		inner = &row.Args
	default:
		value, err := s.groupValue(item, values)
		key := s.keyLike(s.parts, value)
		s.unfit = s.unfit || key != nil && s.Planner.Varies(s.Scope, key) // two draws are two keys
		return append(items, s.lift(cmp.Or(key, value))), err
	}
	var rewritten []*pg.Node
	for _, member := range *inner {
		if rewritten, err = s.addGroup(rewritten, member, values); err != nil {
			return nil, err
		}
	}
	*inner = rewritten
	return append(items, item), nil
}

// groupValue resolves an item of GROUP BY, for which the name of an input comes before that of an output.
func (s *splitter) groupValue(item *pg.Node, values []*pg.Node) (*pg.Node, error) {
	if i := position(item); i >= 0 {
		return values[i], nil
	}
	name := bareName(item)
	i := slices.IndexFunc(s.body.GetTargetList(), func(target *pg.Node) bool { return name != "" && target.GetResTarget().GetName() == name })
	if i < 0 {
		return item, nil
	}
	inputs, err := s.describe(s.rows(star()))
	if hasField(inputs, name) {
		return item, err
	}
	return s.body.GetTargetList()[i].GetResTarget().GetVal(), err
}

// part has the shards give an expression, and returns its index.
func (s *splitter) part(value *pg.Node) int {
	if i := s.search(s.parts, value); i >= 0 {
		return i
	}
	s.parts = append(s.parts, proto.CloneOf(value))
	return len(s.parts) - 1
}

// lift has the shards evaluate an expression for each row, and returns its column.
func (s *splitter) lift(value *pg.Node) *pg.Node {
	s.operands = append(s.operands, proto.CloneOf(single(value)))
	return columnRef(columnName(s.part(single(value))))
}

// rewrite returns a query's outputs in terms of the parts.
func (s *splitter) rewrite(final *pg.SelectStmt) *pg.SelectStmt {
	final = proto.CloneOf(final)
	for _, value := range valuesOf(final.GetTargetList()) {
		if key := s.keyLike(s.parts[:s.keys], value); key != nil {
			value.Node = s.lift(key).GetNode()
		} else {
			walk(value, s.rewriteNode)
		}
	}
	for _, clause := range append(final.GetWindowClause(), final.GetHavingClause()) {
		walk(clause, s.rewriteNode)
	}
	return final
}

// keyLike returns the key that an expression repeats, or nil. To PostgreSQL, date(x) is x::date.
func (s *splitter) keyLike(keys []*pg.Node, value *pg.Node) *pg.Node {
	i := s.search(keys, value)
	if operand := s.dateOperand(value); i < 0 && operand != nil {
		i = slices.IndexFunc(keys, func(key *pg.Node) bool { return proto.Equal(s.dateOperand(key), operand) })
	}
	if i < 0 {
		return nil
	}
	return keys[i]
}

// dateOperand returns the x of either form, or nil.
func (s *splitter) dateOperand(value *pg.Node) *pg.Node {
	isDate := func(parts []*pg.Node) bool {
		schema, name := lastTwo(parts)
		return schema == "" && name == "date" && len(s.usersOwn(&pg.FuncCall{Funcname: parts})) == 0
	}
	if call := value.GetFuncCall(); len(call.GetArgs()) == 1 && isDate(call.GetFuncname()) {
		return call.GetArgs()[0]
	}
	if name := value.GetTypeCast().GetTypeName(); name.GetArrayBounds() == nil && isDate(name.GetNames()) {
		return value.GetTypeCast().GetArg()
	}
	return nil
}

// rewriteNode leaves the shards as little as it can, since they would evaluate it
// even for the groups that HAVING drops.
func (s *splitter) rewriteNode(m proto.Message) bool {
	node, ok := m.(*pg.Node)
	if !ok || node.GetSelectStmt() != nil || isConstant(node) {
		return !ok
	}
	switch key := s.keyLike(s.parts[:s.keys], node); {
	case key != nil:
		node.Node, s.buildsOnKeys = s.lift(key).GetNode(), true
	case s.isAggregate(node.GetFuncCall()):
		s.rewriteAggregate(node)
	case node.GetColumnRef() != nil || node.GetSubLink() != nil && isCorrelated(node.GetSubLink().GetSubselect()) || s.guardsSubquery(node):
		s.unfit = s.unfit || s.groupingSets || ast.IsStar(node)
		value := s.lift(node)
		if s.grouped && s.keyless {
			s.finer = append(s.finer, s.part(single(node)))
		}
		if s.grouped {
			value = s.ofFirstRow(value)
		}
		node.Node = value.GetNode()
	default:
		return true
	}
	return false
}

// ofFirstRow takes a part that is no key. It is the same in all of a group, unless it is in a key's expression that is spelled otherwise.
// All such parts must then come from one row, and any_value passes over nulls.
func (s *splitter) ofFirstRow(part *pg.Node) *pg.Node {
	value := builtin("any_value", part)
	if !slices.ContainsFunc(s.parts[:s.keys], func(key *pg.Node) bool { return key.GetColumnRef() == nil }) {
		return value
	}
	present := builtin("bool", builtin("any_value", builtin("num_nonnulls", proto.CloneOf(part))))
	return pg.MakeCaseExprNode(nil, []*pg.Node{pg.MakeCaseWhenNode(present, value, 0)}, 0)
}

// steps makes the shards' step, and returns the one that takes its rows.
func (s *splitter) steps(final *pg.SelectStmt, last *shape, windows bool) (*step, error) {
	route, err := s.routeOf(s.rows(s.operands...))
	if route == nil {
		return nil, err
	}
	in := &input{early: s.maySkipSubquery()}
	final.FromClause = []*pg.Node{s.newInput(in)}
	if fit, err := s.routeOf(final); fit == nil {
		return nil, err
	}
	if err := s.compileParts(in, route); err != nil {
		return nil, err
	}
	if err := s.keepCollations(final, in.columns); err != nil {
		return nil, err
	}
	for _, part := range slices.AppendSeq(slices.Clone(s.means), maps.Values(s.sums)) {
		if in.columns[part].oid >= firstUserOID {
			return nil, cannotMerge("adding up values of type " + in.columns[part].typeName)
		}
	}
	for sum, part := range s.sums {
		if in.columns[part].oid == pgtype.Int8OID { // whose sum is a numeric
			sum.Node = builtin("int8", &pg.Node{Node: sum.GetNode()}).GetNode()
		}
	}
	st, err := s.direct(final)
	if err != nil {
		return nil, err
	}
	st.totals = s.onlyTotals(in, last)
	partial := &shape{width: len(s.parts), columns: in.columns}
	if s.keys > 0 && route.Scatters() && !s.groupingSets && !windows && !has[*pg.SubLink](final) {
		st.groups, st.inOrder = in, partial.sortByGroups(s.keys, last, valuesOf(final.GetTargetList()))
	}
	if route.Scatters() && s.countsOneValue(last) {
		st.groups, st.inOrder, st.counts = in, true, true
		partial.keys, partial.peers = []key{{column: s.finer[0]}}, 1
	}
	if err := s.wrap(in.step, partial); err != nil {
		return nil, err
	}
	in.step.spellExactly(0, in.columns)
	return st, nil
}

func (s *splitter) compileParts(in *input, route *plan.Plan) error {
	if s.grouped && !s.raw && len(s.parts) == 0 { // or the shards would give every row
		s.parts = []*pg.Node{builtin("count", integer(1))}
	}
	partial := s.rows(s.parts...)
	for i := range s.parts {
		if !s.raw && (i < s.keys || slices.Contains(s.finer, i)) {
			partial.GroupClause = append(partial.GroupClause, integer(i+1))
		}
	}
	text, err := s.render(partial)
	if err != nil {
		return err
	}
	in.step = &step{text: text, route: route, oneRow: s.grouped && !s.raw && len(partial.GetGroupClause()) == 0}
	if in.columns, err = s.probe(text, len(s.parts)); err != nil {
		return err
	}
	narrow := false
	for _, part := range s.means {
		if in.columns[part].oid == pgtype.Float4OID { // which avg adds up as a float8
			sum := s.parts[part].GetFuncCall()
			sum.Args[0], narrow, in.columns[part].oid = builtin("float8", sum.GetArgs()[0]), true, pgtype.Float8OID
		}
	}
	if narrow {
		return s.compileParts(in, route)
	}
	return nil
}

// sortByGroups orders the parts by their first columns. It follows the final
// query's order if it can, and reports whether that query's results then do too.
func (s *shape) sortByGroups(keys int, final *shape, outputs []*pg.Node) (inOrder bool) {
	inOrder = final.peers == 0
	for _, k := range final.keys {
		k.column = slices.Index(columnNames(keys), bareName(outputs[k.column]))
		if inOrder = inOrder && k.column >= 0; inOrder {
			s.addKey(k)
		}
	}
	for i := range keys {
		s.addKey(key{column: i})
	}
	s.peers = keys
	return inOrder
}
