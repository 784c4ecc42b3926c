package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// A batch is the first rows of one sharded table, which a statement locks or changes. No shard
// knows which those are. So a merged query finds candidates, their shards lock those that still
// match, and that goes on until there are enough. A row is named by its address meanwhile.

// Claim has the queries that lock the batch of a SELECT. After the client's parameters,
// each takes an array of addresses, and then one more.
type Claim struct {
	// Limit gives the size of the batch. It takes only the client's parameters.
	Limit string
	// Find gives candidates at other addresses, up to a count. Its last two columns are the address and the key.
	Find string
	// Lock gives the addresses of those that it has locked, and Read the statement's result for
	// them. Both take an array of their keys, which narrows the route.
	Lock, Read string
}

// Change is an UPDATE or DELETE that picks a batch of its own table with a subquery.
type Change struct {
	// Pick is the subquery, made to lock its rows.
	Pick string
	stmt *pg.Node
	// batch is the subquery within stmt, and test the comparison of ctid with it, if that is its use.
	batch *pg.SelectStmt
	test  *pg.Node
}

// MayBatch reports whether [Planner.Batch] may help a statement that has no route.
func (p *Plan) MayBatch() bool {
	return p.Kind == Query && p.Writes && (p.Tag == "SELECT" || p.Tag == "UPDATE" || p.Tag == "DELETE") &&
		!p.Opaque && !p.Dynamic && !p.placement.home && len(p.Settings) == 0
}

// Batch rewrites a statement that has so many parameters. Both results are nil if it has no batch.
func (p *Planner) Batch(scope Scope, sql string, params int) (*Claim, *Change, error) {
	node, err := p.Parse(sql)
	if err != nil {
		return nil, nil, err
	}
	b := batcher{names: newNames(p.cache.indexOf(scope.Catalog), scope)}
	if stmt := node.GetSelectStmt(); stmt != nil {
		return b.claim(stmt, params), nil, b.err
	}
	return nil, b.change(node), b.err
}

type batcher struct {
	names names
	err   error
}

func (b *batcher) deparse(stmt *pg.SelectStmt) string {
	sql, err := Deparse(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: stmt}})
	b.err = cmp.Or(b.err, err)
	return sql
}

// fragment parses a query of the router's own.
func (b *batcher) fragment(format string, args ...any) *pg.SelectStmt {
	tree, err := parse(fmt.Sprintf(format, args...))
	if b.err = cmp.Or(b.err, err); err != nil {
		return new(pg.SelectStmt)
	}
	return tree[0].GetStmt().GetSelectStmt()
}

// batchTable returns the sharded table of a query that gives some of its rows, or nil.
func (b *batcher) batchTable(stmt *pg.SelectStmt) *pg.RangeVar {
	from := stmt.GetFromClause()
	if len(from) != 1 || stmt.GetLimitCount() == nil || stmt.GetLimitOption() != pg.LimitOption_LIMIT_OPTION_COUNT ||
		stmt.GetLimitOffset() != nil || stmt.GetWithClause() != nil ||
		slices.ContainsFunc(stmt.GetTargetList(), func(target *pg.Node) bool { return b.names.returnsSet(target) }) {
		return nil
	}
	table, err := b.names.relation(from[0].GetRangeVar())
	return choose(err == nil && table != nil && table.Key != "", from[0].GetRangeVar(), nil)
}

func rowOf(table *pg.RangeVar) string {
	return pgx.Identifier{cmp.Or(table.GetAlias().GetAliasname(), table.GetRelname())}.Sanitize()
}

func (b *batcher) claim(stmt *pg.SelectStmt, params int) *Claim {
	from := b.batchTable(stmt)
	if from == nil || len(stmt.GetLockingClause()) == 0 {
		return nil
	}
	table, _ := b.names.relation(from)
	row, key := rowOf(from), pgx.Identifier{table.Key}.Sanitize()
	others := b.fragment(`SELECT zoneproof.address(%[1]s.tableoid, %[1]s.ctid) AS zoneproof_address, %[1]s.%[2]s AS zoneproof_key
		WHERE zoneproof.address(%[1]s.tableoid, %[1]s.ctid) <> ALL ($%[3]d) LIMIT $%[4]d`, row, key, params+1, params+2)
	chosen := b.fragment("SELECT WHERE zoneproof.is_at(%[1]s.tableoid, %[1]s.ctid, $%[3]d) AND %[1]s.%[2]s = ANY ($%[4]d)", row, key, params+1, params+2)
	limit := b.fragment("SELECT NULL::pg_catalog.int8")
	if b.err != nil {
		return nil
	}
	limit.GetTargetList()[0].GetResTarget().GetVal().GetTypeCast().Arg = stmt.GetLimitCount()
	find, lock, read := proto.CloneOf(stmt), proto.CloneOf(stmt), proto.CloneOf(stmt)
	find.TargetList, find.LimitCount, find.LockingClause = append(find.TargetList, others.GetTargetList()...), others.GetLimitCount(), nil
	lock.TargetList, lock.SortClause, lock.LimitCount = others.GetTargetList()[:1], nil, nil
	read.WhereClause, read.LockingClause, read.LimitCount = chosen.GetWhereClause(), nil, nil
	lock.LimitOption, read.LimitOption = pg.LimitOption_LIMIT_OPTION_DEFAULT, pg.LimitOption_LIMIT_OPTION_DEFAULT
	find.WhereClause, lock.WhereClause = both(stmt.GetWhereClause(), others.GetWhereClause()), both(stmt.GetWhereClause(), chosen.GetWhereClause())
	return &Claim{Limit: b.deparse(limit), Find: b.deparse(find), Lock: b.deparse(lock), Read: b.deparse(read)}
}

