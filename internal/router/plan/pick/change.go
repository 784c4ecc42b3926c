package pick

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/deparser"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/terse"
)

// Change is an UPDATE or DELETE that picks a pick of its own table with a subquery. The change takes
// a later snapshot than the pick, in which other rows may match. So it fails if it reaches any such row.
type Change struct {
	// Values has the columns that the change needs of the pick, and is empty if it needs none.
	Values string
	// Pick gives those, and then each row's version and identity.
	Pick string
	// Locks says that the client's subquery has a lock, and Unlocked that not even Pick has one.
	Locks, Unlocked bool
	// Sparing, if set, takes the place of Pick, whose columns its Find has. Only the rows that Reached gives need its lock.
	Sparing *Claim
	// Retries says that picked rows may have no lock, so that a row which changes meanwhile gives 40001.
	Retries bool
	// Vetted is for the caller to set, if Reached has given no row outside the pick. The change then passes over all other versions.
	Vetted bool
	// Joined is to be tried first, if it is set. Refusal is set if there is no other way.
	Joined  *Claim
	Refusal error

	picker *picker
	stmt   *pg.Node
	// picked is the subquery within stmt. Test is a condition that only says whether a row of tested is in the pick, if there is one.
	picked *pg.SelectStmt
	test   *pg.Node
	tested string
	// again is a test that each picked row must still pass, or nil.
	again *pg.Node
}

func (b *picker) change(node *pg.Node, params int) *Change {
	stmt, ok := ast.Unwrap(node).(ast.ChangeStmt)
	if !ok {
		return nil
	}
	c := &Change{picker: b, stmt: node}
	if c.findPick(node, stmt); c.picked == nil {
		return nil
	}
	b.learn(stmt.GetRelation())
	pick, lock := proto.CloneOf(c.picked), b.lockOf(node)
	c.Locks = len(pick.GetLockingClause()) > 0
	// An UPDATE has the policies of a lock, but its subquery has them only with its own.
	mayLock := b.table.Lockable || node.GetUpdateStmt() != nil && !c.Locks
	switch {
	case c.Locks, c.test != nil: // as in PostgreSQL, a test of ctid misses a row that has changed
	case mayLock && c.onlyFilters(stmt):
		// The search can find the very rows to change, so it locks no others.
		pick, c.test, c.tested = lock, stmt.GetWhereClause(), rowOf(stmt.GetRelation())
		pick.FromClause, pick.WhereClause = []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: stmt.GetRelation()}}}, c.test
	case b.table.Lockable:
		pick.LockingClause = lock.GetLockingClause()
		c.Sparing = b.sparing(pick, params)
	}
	c.Unlocked = len(pick.GetLockingClause()) == 0
	beside := b.readsBeside(c.picked, node, c.picked, c.test, stmt.GetRelation())
	if c.Refusal = terse.Choose(beside, errPickBeside, nil); mayLock && (beside || !c.Locks && c.test == nil) {
		c.Joined = b.join(node, params)
	}
	if !beside && b.namesTable(node, c.picked, c.test, stmt.GetRelation()) {
		c.again = b.rechecking(c.picked, stmt.GetRelation())
		if slices.ContainsFunc(c.picked.GetTargetList(), func(output *pg.Node) bool { return b.namesTable(output) }) {
			c.Refusal = errReadsTwice
		}
	}
	if c.Retries = len(pick.GetLockingClause()) == 0 || c.Sparing != nil; c.test != nil {
		pick.TargetList = nil
	} else if len(pick.GetTargetList()) > 0 {
		values := proto.CloneOf(pick)
		values.LockingClause = nil
		c.Values = b.deparse(values)
	} else { // no array could carry its rows
		return nil
	}
	added := b.naming(rowOf(pick.GetFromClause()[0].GetRangeVar()))
	hideFromSort(pick, added)
	pick.TargetList = append(pick.TargetList, added...)
	c.Pick = b.deparse(pick)
	return c
}

// sparing returns the claim of a pick whose search computes all its outputs, or nil if it has none.
func (b *picker) sparing(pick *pg.SelectStmt, params int) *Claim {
	apart := *b // its refusal is not the change's
	claim := apart.claim(proto.CloneOf(pick), params)
	if claim == nil || apart.err != nil {
		return nil
	}
	claim.found, claim.Try = nil, "" // the client has asked for no lock, and so for no order
	claim.searchBy(pick)
	return claim
}

// lockOf returns a query with no table, which locks all its rows as a change would.
func (b *picker) lockOf(change *pg.Node) *pg.SelectStmt {
	return b.fragment("SELECT LIMIT ALL FOR %s", terse.Choose(change.GetDeleteStmt() != nil, "UPDATE", "NO KEY UPDATE"))
}

