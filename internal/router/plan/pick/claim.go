package pick

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/deparser"
	"zoneproof/internal/sql/sqlerr"
)

// Claim has the queries that lock a pick. Each takes the client's parameters first.
type Claim struct {
	// Limit gives the size of the pick.
	Limit string
	// Values has the expressions that read other rows, which the search must compute. It is empty if there are none.
	Values string
	// Find takes a count, and gives so many candidates. Its last columns are Values', the version, the identity and the key.
	Find string
	// These take arrays of keys, which narrow the route, of versions and of addresses. Lock gives the
	// versions that it has locked, and Check those that are current.
	Lock, Check string
	// Try is a Lock that passes over the rows for which it would wait. It is set if the rows must be locked in their order.
	Try string
	// Hold takes arrays of keys and of identities, and locks those rows, whichever their version.
	Hold string
	// Skips is for SKIP LOCKED.
	Skips bool

	picker *picker
	from   *pg.RangeVar
	params int
	// last is the statement for the locked rows, and found are its outputs or assignments that Values has.
	last  *pg.Node
	found []*pg.ResTarget
	// returned counts the last of those, which are in RETURNING.
	returned int
	// placesParam is set by TryEach.
	placesParam int
}

var errPickKeyShare = sqlerr.Unsupported("FOR KEY SHARE of the rows that a LIMIT picks from several shards",
	"They could change before they are read. Use FOR SHARE.")

func (b *picker) claim(stmt *pg.SelectStmt, params int) *Claim {
	from := b.pickedTable(stmt)
	if from == nil || len(stmt.GetLockingClause()) == 0 {
		return nil
	}
	c := b.locksOf(from, stmt, params)
	if c == nil {
		return nil
	}
	read := c.last.GetSelectStmt()
	later := []proto.Message{read.GetFromClause()[0]}
	for _, output := range read.GetTargetList() {
		if later = append(later, output); b.readsBeside(stmt, output) {
			c.found = append(c.found, output.GetResTarget())
		}
	}
	if b.readsBeside(stmt, read, later...) {
		b.err = cmp.Or(b.err, errPickBeside)
	}
	if conditions := b.conditionsBeside(stmt); c.Skips && conditions != nil && b.namesTable(read, later[0]) {
		read.WhereClause = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, []*pg.Node{read.GetWhereClause(), b.recheck(rowOf(from), params+versionsParam, conditions)}, 0)
	}
	c.searchBy(stmt)
	return c
}

// locksOf returns a claim that has no search yet, for a query that locks one table.
func (b *picker) locksOf(from *pg.RangeVar, stmt *pg.SelectStmt, params int) *Claim {
	strength, skips := locking(stmt)
	if strength == pg.LockClauseStrength_LCS_FORKEYSHARE {
		b.err = errPickKeyShare
	}
	b.learn(from)
	row, key := rowOf(from), b.keyOf(from)
	check := b.fragment("SELECT %s WHERE %s = ANY ($%d) AND %s", versionOf(row), key, params+1, isVersion(row, params+2))
	hold := b.fragment("SELECT NULL WHERE %s = ANY ($%d) AND %s", key, params+1, among(b.identityOf(row), params+2))
	limit := b.fragment("SELECT NULL::pg_catalog.int8")
	if b.err != nil {
		return nil
	}
	limit.GetTargetList()[0].GetResTarget().GetVal().GetTypeCast().Arg = stmt.GetLimitCount()
	check.FromClause, hold.FromClause = stmt.GetFromClause(), stmt.GetFromClause()
	lock, read := proto.CloneOf(check), proto.CloneOf(stmt)
	lock.LockingClause, hold.LockingClause = stmt.GetLockingClause(), stmt.GetLockingClause()
	read.WhereClause, read.LockingClause, read.LimitCount, read.LimitOption = check.GetWhereClause(), nil, nil, check.GetLimitOption()
	c := &Claim{
		Limit: b.deparse(limit), Lock: b.deparse(lock), Check: b.deparse(check), Hold: b.deparse(hold), Skips: skips,
		picker: b, from: from, params: params, last: &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: read}},
	}
	if len(stmt.GetSortClause()) > 0 && !skips {
		try := proto.CloneOf(lock)
		for _, clause := range try.GetLockingClause() {
			clause.GetLockingClause().WaitPolicy = pg.LockWaitPolicy_LockWaitSkip
		}
		c.Try = b.deparse(try)
	}
	return c
}

