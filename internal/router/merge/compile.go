package merge

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/deparser"
)

// step is one statement for some shards, and what the router does with its rows.
type step struct {
	text
	// route is the plan that says which shards run it.
	route *plan.Plan
	// width is the number of its columns, not counting the keys of its order.
	width int
	// order is how the shards' rows interleave, if that matters.
	order *order
	// bounds has its LIMIT and OFFSET, if any. They are its last parameters.
	bounds *bounds
	// oneRow says that each shard gives one row at most.
	oneRow bool
	// groups is an input that it may take in parts, cut between groups. The
	// results then stand for those of shards, and inOrder says that they follow each other.
	groups  *input
	inOrder bool
	// totals says that it only adds up the columns of its one input, and counts that its own results add up.
	totals, counts bool
	// unjoined is set for a step that gives only the rows of a table that match its one input. It gives
	// them all, in case that input is too large to send. Keys is set if the input names their shards.
	unjoined *step
	keys     *keySource
	// wasSmall says that each shard's rows last fitted in a page.
	wasSmall atomic.Bool
}

type compiler struct {
	*Execution
	inputs []*input
	tried  int
	bytes  int
	// expanded is the length of the views that it has written out.
	expanded int
	// refusal is why the planner last turned a text down.
	refusal error
	// permitted says that a shard has found the role to have the privileges for the client's statement.
	permitted bool
	// carries says that values travel as text, in which a relation has its name and not one shard's number.
	carries bool
	// hashed says that some text has a lookup.
	hashed bool
	// tells is the whole statement's tellsTypes.
	tells string
}

// Compile cuts a SELECT, or the EXPLAIN of one, into steps that suit the execution's keys.
func Compile(x *Execution) (*Query, error) {
	c, q := &compiler{Execution: x}, &Query{}
	node, err := c.parse()
	if err != nil {
		return nil, err
	}
	fields := x.Fields
	if explain := node.GetExplainStmt(); explain != nil {
		node, fields, explain.Query = explain.GetQuery(), nil, selectNode(newSelect(nil))
		if q.explain, err = c.deparse(&pg.Node{Node: &pg.Node_ExplainStmt{ExplainStmt: explain}}); err != nil {
			return nil, err
		}
		q.explain = strings.TrimSuffix(q.explain, "SELECT")
	}
	if err := checkMergeable(node); err != nil {
		return nil, err
	}
	if err := c.resolveNames(node); err != nil {
		return nil, err
	}
	if err := c.joinSequences(node); err != nil {
		return nil, err
	}
	if q.root, err = c.query(node.GetSelectStmt(), fields); err != nil {
		return nil, ownError(err)
	}
	q.Bytes, q.once, q.hashed = c.bytes, c.permitted, c.hashed
	return q, nil
}

// resolveNames leaves a query whose names mean the same in each of its parts alone.
func (c *compiler) resolveNames(query *pg.Node) error {
	if err := checkSize(query, len(c.SQL)); err != nil {
		return err
	}
	c.qualifyOuterColumns(query)
	if err := c.checkWholeRows(query); err != nil {
		return err
	}
	c.dropSchemas(query)
	views, err := c.expandViews(query, 0)
	if err != nil {
		return err
	}
	if err := checkSize(query, len(c.SQL)+c.expanded); err != nil {
		return err
	}
	c.tells = tellsTypes(query)
	return c.typeViews(query.GetSelectStmt(), views)
}

// parse fails at once for a statement that could not be written out again.
func (c *compiler) parse() (*pg.Node, error) {
	node, err := c.Planner.Parse(c.SQL)
	if err != nil {
		return nil, err
	}
	if _, err := c.deparse(node); err != nil {
		return nil, err
	}
	forgetLocations(node)
	return node, nil
}

var errSyntax = cannotMerge("some of this query's syntax")

func checkMergeable(node *pg.Node) (err error) {
	walk(node, func(m proto.Message) bool {
		switch m := m.(type) {
		case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.LockingClause:
			err = cannotMerge("merging rows that the statement writes or locks")
		case *pg.RangeVar:
			if ast.IsSystemRelation(m) { // its OIDs would mean nothing on another shard
				err = cannotMerge("using a system catalog")
			}
		}
		return err == nil
	})
	return err
}

