package merged

import (
	"encoding/binary"
	"errors"
	"slices"
	"strconv"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
)

const (
	// The cache of merged queries holds no more than the product of these.
	maxMergedQueries    = 1 << 10
	maxMergedQueryBytes = 64 << 10
	// maxOpenMerges bounds a session's suspended portals that hold rows of several shards.
	maxOpenMerges = 8
)

// Cache holds the queries that a router has compiled.
type Cache = lru.Cache[executor.Key, *merge.Query]

// NewCache returns an empty one.
func NewCache() *Cache { return executor.NewCache[*merge.Query](maxMergedQueries) }

// Session holds one client's merges that have rows left.
type Session struct {
	env     *executor.Env
	cache   *Cache
	queryOf func(portal string) *Query
	open    []*merging
}

// NewSession returns one with none. QueryOf returns the Query that a portal of some name has now, or nil.
func NewSession(env *executor.Env, cache *Cache, queryOf func(portal string) *Query) Session {
	return Session{env: env, cache: cache, queryOf: queryOf}
}

// Release ends them all.
func (all *Session) Release() {
	for len(all.open) > 0 {
		all.open[0].release()
	}
}

// releaseClosed releases those whose portals are gone.
func (all *Session) releaseClosed() {
	for _, m := range slices.Clone(all.open) {
		if q := all.queryOf(m.portal); q == nil || q.merging != m {
			m.release()
		}
	}
}

// Pinned reports whether the steps of any must share a snapshot.
func (all *Session) Pinned() bool {
	return slices.ContainsFunc(all.open, func(m *merging) bool { return m.pinned })
}

// Portal is the client's.
type Portal struct {
	Name  string
	Place txn.Place
	// Bind describes its statement, and reads its values.
	Bind func() (executor.Bound, error)
}

// Query is the state of one portal. The zero value has not started.
type Query struct{ merging *merging }

// Started reports whether it has.
func (q *Query) Started() bool { return q.merging != nil }

// Open starts it, and reads no rows yet.
func (q *Query) Open(all *Session, p Portal) error {
	return q.start(all, p, true, func(*merging) error { return nil })
}

// Run gives the client up to maxRows more rows, or all for zero. If it is given a description, that comes first.
func (q *Query) Run(all *Session, p Portal, description pgmsg.Message, maxRows uint32) error {
	if q.Started() {
		return q.merging.resume(maxRows)
	}
	return q.start(all, p, maxRows > 0, func(m *merging) error {
		if description != nil {
			m.s.Out.Pass(description)
		}
		return m.execute(maxRows)
	})
}

// merging is one execution of a statement whose shards' rows package merge combines.
type merging struct {
	s     *executor.Env
	all   *Session
	place txn.Place
	plan  *plan.Plan
	// portal is the name of the client's, and of those that it has on shards.
	portal string
	types  []uint32
	params plan.Params
	// alone says that the statement is its transaction's only one.
	alone bool
	// began is the statement's own time, if it asks for any.
	began string

	explains bool
	// failed says that rows may have been lost to an error.
	failed bool
	// final is that of the statement that is open on shards.
	final bool
	// cut says that it has set out to take a global snapshot, and uncut that its steps need no other.
	cut, uncut bool
	// pinned says that its shards keep one snapshot for all steps, and pin names the portal that does, if any.
	pinned bool
	pin    string
	// pinnedOn lists those shards, and pinsOnArrival says that each takes its snapshot at its first step.
	pinnedOn      []int
	pinsOnArrival bool
	// rows is nil once it is over.
	rows *merge.Rows
	held executor.Holding
}

// start starts a portal, which may stay open, and then reads from it.
// It can start over for a stale catalog if it has left no trace.
func (q *Query) start(all *Session, p Portal, staysOpen bool, read func(*merging) error) error {
	s := all.env
	s.Out.FlushIfDue()
	mark, fresh := s.Out.Position(), s.Tx.Untouched() && !s.Tx.Wide()
	var err error
	var again executor.Restarts
	for again.Begin(); ; {
		var m *merging
		alone := fresh && s.LastStatement() && !s.Tx.InBlock() && !s.Serializable()
		err = s.Lookups.With(s.ReadsReplicas(alone), func() error {
			m = &merging{s: s, all: all, place: p.Place, portal: p.Name, alone: alone}
			err := m.start(p, staysOpen)
			if err == nil {
				q.merging = m
				err = read(m)
			}
			if m.failed = err != nil; m.failed {
				m.release()
			}
			return err
		})
		if !fresh || !m.cut && !m.pinned && !errors.Is(err, txn.ErrReplicaLost) || !again.Allow(s, err) || !s.Out.Rewind(mark) {
			break
		}
		s.Tx.LeaveAll()
	}
	if !txn.IsStale(err) {
		s.Progressed()
		return err
	}
	q.merging = nil
	if traceless := fresh || txn.IsMisrouted(err) && p.Place.Reads; !traceless || !s.Out.Rewind(mark) {
		return txn.TooLate(err)
	}
	if fresh {
		s.Tx.LeaveAll()
	}
	return err
}