// searchBy makes Find and Values of a query.
func (c *Claim) searchBy(query *pg.SelectStmt) {
	b, find, values := c.picker, proto.CloneOf(query), &pg.SelectStmt{WithClause: query.GetWithClause(), FromClause: query.GetFromClause()}
	for i, target := range c.found {
		values.TargetList = append(values.TargetList, pg.MakeResTargetNodeWithNameAndVal(target.GetName(), target.GetVal(), 0))
		find.TargetList = append(find.TargetList, pg.MakeResTargetNodeWithNameAndVal(fmt.Sprint("zoneproof_", i), target.GetVal(), 0))
	}
	if c.found != nil {
		c.Values = b.deparse(values)
	}
	rest := b.fragment("SELECT %s AS zoneproof_key LIMIT $%d", b.keyOf(c.from), c.params+1)
	find.TargetList = slices.Concat(find.GetTargetList(), b.naming(rowOf(c.from)), rest.GetTargetList())
	find.LimitCount, find.LimitOption, find.LockingClause = rest.GetLimitCount(), rest.GetLimitOption(), nil
	hideFromSort(query, find.GetTargetList()[len(query.GetTargetList()):])
	c.Find = b.deparse(find)
}

// hideFromSort renames the added outputs that a query's ORDER BY would take for the client's columns.
func hideFromSort(query *pg.SelectStmt, added []*pg.Node) {
	for _, node := range added {
		for output := node.GetResTarget(); sortsBy(query, output.GetName()); {
			output.Name += "_"
		}
	}
}

func sortsBy(query *pg.SelectStmt, name string) bool {
	return slices.ContainsFunc(query.GetSortClause(), func(order *pg.Node) bool {
		return ast.NameOf(order.GetSortBy().GetNode().GetColumnRef().GetFields()).Name == name
	})
}

// The places of Last's arrays, after the client's parameters.
const versionsParam, addressesParam, valuesParam = 2, 3, 4

// lookUp returns an expression for the value that one of Last's arrays has at the place of a key in another.
func (c *Claim) lookUp(keys, values int, key, cast string) *pg.Node { // a join with the arrays could be planned as a loop within a loop
	return c.picker.fragment(
		"SELECT WHERE ((SELECT pg_catalog.jsonb_object($%d::pg_catalog.text[], $%d::pg_catalog.text[])) OPERATOR(pg_catalog.->>) %s)%s",
		c.params+keys, c.params+values, key, cast).GetWhereClause()
}

// Rank has the Last of a SELECT take a further array, of numbers, and give its rows in their order.
func (c *Claim) Rank() {
	rank := c.lookUp(versionsParam, valuesParam+len(c.found), versionOf(rowOf(c.from)), "::pg_catalog.int4")
	c.last.GetSelectStmt().SortClause = []*pg.Node{pg.MakeSortByNode(rank, pg.SortByDir_SORTBY_DEFAULT, pg.SortByNulls_SORTBY_NULLS_DEFAULT, 0)}
}

// Last returns the statement for the locked rows. It takes the arrays of Lock, and then one of texts for each of
// Values' columns. Each of those has a name, and a cast that restores it. It can be called once.
func (c *Claim) Last(names, casts []string) (string, error) {
	b := c.picker
	if len(names) != len(c.found) { // an output is (...).*
		return "", errPickBeside
	}
	for i, target := range c.found {
		keys, key := versionsParam, versionOf(rowOf(c.from))
		if i >= len(c.found)-c.returned { // by then the row has another version, but its lock has kept its old address for it
			keys, key = addressesParam, "zoneproof.address(old.tableoid, old.ctid)"
		}
		if c.placesParam != 0 {
			keys, key = c.placesParam, "zoneproof_place"
		}
		target.Name, target.Val = names[i], c.lookUp(keys, valuesParam+i, key, casts[i])
	}
	if b.err != nil {
		return "", b.err
	}
	return deparser.Deparse(c.last)
}
