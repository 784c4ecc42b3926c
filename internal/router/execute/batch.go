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
	"zoneproof/internal/wire"
)

const (
	// Overlapping must spare so many round trips. Drawing serials beforehand takes some more.
	leastTrips, drawingTrips = 3, 4
	maxBatchBytes            = 4 << 20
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

// Batch is some calls in a row that [overlap] may run.
type Batch struct {
	s     *Session
	calls []batched
	// seen counts the calls that it has looked at, and found no better for.
	seen  int
	bytes int
	// unnamed is that statement as the calls so far leave it.
	unnamed *statement
}

type batched struct {
	Call
	statement *statement
	shard     int
}

// Batches returns what finds them.
func Batches(s *Session) func(iter.Seq[Call]) *Batch {
	return func(calls iter.Seq[Call]) *Batch {
		b := &Batch{s: s, unnamed: s.names.statements.get("")}
		if allowsOverlap(s.Env) {
			b.gather(calls)
		}
		return b
	}
}

func allowsOverlap(s *executor.Env) bool {
	tx := &s.Tx
	return s.View.Map().Shards() > 1 && !s.Isolated() && !tx.Failed() && !tx.DDL() && !tx.Dynamic.Shown() && !tx.Clock.SharesStart() && !s.Repeating()
}

// Len counts the first calls that Run would run, and Seen those among which no other batch is worth looking for.
func (b *Batch) Len() int  { return len(b.calls) }
func (b *Batch) Seen() int { return b.seen }

func (b *Batch) gather(calls iter.Seq[Call]) {
	scope := b.s.Scope()
	for c := range calls {
		if !b.add(c, scope) {
			break
		}
	}
	b.seen = len(b.calls)
	if n := len(b.calls); n > 0 && !b.calls[n-1].Last { // the client may go on with its portal
		b.calls = b.calls[:n-1]
	}
	trips := 0
	for i := 1; i < len(b.calls); i++ {
		if b.calls[i].shard != b.calls[i-1].shard {
			trips++
		}
	}
	if trips < leastTrips || b.drawer() != nil && trips < leastTrips+drawingTrips {
		b.calls = nil
	}
}

// drawer returns the statement that draws serials. A batch that has one has no other.
func (b *Batch) drawer() *statement {
	if len(b.calls) > 0 && b.calls[0].statement.plan.Has(effect.Draws) {
		return b.calls[0].statement
	}
	return nil
}

// add changes nothing in the session, and asks no shard.
func (b *Batch) add(c Call, scope plan.Scope) bool {
	s, st := b.s, b.statementOf(c)
	if st == nil || st.scope != scope || st.description == nil || st.plan.RowWrite == nil || st.timeStrings != nil {
		return false
	}
	p := st.plan
	if len(b.calls) > 0 && (p.Has(effect.Draws) || b.drawer() != nil) && !sameStatement(st, b.calls[0].statement) {
		return false
	}
	// Until a second shard has needed the transaction's time, some part may have to be asked for it.
	if p.Needs(scope.Catalog) != 0 || p.Takes(plan.ShareSession) || p.Takes(plan.OneClock) && s.Tx.Clock.Pinned() == "" {
		return false
	}
	params, err := s.readParams(st, c.Values)
	if err != nil || slices.ContainsFunc(params.Values, timeword.MayBeTime[[]byte]) || len(p.JSONWords(params)) > 0 {
		return false
	}
	route, err := p.Route(s.View.Map(), params)
	if b.bytes += len(st.sql) + len(c.Values); err != nil || route.Target != plan.OneShard || !route.Keyed || b.bytes > maxBatchBytes {
		return false
	}
	b.calls = append(b.calls, batched{c, st, route.Shard})
	return true
}

func sameStatement(a, b *statement) bool {
	return a == b || a.sql == b.sql && slices.Equal(a.description.params, b.description.params)
}

func (b *Batch) statementOf(c Call) *statement {
	if len(c.Statement) > 0 {
		return b.s.names.statements.get(string(c.Statement))
	}
	if last := b.unnamed; c.Parses && (last == nil || last.description == nil || last.sql != string(c.SQL) || !slices.Equal(last.types, c.Types)) {
		st := &statement{sql: string(c.SQL), types: c.Types}
		if b.s.refresh(st) != nil {
			return nil
		}
		st.description, _ = b.s.descriptions.Get(st.key())
		b.unnamed = st
	}
	return b.unnamed
}

// Run reports whether it has run and answered the calls. If not, and unless it fails, they are still to run.
func (b *Batch) Run() (ran bool, err error) {
	s := b.s
	if unique, err := b.namesUniqueRows(); !unique || err != nil {
		return false, err
	}
	if err := s.Co.Flush(); err != nil {
		return false, err
	}
	s.setPortal("", nil)
	if ran, err = overlap.Try(s.Env, b.prepare); !ran || err != nil {
		return false, err
	}
	s.Tx.EnterBlock()
	for _, c := range slices.Backward(b.calls) {
		if c.Parses {
			return true, s.keepStatement("", new(*c.statement))
		}
	}
	return true, nil
}

func (b *Batch) namesUniqueRows() (bool, error) {
	asked := map[*statement]bool{}
	for _, c := range b.calls {
		st := c.statement
		if asked[st] {
			continue
		}
		asked[st] = true
		if query := st.plan.RowWrite.UniqueQuery(st.description.params); query != "" {
			if unique, err := b.s.AskFact(st.scope, query); unique != "t" || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

var parseComplete = pgmsg.AppendMessage(nil, pgmsg.ParseComplete)

// prepare does for each call what its Bind and Execute would, but sends nothing.
func (b *Batch) prepare() ([]overlap.Write, error) {
	s, writes := b.s, make([]overlap.Write, len(b.calls))
	calls, err := b.withSerials()
	if err != nil {
		return nil, err
	}
	under, owners := calls[0].statement.scope.Catalog, s.View.Map()
	for i, c := range calls {
		client := b.calls[i].statement
		s.Activity().Run(client.sql)
		s.Running(client.sql)
		p := &portal{statement: c.statement, values: c.Values}
		if err := s.choose(p); err != nil {
			return nil, err
		}
		at := &p.place
		if !p.onShard() || p.plan.RowWrite == nil || p.plan.Has(effect.Draws) || at.Catalog != under || at.Basis.Map != owners || at.Embedding != nil || at.Needs != 0 {
			return nil, overlap.ErrInSeries
		}
		bind, err := s.firstStep(p)
		if err != nil {
			return nil, err
		}
		s.runs.Note(p.plan, nil)
		s.Tx.Use(at)
		w := overlap.Write{Place: at, Rows: p.plan.RowWrite.Rows, Steps: append(make([]wire.Step, 0, 3), bind)}
		if c.Parses {
			w.Before = parseComplete
		}
		if c.Describes {
			w.Steps = append(w.Steps, wire.Step{Op: wire.DescribePortal, Flags: wire.NoSnapshot})
		}
		w.Steps = append(w.Steps, wire.Step{Op: wire.Execute, Flags: at.Flags})
		writes[i] = w
	}
	return writes, nil
}