func (m *merging) start(p Portal, staysOpen bool) error {
	s, all := m.s, m.all
	if all.releaseClosed(); staysOpen && len(all.open) >= maxOpenMerges {
		return pgmsg.PastLimit("open portals that merge several shards", maxOpenMerges, "Read one to its end, or close it.")
	}
	all.open = append(all.open, m)
	st, err := p.Bind()
	if err != nil {
		return err
	}
	if _, err := s.Co.OnOneClock(st.Plan, m.place.Site(), ""); err != nil {
		return err
	}
	if st.Plan.Has(effect.Clock) && s.Tx.Clock.Pinned() != "" {
		m.began = s.Co.Now()
	}
	x, err := m.execution(st)
	if err != nil {
		return err
	}
	query, err := all.compile(st.Key, x)
	if err == nil {
		m.rows, err = m.run(query, x)
	}
	return err
}

// Execution is a statement that another executor rewrites, with package merge's help.
type Execution struct {
	*merge.Execution
	m *merging
}

// NewExecution returns one that has no portal.
func NewExecution(s *executor.Env, st executor.Bound) (Execution, error) {
	m := &merging{s: s, place: txn.Place{Catalog: st.Scope.Catalog, Basis: owners.Basis{Map: s.View.Map()}}}
	x, err := m.execution(st)
	return Execution{x, m}, err
}

// BindValues returns the end of a Bind message that has further parameters, in text format, after the client's.
func (x Execution) BindValues(further [][]byte, results []int16) []byte {
	return x.m.bindValues(further, pgtype.TextFormatCode, results)
}

func (m *merging) execution(st executor.Bound) (*merge.Execution, error) {
	m.plan = st.Plan
	s := m.s
	m.params, m.types, m.explains = st.Params, st.Params.OIDs, st.Plan.Tag == "EXPLAIN"
	x := &merge.Execution{
		Planner: s.Planner, Scope: st.Scope, Owners: m.place.Basis.Map, Shards: m,
		SQL: st.SQL, Plan: st.Plan, Params: m.params, Fields: fieldsOf(st.Row),
		LossyText: s.WritesLossyText(), NoArrayNulls: !s.ReadsArrayNulls(),
	}
	if count := len(st.Formats); count > 1 && count != len(x.Fields) {
		return nil, pgmsg.NewError(pgmsg.CodeProtocol, "bind message has %d result formats but query has %d columns", count, len(x.Fields))
	}
	for i := range x.Fields {
		x.Formats = append(x.Formats, merge.FormatAt(st.Formats, i))
	}
	return x, nil
}

func fieldsOf(row pgmsg.Message) []merge.Field {
	all := []merge.Field{}
	for name, c := range pgmsg.Columns(row) {
		all = append(all, merge.Field{Name: string(name), Type: binary.BigEndian.Uint32(c.TypeOID()), Modifier: c.Modifier()})
	}
	return all
}

func (all *Session) compile(key executor.Key, x *merge.Execution) (*merge.Query, error) {
	s := all.env
	if query, ok := all.cache.Get(key); ok && !s.Tx.DDL() && query.Suits(x) {
		return query, nil
	}
	query, err := merge.Compile(x)
	if err == nil && !s.Tx.DDL() && query.Bytes+key.Bytes() <= maxMergedQueryBytes {
		all.cache.Add(key, query)
	}
	return query, s.ConfirmError(x.Scope.Catalog, err)
}

// Hold raises the statement's share of memory to so many bytes, unless the router has none left.
func (m *merging) Hold(bytes int) error { return m.s.Hold(&m.held, bytes) }

func (m *merging) release() {
	m.held.Free()
	m.rows = nil
	m.all.open = slices.DeleteFunc(m.all.open, func(other *merging) bool { return other == m })
}

// execute gives the client up to maxRows more rows, or all for zero.
func (m *merging) execute(maxRows uint32) error {
	s, count := m.s, uint64(0)
	for ; m.rows != nil; count++ {
		if maxRows > 0 && count == uint64(maxRows) {
			s.Out.Message(pgmsg.PortalSuspended)
			return nil
		}
		body, err := m.rows.Next()
		if err != nil {
			return err
		}
		if body == nil {
			if m.release(); m.alone && m.pinned {
				s.Tx.LeaveAll() // which spares the client the wait for their rollbacks
			}
			break
		}
		s.Out.Message(pgmsg.DataRow, body...)
		if s.Out.Spill(); s.Out.Broken {
			return txn.ErrClientGone
		}
	}
	if m.explains {
		s.Out.Tag("EXPLAIN")
	} else {
		s.Out.Tag("SELECT " + strconv.FormatUint(count, 10))
	}
	return nil
}

// resume runs a later Execute.
func (m *merging) resume(maxRows uint32) error {
	if m.failed {
		return pgmsg.NewError(pgmsg.CodePortalState, "portal %q cannot be run", m.portal)
	}
	m.place.Catalog = m.s.Catalog()
	err := m.execute(maxRows)
	m.failed = err != nil
	if txn.IsStale(err) {
		return txn.ErrSchemaChanged
	}
	return err
}