func (c *Change) findPick(tree proto.Message, stmt ast.ChangeStmt) {
	b := c.picker
	if sub, ok := tree.(*pg.SelectStmt); ok && c.picked == nil && b.picksFrom(sub, c.stmt) {
		if b.relation(sub.GetFromClause()[0].GetRangeVar()) == b.relation(stmt.GetRelation()) {
			c.picked = sub
		}
	}
	ast.EachChild(tree, func(child proto.Message) { c.findPick(child, stmt) })
	if test, ok := tree.(*pg.Node); ok && c.picked != nil {
		if left := addressTest(test, c.picked); left != nil {
			c.test, c.tested = test, rowOf(stmt.GetRelation())
			if table := ast.NameOf(left.GetFields()).Schema; table != "" {
				c.tested = pgsql.Identifier(table)
			}
		}
	}
}

// onlyFilters reports whether the pick is in the WHERE of a change that joins nothing.
func (c *Change) onlyFilters(stmt ast.ChangeStmt) bool {
	return stmt.GetWithClause() == nil && len(c.stmt.GetUpdateStmt().GetFromClause())+len(c.stmt.GetDeleteStmt().GetUsingClause()) == 0 &&
		stmt.GetWhereClause() != nil && ast.Holds(stmt.GetWhereClause(), func(m proto.Message) bool { return m == c.picked })
}

// picksFrom reports whether a subquery could lock a pick if it stood alone.
func (b *picker) picksFrom(sub *pg.SelectStmt, outer *pg.Node) bool {
	if b.pickedTable(sub) == nil || len(sub.GetDistinctClause())+len(sub.GetGroupClause()) > 0 || sub.GetHavingClause() != nil {
		return false
	}
	sql := b.deparse(sub)
	return !b.combines(sub) && !ast.Holds(outer, func(m proto.Message) bool {
		cte, ok := m.(*pg.CommonTableExpr)
		return ok && lexer.Mentions(sql, cte.GetCtename())
	})
}

// addressTest returns the left side of ctid IN (SELECT ctid ...) or ctid = ANY (ARRAY(SELECT ctid ...)), or nil.
func addressTest(test *pg.Node, picked *pg.SelectStmt) *pg.ColumnRef {
	link, left, operator := test.GetSubLink(), test.GetSubLink().GetTestexpr(), test.GetSubLink().GetOperName()
	kind := pg.SubLinkType_ANY_SUBLINK
	if e := test.GetAExpr(); e.GetKind() == pg.A_Expr_Kind_AEXPR_OP_ANY {
		link, left, operator, kind = e.GetRexpr().GetSubLink(), e.GetLexpr(), e.GetName(), pg.SubLinkType_ARRAY_SUBLINK
	}
	isAddress := func(node *pg.Node) bool {
		return ast.NameOf(node.GetColumnRef().GetFields()).Name == confine.RowAddress
	}
	targets := picked.GetTargetList()
	namesOutput := func(item *pg.Node) bool {
		by := item.GetSortBy().GetNode()
		return by.GetAConst() != nil || by.GetColumnRef() != nil && ast.NameOf(by.GetColumnRef().GetFields()).Name == targets[0].GetResTarget().GetName()
	}
	return terse.Choose(link.GetSubselect().GetSelectStmt() == picked && link.GetSubLinkType() == kind && cmp.Or(ast.NameOf(operator).Name, "=") == "=" &&
		len(targets) == 1 && !slices.ContainsFunc(picked.GetSortClause(), namesOutput) && isAddress(targets[0].GetResTarget().GetVal()) && isAddress(left), left.GetColumnRef(), nil)
}

// PickWithTexts returns Pick with a further column for each of some places among Values' columns, which has that one's exact text.
func (c *Change) PickWithTexts(columns []string, places []int) (string, error) {
	if places == nil {
		return c.Pick, nil
	}
	b := c.picker
	pick := b.fragment("%s", c.Pick)
	for _, place := range places {
		text := b.fragment("SELECT zoneproof.exact_text(NULL) AS zoneproof_text").GetTargetList()
		if b.err != nil {
			return "", b.err
		}
		text[0].GetResTarget().GetVal().GetFuncCall().Args[0] = outputAt(c.picked.GetTargetList(), columns, place)
		hideFromSort(pick, text)
		pick.TargetList = append(pick.TargetList, text...)
	}
	sql := b.deparse(pick)
	return sql, b.err
}

// outputAt returns the expression for one of a query's columns, which a star may stand for.
func outputAt(targets []*pg.Node, columns []string, place int) *pg.Node {
	i := place
	if star := slices.IndexFunc(targets, ast.IsStarTarget); star >= 0 && star < place {
		if i = place + len(targets) - len(columns); i < star || slices.ContainsFunc(targets[i+1:], ast.IsStarTarget) {
			i = star
		}
	}
	value := proto.CloneOf(targets[i].GetResTarget().GetVal())
	if ast.IsStar(value) {
		parts := terse.Choose(value.GetColumnRef() != nil, value.GetColumnRef().GetFields(), value.GetAIndirection().GetIndirection())
		parts[len(parts)-1] = pg.MakeStrNode(columns[place])
	}
	return value
}

