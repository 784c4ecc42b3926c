package execute

import (
	"iter"
	"slices"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/overlap"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/timeword"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

const (
	// Overlapping must spare so many round trips. Drawing serials beforehand takes some more.
	leastTrips, drawingTrips = 3, 4
	maxOverlapBytes          = 4 << 20
)

// Call is a client's Bind and whole Execute of the unnamed portal.
type Call struct {
	// Parses says that a Parse of SQL and Types, as the unnamed statement, comes first.
	Parses bool
	SQL    []byte
	Types  []uint32
	// Statement and Values are the Bind's.
	Statement, Values []byte
	// Describes says that a Describe of the portal comes between.
	Describes bool
	// Last says that its transaction ends with it, and so its portal.
	Last bool
}

// Overlap is some calls in a row that [overlap] may run.
type Overlap struct {
	s     *Session
	calls []routedCall
	// reads says that they are queries, and all of their transaction. Otherwise all are writes.
	reads bool
	seen  int
	bytes int
	// unnamed is that statement as the calls so far leave it.
	unnamed *statement
}

type routedCall struct {
	Call
	statement *statement
	shard     int
}

// Overlaps returns what finds them.
func Overlaps(s *Session) func(iter.Seq[Call]) *Overlap {
	return func(calls iter.Seq[Call]) *Overlap {
		o := &Overlap{s: s, unnamed: s.names.statements.get("")}
		if allowsOverlap(s.Env) {
			o.gather(calls)
		}
		return o
	}
}

func allowsOverlap(s *executor.Env) bool {
	tx := &s.Tx
	return s.View.Map().Shards() > 1 && !s.Isolated() && !tx.Failed() && !tx.DDL() && !tx.Dynamic.Shown() && !tx.Clock.SharesStart() && !s.Repeating()
}

// Len counts the first calls, which Run would run.
func (o *Overlap) Len() int { return len(o.calls) }

// Seen counts those among which no other overlap is worth looking for.
func (o *Overlap) Seen() int { return o.seen }

func (o *Overlap) gather(calls iter.Seq[Call]) {
	scope := o.s.Scope()
	for c := range calls {
		if !o.add(c, scope) {
			break
		}
	}
	o.seen = len(o.calls)
	if n := len(o.calls); n > 0 && !o.calls[n-1].Last { // the client may go on with its portal
		o.calls = o.calls[:terse.Choose(o.reads, 0, n-1)]
	}
	trips := 0
	for i := 1; i < len(o.calls); i++ {
		if o.calls[i].shard != o.calls[i-1].shard {
			trips++
		}
	}
	if trips < leastTrips || o.drawer() != nil && trips < leastTrips+drawingTrips {
		o.calls = nil
	}
}

// drawer returns the statement that draws serials. An overlap that has one has no other.
func (o *Overlap) drawer() *statement {
	if len(o.calls) > 0 && o.calls[0].statement.plan.Has(effect.Draws) {
		return o.calls[0].statement
	}
	return nil
}

// add changes nothing in the session, and asks no shard.
func (o *Overlap) add(c Call, scope plan.Scope) bool {
	s, st := o.s, o.statementOf(c)
	if st == nil || st.scope != scope || st.description == nil || st.timeStrings != nil || !o.suits(st) {
		return false
	}
	p := st.plan
	// Until a second shard has needed the transaction's time, some part may have to be asked for it.
	if p.Needs(scope.Catalog) != 0 || p.Takes(plan.ShareSession) || p.Takes(plan.OneClock) && s.Tx.Clock.Pinned() == "" {
		return false
	}
	params, err := s.readParams(st, c.Values)
	if err != nil || slices.ContainsFunc(params.Values, timeword.MayBeTime[[]byte]) || len(p.JSONWords(params)) > 0 {
		return false
	}
	route, err := p.Route(s.View.Map(), params)
	if o.bytes += len(st.sql) + len(c.Values); err != nil || route.Target != plan.OneShard || !route.Keyed || o.bytes > maxOverlapBytes {
		return false
	}
	o.calls = append(o.calls, routedCall{c, st, route.Shard})
	return true
}

// suits reports whether a statement is of the overlap's kind, which the first one decides.
func (o *Overlap) suits(st *statement) bool {
	s, reads := o.s, st.plan.OnlySelects()
	switch {
	case !reads && st.plan.NamedRows == nil:
		return false
	case len(o.calls) == 0:
		o.reads = reads
		return !reads || !s.Tx.InBlock() && s.Tx.Untouched() && !s.Pipelining()
	case st.plan.Has(effect.Draws) || o.drawer() != nil:
		first := o.calls[0].statement
		return st.sql == first.sql && slices.Equal(st.description.params, first.description.params)
	}
	return reads == o.reads
}

func (o *Overlap) statementOf(c Call) *statement {
	if len(c.Statement) > 0 {
		return o.s.names.statements.get(string(c.Statement))
	}
	if last := o.unnamed; c.Parses && (last == nil || last.description == nil || last.sql != string(c.SQL) || !slices.Equal(last.types, c.Types)) {
		st := &statement{sql: string(c.SQL), types: c.Types}
		if o.s.refresh(st) != nil {
			return nil
		}
		st.description, _ = o.s.descriptions.Get(st.key())
		o.unnamed = st
	}
	return o.unnamed
}

// Run reports whether it has run and answered the calls. If not, and unless it fails, they are still to run.
func (o *Overlap) Run() (ran bool, err error) {
	s := o.s
	unique, err := o.namesUniqueRows()
	if !unique && !o.reads || err != nil {
		return false, err
	}
	if err := s.Co.Flush(); err != nil {
		return false, err
	}
	s.setPortal("", nil)
	if o.reads {
		ran = overlap.Reads(s.Env, unique, o.prepare)
	} else {
		ran, err = overlap.Writes(s.Env, o.prepare)
	}
	if !ran || err != nil {
		return false, err
	}
	s.Tx.EnterBlock()
	for _, c := range slices.Backward(o.calls) {
		if c.Parses {
			return true, s.keepStatement("", new(*c.statement))
		}
	}
	return true, nil
}

func (o *Overlap) namesUniqueRows() (bool, error) {
	asked := map[*statement]bool{}
	for _, c := range o.calls {
		st := c.statement
		if asked[st] {
			continue
		}
		if asked[st] = true; st.plan.NamedRows == nil {
			return false, nil
		}
		if query := st.plan.NamedRows.UniqueQuery(st.description.params); query != "" {
			if unique, err := o.s.AskFact(st.scope, query); unique != "t" || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

var parseComplete = pgmsg.AppendMessage(nil, pgmsg.ParseComplete)

// prepare does for each call what its Bind and Execute would, but sends nothing.
func (o *Overlap) prepare() ([]overlap.Statement, error) {
	s, statements := o.s, make([]overlap.Statement, len(o.calls))
	calls, err := o.withSerials()
	if err != nil {
		return nil, err
	}
	under, owners := calls[0].statement.scope.Catalog, s.View.Map()
	for i, c := range calls {
		client := o.calls[i].statement
		s.Activity().Run(client.sql)
		s.Running(client.sql)
		p := &portal{statement: c.statement, values: c.Values}
		if err := s.choose(p); err != nil {
			return nil, err
		}
		at := &p.place
		if !p.onShard() || !o.reads && p.plan.NamedRows == nil || p.plan.Has(effect.Draws) || at.Catalog != under || at.Basis.Map != owners || at.Embedding != nil || at.Needs != 0 {
			return nil, overlap.ErrInSeries
		}
		bind, err := s.firstStep(p)
		if err != nil {
			return nil, err
		}
		s.runs.Note(p.plan, nil)
		s.Tx.Use(at)
		w := overlap.Statement{Place: at, Steps: append(make([]wire.Step, 0, 3), bind)}
		if !o.reads {
			w.Rows = p.plan.NamedRows.Rows
		}
		if c.Parses {
			w.Before = parseComplete
		}
		if c.Describes {
			w.Steps = append(w.Steps, wire.Step{Op: wire.DescribePortal, Flags: wire.NoSnapshot})
		}
		w.Steps = append(w.Steps, wire.Step{Op: wire.Execute, Flags: at.Flags})
		statements[i] = w
	}
	return statements, nil
}
