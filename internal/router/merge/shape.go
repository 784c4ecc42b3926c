package merge

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/sql/ast"
)

// shape is what a query does with its rows last: DISTINCT, ORDER BY, LIMIT and OFFSET.
type shape struct {
	// width is the number of the query's columns, and hidden are those added to sort by.
	width  int
	hidden []*pg.Node
	keys   []key
	// peers is how many of the first keys tell one group of rows from the next.
	peers int
	// distinct keeps a group's first row. Every column counts if whole is set.
	distinct, whole bool
	bounds          *bounds
	// generates says that an output makes several rows of one, which must keep their order.
	generates bool
	// columns is nil until their types are known.
	columns []column
}

// key is an item of ORDER BY.
type key struct {
	column                 int
	descending, nullsFirst bool
}

func (k key) direction() string {
	direction, nulls := " ASC", " NULLS LAST"
	if k.descending {
		direction = " DESC"
	}
	if k.nullsFirst {
		nulls = " NULLS FIRST"
	}
	return direction + nulls
}

// columnName names a column of a query that the router wrote.
func columnName(i int) string { return fmt.Sprintf("zoneproof_%d", i+1) }

func columnNames(count int) []string {
	names := make([]string, count)
	for i := range names {
		names[i] = columnName(i)
	}
	return names
}

func orderBy(keys []key) string {
	items := make([]string, len(keys))
	for i, k := range keys {
		items[i] = columnName(k.column) + k.direction()
	}
	return strings.Join(items, ", ")
}

func (s *shape) addKey(k key) {
	if !slices.ContainsFunc(s.keys, func(other key) bool { return other.column == k.column }) {
		s.keys = append(s.keys, k)
	}
}

// peel parts a query into its shape and the rest.
func (c *compiler) peel(stmt *pg.SelectStmt, fields []Field) (body *pg.SelectStmt, s *shape, err error) {
	body, s = proto.CloneOf(stmt), &shape{width: len(fields)}
	for _, item := range body.GetSortClause() {
		by := item.GetSortBy()
		if by.GetSortbyDir() == pg.SortByDir_SORTBY_USING {
			return nil, nil, cannotMerge("ORDER BY ... USING")
		}
		if err := c.nameOutput(item, body, len(fields)); err != nil {
			return nil, nil, err
		}
		k := key{column: s.columnFor(by.GetNode(), body, fields), descending: by.GetSortbyDir() == pg.SortByDir_SORTBY_DESC}
		nulls := by.GetSortbyNulls()
		k.nullsFirst = nulls == pg.SortByNulls_SORTBY_NULLS_FIRST || k.descending && nulls != pg.SortByNulls_SORTBY_NULLS_LAST
		s.addKey(k)
	}
	if err := c.addDistinct(s, body, fields); err != nil {
		return nil, nil, err
	}
	if s.bounds, err = c.boundsOf(body); err != nil {
		return nil, nil, err
	}
	s.generates = len(s.keys) > 0 && !s.whole &&
		slices.ContainsFunc(body.GetTargetList(), func(output *pg.Node) bool { return c.Planner.ReturnsSet(c.Scope, output) })
	switch ties := s.bounds != nil && s.bounds.ties; {
	case ties && s.distinct:
		return nil, nil, cannotMerge("DISTINCT together with WITH TIES")
	case s.generates && (ties || s.distinct): // PostgreSQL may pick the rows before it calls the function
		return nil, nil, cannotMerge("a set-returning output together with DISTINCT ON or WITH TIES")
	case s.whole && slices.ContainsFunc(s.hidden, func(value *pg.Node) bool { return c.Planner.Varies(c.Scope, value) }):
		return nil, nil, cannotMerge("DISTINCT with a volatile output that ORDER BY spells otherwise")
	case len(s.hidden) > 0 && len(body.GetValuesLists()) > 0:
		return nil, nil, cannotMerge("sorting VALUES by an expression")
	case ties:
		s.peers = len(s.keys)
	}
	for i, value := range s.hidden {
		body.TargetList = append(body.TargetList, pg.MakeResTargetNodeWithNameAndVal(columnName(s.width+i), single(value), 0))
	}
	body.SortClause, body.DistinctClause, body.LimitCount, body.LimitOffset = nil, nil, nil, nil
	body.LimitOption = pg.LimitOption_LIMIT_OPTION_DEFAULT
	return body, s, nil
}