// With returns the statement as it takes arrays of texts after so many parameters: one for each of Values' columns, and then
// identities, versions and addresses. Each column has a name, and a cast that restores it, after which typed gives it its domain.
// It can be called once.
func (c *Change) With(columns, casts []string, typed func(int, string) string, params int) (string, error) {
	b, identities := c.picker, params+len(columns)+1
	if c.test != nil {
		c.test.Node = b.fragment("SELECT WHERE %s", isVersion(c.tested, identities+1)).GetWhereClause().GetNode()
	} else {
		c.unnest(columns, casts, typed, params)
	}
	if c.confine(identities); c.again != nil {
		c.narrow(b.recheck(rowOf(ast.Unwrap(c.stmt).(ast.ChangeStmt).GetRelation()), identities+1, c.again))
	}
	if b.err != nil {
		return "", b.err
	}
	return deparser.Deparse(c.stmt)
}

// unnest puts arrays in the place of the pick.
func (c *Change) unnest(columns, casts []string, typed func(int, string) string, params int) {
	var values, places, outputs []string
	hasDomain := false
	for i, name := range columns {
		name, place := pgsql.Identifier(name), fmt.Sprint("zoneproof_", i)
		values = append(values, fmt.Sprintf("pg_catalog.unnest($%d)%s AS %s", params+1+i, casts[i], name))
		output := typed(i, place)
		places, outputs, hasDomain = append(places, place), append(outputs, output+" AS "+name), hasDomain || output != place
	}
	list := strings.Join(values, ", ")
	if hasDomain {
		list = fmt.Sprintf("%s FROM (SELECT %s) AS zoneproof_base (%s)", strings.Join(outputs, ", "), list, strings.Join(places, ", "))
	}
	proto.Reset(c.picked)
	proto.Merge(c.picked, c.picker.fragment("SELECT %s", list))
}

// Reached returns a query with the parameters of With, which gives the picked versions that meet
// the change's conditions, and a null if any other row does. It must come before With.
func (c *Change) Reached(columns, casts []string, typed func(int, string) string, params int) (string, error) {
	b, twin := c.picker, c.picker.cloneChange(c.stmt)
	twin.unnest(columns, casts, typed, params)
	stmt := ast.Unwrap(twin.stmt).(ast.ChangeStmt)
	row := rowOf(stmt.GetRelation())
	query := b.fragment("SELECT DISTINCT CASE WHEN %s THEN %s END", among(versionOf(row), params+len(columns)+2), versionOf(row))
	query.WithClause, query.FromClause, query.WhereClause = stmt.GetWithClause(), twin.tables(), stmt.GetWhereClause()
	sql := b.deparse(query)
	return sql, b.err
}

func (b *picker) cloneChange(node *pg.Node) *Change {
	c := &Change{picker: b, stmt: proto.CloneOf(node)}
	c.findPick(c.stmt, ast.Unwrap(c.stmt).(ast.ChangeStmt))
	return c
}

// tables lists its own, and then those that it joins.
func (c *Change) tables() []*pg.Node {
	target := &pg.Node{Node: &pg.Node_RangeVar{RangeVar: ast.Unwrap(c.stmt).(ast.ChangeStmt).GetRelation()}}
	return slices.Concat([]*pg.Node{target}, c.stmt.GetUpdateStmt().GetFromClause(), c.stmt.GetDeleteStmt().GetUsingClause())
}

// confine makes the change fail if it reaches a version that was not picked, unless it is vetted.
// PostgreSQL tests conditions in any order, so the test repeats the statement's own.
func (c *Change) confine(identities int) {
	b, stmt := c.picker, ast.Unwrap(c.stmt).(ast.ChangeStmt)
	row, changed := rowOf(stmt.GetRelation()), ""
	if c.Vetted {
		c.narrow(b.fragment("SELECT WHERE %s", isVersion(row, identities+1)).GetWhereClause())
		return
	}
	if c.Retries {
		changed = "WHEN " + among(b.identityOf(row), identities) + " THEN zoneproof.retry_batch()"
	}
	test := b.fragment(`SELECT WHERE CASE WHEN %s THEN true WHEN true IS NOT TRUE THEN false %s
		ELSE zoneproof.refuse('changing other rows than those that a LIMIT picks from several shards is not supported',
			'Pick the rows by their primary key, or select the values first.') END`, among(versionOf(row), identities+1), changed).GetWhereClause()
	if b.err != nil {
		return
	}
	if own := stmt.GetWhereClause(); own != nil {
		test.GetCaseExpr().GetArgs()[1].GetCaseWhen().GetExpr().GetBooleanTest().Arg = own
	}
	c.narrow(test)
}

// narrow adds a condition to the change's.
func (c *Change) narrow(test *pg.Node) {
	if own := ast.Unwrap(c.stmt).(ast.ChangeStmt).GetWhereClause(); own != nil {
		test = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, []*pg.Node{own, test}, 0)
	}
	if update := c.stmt.GetUpdateStmt(); update != nil {
		update.WhereClause = test
	} else {
		c.stmt.GetDeleteStmt().WhereClause = test
	}
}