func (c *compiler) deparse(node *pg.Node) (string, error) {
	sql, err := deparser.Deparse(node)
	if err != nil {
		return "", err
	}
	return sql, c.spend(max(len(sql), minTextBytes))
}

// routeOf returns the plan of a query whose shards' rows add up to its own, or nil.
func (c *compiler) routeOf(stmt *pg.SelectStmt) (*plan.Plan, error) {
	sql, err := c.deparse(selectNode(stmt))
	if err != nil {
		return nil, err
	}
	p, err := c.Planner.Prepare(c.Scope, sql)
	if err != nil {
		return nil, err
	}
	if _, err := p.Route(c.Owners, c.Params); err != nil {
		c.refusal = err
		return nil, nil
	}
	c.bytes += p.Size() + 2*len(sql)
	return p, nil
}

// direct returns the step for a query that needs no merging, or nil.
func (c *compiler) direct(stmt *pg.SelectStmt) (*step, error) {
	route, err := c.routeOf(stmt)
	if route == nil {
		return nil, err
	}
	text, err := c.render(stmt)
	return &step{text: text, route: route}, err
}

// query compiles a query that stands alone. Fields are its columns, if they are known.
func (c *compiler) query(stmt *pg.SelectStmt, fields []Field) (_ *step, err error) {
	if fields == nil {
		if fields, err = c.describe(stmt); err != nil {
			return nil, err
		}
	}
	body, shape, err := c.peel(stmt, fields)
	if err != nil {
		return nil, err
	}
	// Each attempt gathers more of what the query reads.
	for _, reach := range []reach{nothing, subqueries, unshardedTables, unanchoredTables, shardedTables} {
		attempt := proto.CloneOf(body)
		if changed, err := c.gather(attempt, reach, nil); err != nil {
			return nil, err
		} else if !changed && reach != nothing {
			continue
		}
		st, err := c.attempt(attempt, shape, reach >= unshardedTables)
		if err == nil && st != nil && body.GetLarg() != nil {
			err = c.checkTypes(st, fields)
		}
		if err != nil {
			return nil, err
		}
		if st != nil {
			return st, c.wrap(st, shape)
		}
	}
	return nil, c.refusal
}

// attempt returns nil if a query can neither run whole nor be split. Keyless says that
// tables have become inputs, with no primary key for GROUP BY to stand on.
func (c *compiler) attempt(body *pg.SelectStmt, last *shape, keyless bool) (st *step, err error) {
	ways := []func() (*step, error){
		func() (*step, error) { return c.direct(body) },
		func() (*step, error) { return c.split(body, last, keyless) },
	}
	if keyless && len(body.GetGroupClause()) > 0 {
		slices.Reverse(ways)
	}
	if st, err = ways[0](); st == nil && err == nil {
		return ways[1]()
	}
	return st, err
}

// checkTypes refuses a set operation whose branches chose other types on their own.
func (c *compiler) checkTypes(st *step, want []Field) error {
	got, err := c.Shards.Describe(st.sql)
	if err == nil && !slices.EqualFunc(got, want, func(a, b Field) bool { return a.Type == b.Type }) {
		return cannotMerge("a set operation with a literal of no type")
	}
	return err
}

func (c *compiler) describe(stmt *pg.SelectStmt) ([]Field, error) {
	text, err := c.render(stmt)
	if err != nil {
		return nil, err
	}
	return c.Shards.Describe(text.sql)
}

// Suits reports whether a query that was compiled for other keys can run with these.
func (q *Query) Suits(x *Execution) bool {
	return !q.once && (!q.hashed || !x.LossyText) && q.root.checkRoutes(x) == nil
}

func (st *step) checkRoutes(x *Execution) error {
	_, err := st.route.Route(x.Owners, x.Params)
	for _, in := range st.inputs {
		err = errors.Join(err, in.step.checkRoutes(x))
	}
	return err
}
