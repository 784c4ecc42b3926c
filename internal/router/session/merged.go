package session

import (
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

const (
	// The cache of merged queries holds no more than the product of these.
	maxMergedQueries    = 1 << 10
	maxMergedQueryBytes = 64 << 10
	// maxOpenMerges bounds a session's suspended portals that hold rows of several shards.
	maxOpenMerges = 8
	// maxMergeBytes bounds what all of a router's merges hold, beyond freeMergeBytes each.
	maxMergeBytes  = 512 << 20
	freeMergeBytes = 64 << 10
)

type mergeCache = lru.Cache[descriptionKey, *merge.Query]

// merging is one execution of a statement whose shards' rows package merge combines.
type merging struct {
	s     *session
	place place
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
	// cut says that it has set out to take one, and uncut that its steps need no other.
	cut, uncut bool
	trial      *trial
	// pinned says that its shards keep one snapshot for all steps, and pin names the portal that does, if any.
	pinned bool
	pin    string
	// rows is nil once it is over, and held is its share of maxMergeBytes.
	rows *merge.Rows
	held int
}

// locateOrMerge is locate for the result of Route. What has no route may be merged.
func (s *session) locateOrMerge(scope plan.Scope, p *plan.Plan, route plan.Route, refusal error) (place, error) {
	if refusal == nil {
		return s.locate(scope, p, route)
	}
	if !p.MayMerge() {
		return place{}, refusal
	}
	at, err := s.locate(scope, p, plan.Route{Target: plan.AllShards, Footprint: route.Footprint})
	at.merged = true
	return at, err
}

// describeSimple makes a simple query's statement one that can be bound.
func (s *session) describeSimple(scope plan.Scope, p *plan.Plan, sql string, types ...uint32) (*statement, error) {
	if err := s.flush(wire.Stay); err != nil {
		return nil, err
	}
	st := &statement{sql: sql, types: types, scope: scope, plan: p}
	if err := s.describeStatement(st); err != nil {
		return nil, err
	}
	if len(st.description.params) > len(st.types) {
		return nil, newError("42P02", "there is no parameter $1")
	}
	return st, nil
}

// mergeSimple runs a statement of a simple query as an unnamed portal.
func (s *session) mergeSimple(scope plan.Scope, p *plan.Plan, at place, simple *plan.Statement) error {
	general := simple.Generalize(p)
	st, err := s.describeSimple(scope, p, general.SQL, general.Types...)
	if err != nil {
		return shifted(err, general.Shift(int(asPgError(err).Position)))
	}
	return s.startMerge("", &deferred{statement: st, values: bindValues(general.Values, nil)}, at, false, func(m *merging) error {
		s.out.pass(st.description.row)
		return m.execute(0)
	})
}

// startMerge starts a portal, which may stay open, and then reads from it.
// It can start over for a stale catalog if it has left no trace.
func (s *session) startMerge(name string, d *deferred, at place, staysOpen bool, read func(*merging) error) error {
	s.out.flushIfDue()
	mark, fresh := s.out.position(), len(s.tx.parts) == 0
	var err error
	for again := (restarts{began: time.Now()}); ; {
		m := &merging{s: s, place: at, portal: name, alone: fresh && s.lastStatement() && !s.tx.inBlock()}
		if err = m.start(d, staysOpen); err == nil {
			d.merging = m
			err = read(m)
		}
		if m.failed = err != nil; m.failed {
			m.release()
		}
		if !m.cut || !fresh || !again.allow(s, err) || !s.out.rewind(mark) {
			break
		}
		s.tx.leaveAll()
	}
	if !isStale(err) {
		s.retries = 0
		return err
	}
	if d.merging = nil; !fresh || !s.out.rewind(mark) {
		return errSchemaChanged
	}
	s.tx.leaveAll()
	return err
}

func (m *merging) start(d *deferred, staysOpen bool) error {
	s, st := m.s, d.statement
	if s.releaseClosed(); staysOpen && len(s.merged) >= maxOpenMerges {
		return pastLimit("open portals that merge several shards", maxOpenMerges, "Read one to its end, or close it.")
	}
	s.merged = append(s.merged, m)
	if err := s.describeStatement(st); err != nil {
		return err
	}
	if _, err := s.onOneClock(st.plan, &m.place, ""); err != nil {
		return err
	}
	if st.plan.Clock && s.tx.clock.pinned != "" {
		m.began = time.Now().UTC().Format(timestampLayout)
	}
	x, err := m.execution(st, d.values)
	if err != nil {
		return err
	}
	query, err := s.mergedQuery(st, x)
	if err == nil {
		err = m.pinScans(query, x)
	}
	if err == nil {
		m.rows, err = query.Run(x)
	}
	return err
}

func (m *merging) execution(st *statement, values []byte) (*merge.Execution, error) {
	s := m.s
	params, err := s.readParams(st, values)
	if err != nil {
		return nil, err
	}
	m.params = plan.Params{Values: slices.Clone(params.Values), Formats: slices.Clone(params.Formats), OIDs: params.OIDs}
	m.types, m.explains = params.OIDs, st.plan.Tag == "EXPLAIN"
	x := &merge.Execution{
		Planner: s.planner, Scope: st.scope, Topology: s.fleet.Topology(), Shards: m,
		SQL: st.sql, Plan: st.plan, Params: m.params, Fields: fieldsOf(st.description.row),
		LossyText: s.writesLossyText(),
	}
	if count := len(s.resultFormats); count > 1 && count != len(x.Fields) {
		return nil, newError(codeProtocol, "bind message has %d result formats but query has %d columns", count, len(x.Fields))
	}
	for i := range x.Fields {
		x.Formats = append(x.Formats, merge.FormatAt(s.resultFormats, i))
	}
	return x, nil
}

func fieldsOf(row message) []merge.Field {
	all := []merge.Field{}
	for name, c := range columns(row) {
		all = append(all, merge.Field{Name: string(name), Type: binary.BigEndian.Uint32(c.typeOID())})
	}
	return all
}

func (s *session) mergedQuery(st *statement, x *merge.Execution) (*merge.Query, error) {
	key := st.key()
	if query, ok := s.merges.Get(key); ok && !s.tx.ddl && query.Suits(x) {
		return query, nil
	}
	query, err := merge.Compile(x)
	if err == nil && !s.tx.ddl && query.Bytes+len(key.sql)+len(key.searchPath) <= maxMergedQueryBytes {
		s.merges.Add(key, query)
	}
	return query, err
}

// Hold raises the statement's share of memory to so many bytes, unless the router has none left.
func (m *merging) Hold(bytes int) error {
	more := int64(bytes - freeMergeBytes - m.held)
	if more <= 0 {
		return nil
	}
	if m.held += int(more); m.s.mergeBytes.Add(more) > maxMergeBytes {
		return errMergesBusy
	}
	return nil
}

var errMergesBusy = errors.New("the router is merging too many large results")

func (m *merging) release() {
	m.s.mergeBytes.Add(int64(-m.held))
	m.rows, m.held = nil, 0
	m.s.merged = slices.DeleteFunc(m.s.merged, func(other *merging) bool { return other == m })
}

// releaseClosed releases the merges whose portals are gone.
func (s *session) releaseClosed() {
	for _, m := range slices.Clone(s.merged) {
		if p := s.names.portals[m.portal]; p == nil || p.deferred == nil || p.deferred.merging != m {
			m.release()
		}
	}
}

func (s *session) releaseMerges() {
	for len(s.merged) > 0 {
		s.merged[0].release()
	}
}

// execute gives the client up to maxRows more rows, or all for zero.
func (m *merging) execute(maxRows uint32) error {
	s, count := m.s, uint64(0)
	for ; m.rows != nil; count++ {
		if maxRows > 0 && count == uint64(maxRows) {
			s.out.message(msgPortalSuspended)
			return nil
		}
		body, err := m.rows.Next()
		if err != nil {
			return err
		}
		if body == nil {
			m.release()
			break
		}
		s.out.message(msgDataRow, body...)
		if s.out.spill(); s.out.broken {
			return errClientGone
		}
	}
	if m.explains {
		s.out.tag("EXPLAIN")
	} else {
		s.out.tag("SELECT " + strconv.FormatUint(count, 10))
	}
	return nil
}

// resume runs a later Execute.
func (m *merging) resume(maxRows uint32) error {
	if err := m.s.flush(wire.Stay); err != nil {
		return err
	}
	if m.failed {
		return newError(codePortalState, "portal %q cannot be run", m.portal)
	}
	m.place.catalog = m.s.catalog()
	err := m.execute(maxRows)
	m.failed = err != nil
	if isStale(err) {
		return errSchemaChanged
	}
	return err
}