func both(optional, condition *pg.Node) *pg.Node {
	if optional == nil {
		return condition
	}
	return pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, []*pg.Node{optional, condition}, 0)
}

func (b *batcher) change(node *pg.Node) *Change {
	stmt, ok := unwrap(node).(changeStmt)
	if !ok {
		return nil
	}
	target, _ := b.names.relation(stmt.GetRelation())
	c := &Change{stmt: node}
	var visit func(proto.Message)
	visit = func(m proto.Message) {
		if sub, ok := m.(*pg.SelectStmt); ok && c.batch == nil && b.picksFrom(sub, stmt) {
			if table, _ := b.names.relation(sub.GetFromClause()[0].GetRangeVar()); table == target {
				c.batch = sub
			}
		}
		eachChild(m, visit)
		if test, ok := m.(*pg.Node); ok && c.batch != nil && addressTest(test, c.batch) != nil {
			c.test = test
		}
	}
	if visit(node); c.batch == nil {
		return nil
	}
	pick := proto.CloneOf(c.batch)
	// The change takes a later snapshot, so the rows must stay as they were picked.
	if len(pick.GetLockingClause()) == 0 {
		pick.LockingClause = b.fragment("SELECT FOR %s", choose(node.GetDeleteStmt() != nil, "UPDATE", "NO KEY UPDATE")).GetLockingClause()
	}
	if c.test != nil {
		pick.TargetList = b.fragment("SELECT zoneproof.address(%[1]s.tableoid, %[1]s.ctid)", rowOf(pick.GetFromClause()[0].GetRangeVar())).GetTargetList()
	}
	c.Pick = b.deparse(pick)
	return c
}

// picksFrom reports whether a subquery could lock a batch if it stood alone.
func (b *batcher) picksFrom(sub *pg.SelectStmt, outer changeStmt) bool {
	if b.batchTable(sub) == nil || len(sub.GetDistinctClause())+len(sub.GetGroupClause()) > 0 {
		return false
	}
	sql, a := b.deparse(sub), newAnalysis(new(reader), b.names, &Statement{}, Plan{})
	n := newLevel(nil)
	a.walk(n, slices.Concat(sub.GetTargetList(), sub.GetSortClause())...)
	return !n.aggregates && len(n.windows) == 0 && !slices.ContainsFunc(outer.GetWithClause().GetCtes(), func(cte *pg.Node) bool {
		return Mentions(sql, cte.GetCommonTableExpr().GetCtename())
	})
}

// addressTest returns the left side of ctid IN (SELECT ctid ...) or ctid = ANY (ARRAY(SELECT ctid ...)), or nil.
func addressTest(test *pg.Node, batch *pg.SelectStmt) *pg.ColumnRef {
	link, left, operator := test.GetSubLink(), test.GetSubLink().GetTestexpr(), test.GetSubLink().GetOperName()
	kind := pg.SubLinkType_ANY_SUBLINK
	if e := test.GetAExpr(); e.GetKind() == pg.A_Expr_Kind_AEXPR_OP_ANY {
		link, left, operator, kind = e.GetRexpr().GetSubLink(), e.GetLexpr(), e.GetName(), pg.SubLinkType_ARRAY_SUBLINK
	}
	isAddress := func(node *pg.Node) bool { return nameOf(node.GetColumnRef().GetFields()).name == rowAddress }
	targets := batch.GetTargetList()
	return choose(link.GetSubselect().GetSelectStmt() == batch && link.GetSubLinkType() == kind && cmp.Or(nameOf(operator).name, "=") == "=" &&
		len(targets) == 1 && isAddress(targets[0].GetResTarget().GetVal()) && isAddress(left), left.GetColumnRef(), nil)
}

// Arrays returns a query whose columns have the types of arrays of Pick's.
func (c *Change) Arrays(columns int) string {
	var arrays, names []string
	for i := range columns {
		arrays, names = append(arrays, fmt.Sprintf("ARRAY[c%d]", i)), append(names, fmt.Sprint("c", i))
	}
	return fmt.Sprintf("SELECT %s FROM (%s) AS batch (%s)", strings.Join(arrays, ", "), c.Pick, strings.Join(names, ", "))
}

// With returns the statement as it takes each of Pick's columns as an array, after so many parameters. It can be called once.
func (c *Change) With(columns []string, params int) (string, error) {
	var b batcher
	if c.test != nil {
		row := ""
		if table := nameOf(addressTest(c.test, c.batch).GetFields()).schema; table != "" {
			row = pgx.Identifier{table}.Sanitize() + "."
		}
		c.test.Node = b.fragment("SELECT WHERE zoneproof.is_at(%[1]stableoid, %[1]sctid, $%d)", row, params+1).GetWhereClause().GetNode()
	} else {
		var outputs []string
		for i, name := range columns {
			outputs = append(outputs, fmt.Sprintf("pg_catalog.unnest($%d) AS %s", params+1+i, pgx.Identifier{name}.Sanitize()))
		}
		proto.Reset(c.batch)
		proto.Merge(c.batch, b.fragment("SELECT %s", strings.Join(outputs, ", ")))
	}
	sql, err := Deparse(c.stmt)
	return sql, cmp.Or(b.err, err)
}

// takesAddress reports whether a call makes a ctid mean the same on every shard.
func takesAddress(call *pg.FuncCall) bool {
	name := nameOf(call.GetFuncname())
	return name.schema == ownSchema && (name.name == "address" || name.name == "is_at") &&
		!slices.ContainsFunc(call.GetArgs(), func(arg *pg.Node) bool { return arg.GetColumnRef() == nil && arg.GetParamRef() == nil })
}