// single keeps t.* one value where it would be several columns.
func single(value *pg.Node) *pg.Node {
	if ast.IsStar(value) {
		return coalesce(value)
	}
	return value
}

// columnFor resolves an item of ORDER BY or DISTINCT ON, for which the name of an
// output comes before that of an input.
func (s *shape) columnFor(item *pg.Node, body *pg.SelectStmt, fields []Field) int {
	values := valuesOf(body.GetTargetList())
	if i := slices.IndexFunc(values, ast.IsStar); i >= 0 {
		values = values[:i]
	}
	named := slices.IndexFunc(fields, func(f Field) bool { return f.Name == bareName(item) })
	for _, i := range []int{position(item), named, indexOf(values, item)} {
		if i >= 0 {
			return i
		}
	}
	if indexOf(s.hidden, item) < 0 {
		s.hidden = append(s.hidden, item)
	}
	return s.width + indexOf(s.hidden, item)
}

func (c *compiler) addDistinct(s *shape, body *pg.SelectStmt, fields []Field) error {
	items := body.GetDistinctClause()
	if s.distinct = len(items) > 0; !s.distinct {
		return nil
	}
	if s.whole = items[0].GetNode() == nil; !s.whole {
		return c.distinctOn(s, body, fields)
	}
	for i := range s.width {
		s.addKey(key{column: i})
	}
	s.peers = len(s.keys)
	return nil
}

// wrap has each of a step's shards give its rows a shape. If there can be several,
// each adds the keys to its rows, and skips none.
func (c *compiler) wrap(st *step, s *shape) error {
	st.width, st.bounds = s.width, s.bounds
	if len(s.keys) == 0 && s.bounds == nil {
		return nil
	}
	all := columnNames(s.width + len(s.hidden))
	from := " FROM (" + st.sql + ") AS zoneproof_rows"
	if len(all) > 0 {
		from += " (" + strings.Join(all, ", ") + ")"
	}
	var keys []string
	for _, k := range s.keys {
		keys = append(keys, all[k.column])
	}
	outputs := all[:s.width]
	if len(keys) > 0 && st.mayBeSeveral() {
		columns, err := c.keyColumns(s, text{"SELECT " + strings.Join(keys, ", ") + from, st.inputs})
		if err != nil {
			return err
		}
		st.order, outputs = c.newOrder(s, columns), slices.Concat(outputs, keys)
	}
	st.sql = "SELECT "
	if s.whole && len(s.hidden) == 0 { // a hidden column is then an output in other words
		st.sql += "DISTINCT "
	} else if s.distinct {
		st.sql += "DISTINCT ON (" + strings.Join(keys[:s.peers], ", ") + ") "
	}
	st.sql += strings.Join(outputs, ", ") + from
	if len(keys) > 0 {
		st.sql += " ORDER BY " + orderBy(s.keys)
	}
	if s.generates {
		st.sql += ", pg_catalog.row_number() OVER ()"
	}
	st.sql += s.bounds.clause(len(c.Params.Values) + st.paramCount())
	if st.order != nil {
		st.spellExactly(st.width, st.order.columns)
	}
	return nil
}

// mayBeSeveral reports whether a step's rows can come in more than one result.
func (st *step) mayBeSeveral() bool { return st.groups != nil || st.route.Scatters() }

func (c *compiler) keyColumns(s *shape, keys text) (columns []column, err error) {
	if s.columns == nil {
		return c.probe(keys, len(s.keys))
	}
	for _, k := range s.keys {
		columns = append(columns, s.columns[k.column])
	}
	return columns, nil
}
