package executor

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// Query is a statement that the router writes and binds itself.
type Query struct {
	SQL   string
	Types []uint32
	// Values is a Bind message after its names. Nil stands for no parameters, and rows in text format.
	Values []byte
	// Filled says that the router has written out all that it can, so that it tries no more.
	Filled bool
	// AsOwner, if set, is what shards run in its place. It takes the same values, and does the same as the table's owner (rule 18).
	AsOwner string
	// Under is set if it names rows by addresses that no lock keeps. It is the map from before they were read, and routes it (rule 31).
	Under *owners.Map
}

// Nested runs such statements as if the client had sent them.
type Nested interface {
	// RunNested gives the output to take, which may write to the client's. No pipeline may be pending.
	RunNested(q Query, take func(client *pgmsg.Output, m pgmsg.Message) error) error
	PlanNested(q Query) (Planned, error)
	// DescribeNested returns a RowDescription or NoData.
	DescribeNested(q Query) (pgmsg.Message, error)
}

// Planned is a statement with its plan, which holds for Scope.
type Planned struct {
	Query
	Scope plan.Scope
	Plan  *plan.Plan
}

// Bound is a statement that has been described, with the values of one execution.
type Bound struct {
	SQL   string
	Scope plan.Scope
	Plan  *plan.Plan
	// Key names it in caches.
	Key    Key
	Params plan.Params
	// Row is its RowDescription or NoData, and Formats are the ones that the client wants.
	Row     pgmsg.Message
	Formats []int16
}

// maxNestedBytes is twice what any later statement could take of such rows.
const maxNestedBytes = 128 << 20

// NestedRows runs a query whose rows the router needs. It keeps only so many of their last columns.
func (s *Env) NestedRows(q Query, last int) (rows [][][]byte, err error) {
	const sliceBytes = 24
	defer s.Tx.InBlockAwhile()() // the transaction goes on after it
	var held Holding
	defer held.Free()
	size := 0
	err = s.Nested.RunNested(q, func(client *pgmsg.Output, m pgmsg.Message) error {
		switch m.Kind() {
		case pgmsg.Notice:
			client.Pass(m)
		case pgmsg.DataRow:
			row := (&pgmsg.Fields{Rest: m.Body()}).Values(nil)
			row = slices.Clone(row[max(len(row)-last, 0):])
			for i := range row {
				row[i], size = bytes.Clone(row[i]), size+sliceBytes+len(row[i])
			}
			rows, size = append(rows, row), size+sliceBytes
		}
		if size > maxNestedBytes {
			return pgmsg.PastLimit("bytes that a router holds of one statement's rows", maxNestedBytes, "Take fewer rows at a time.")
		}
		return s.Hold(&held, size)
	})
	return rows, err
}

// NestedValues returns all the values of a query that runs in the client's transaction.
func (s *Env) NestedValues(q Query) ([][]byte, error) {
	rows, err := s.NestedRows(q, math.MaxInt)
	return slices.Concat(rows...), err
}

// AskExactly returns the values of a query's one row, as text that reads back as they were.
func (s *Env) AskExactly(query string, columns int) ([][]byte, error) {
	if s.WritesLossyText() {
		names, texts := make([]string, columns), make([]string, columns)
		for i := range names {
			names[i] = "c" + strconv.Itoa(i)
			texts[i] = "zoneproof.exact_text(" + names[i] + ")"
		}
		query = fmt.Sprintf("SELECT %s FROM (%s) AS asked (%s)", strings.Join(texts, ", "), query, strings.Join(names, ", "))
	}
	return s.NestedValues(Query{SQL: query})
}

// Expressions are a user's, as a [plan.Plan] or a [plan.Computed] describes them.
type Expressions interface{ OnlyDraws() bool }

// RunsApart alone decides whether users' expressions may run outside the client's transaction. Any others run as [Nested] statements.
func (s *Env) RunsApart(e Expressions) bool { return e.OnlyDraws() && !s.Tx.DDL() }

// AskApart keeps nextval, which no rollback undoes, out of the transaction. That
// then needs no second shard. A sequence's values come from shard 0, so that they rise.
func (s *Env) AskApart(q Planned) ([][]byte, error) {
	route, err := q.Plan.Route(s.View.Map(), plan.Params{})
	if err != nil {
		return nil, err
	}
	if route.Target == plan.AnyShard {
		route.Shard = s.SessionShard() // one clock for a session's uuidv7 keys
	}
	return s.askApart(route, q)
}

// SessionShard is one that serves, and that stays the same for a session.
func (s *Env) SessionShard() int {
	return s.AvailableShard(int(s.PID()) % s.View.Map().Shards())
}

// AskApartOn is AskApart on a given shard, for a query that only draws.
func (s *Env) AskApartOn(shard int, q Planned) ([][]byte, error) {
	return s.askApart(plan.Route{Shard: shard}, q)
}

func (s *Env) askApart(route plan.Route, q Planned) ([][]byte, error) {
	bind := wire.Step{Op: wire.Bind, SQL: q.SQL, ParamTypes: q.Types, Values: q.Values, Flags: StepFlags(q.Plan)}
	var rows pgmsg.Answers
	err := s.RunOn(route.Shard, txn.Request{
		Steps: []wire.Step{bind, {Op: wire.Execute, Flags: bind.Flags, Sequences: q.Plan.Sequences}}, End: wire.Rollback, Outside: true,
		Sink: &rows, Catalog: q.Scope.Catalog, Footprint: &route.Footprint, Basis: &route.Basis,
	})
	for _, m := range rows {
		if m.Kind() == pgmsg.Notice {
			s.Out.Pass(m)
		}
	}
	return slices.Concat(rows.Rows()...), err
}
