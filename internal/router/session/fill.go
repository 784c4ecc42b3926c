package session

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

type fillCache = lru.Cache[descriptionKey, *merge.Filled]

// needsFilling reports whether a statement can run only with some of its values written out.
func (s *session) needsFilling(p *plan.Plan, at *place, refusal error) bool {
	if !p.MayFill {
		return false
	}
	if refusal != nil {
		return !isStale(refusal) && asPgError(refusal).Code == codeUnsupported
	}
	return p.DefaultClock && !s.tx.clock.isShards(at)
}

// fillSimple runs a statement of a simple query in its filled form.
func (s *session) fillSimple(scope plan.Scope, p *plan.Plan, sql string, refusal error) error {
	st, err := s.describeSimple(scope, p, sql)
	if err != nil {
		return err
	}
	st, values, err := s.fill(st, bindValues(nil, nil), refusal)
	if err != nil {
		return err
	}
	return merge.Unplaced(s.runNested(st, values, func(client *output, m message) error {
		client.pass(m)
		return nil
	}))
}

// fill returns what to bind in the place of a statement.
func (s *session) fill(st *statement, values []byte, refusal error) (*statement, []byte, error) {
	if err := s.flush(wire.Stay); err != nil {
		return nil, nil, err
	}
	if err := s.describeStatement(st); err != nil {
		return nil, nil, err
	}
	m := &merging{s: s, place: place{catalog: st.scope.Catalog}}
	x, err := m.execution(st, values)
	if err != nil {
		return nil, nil, err
	}
	form, err := s.filledForm(st, x)
	switch {
	case err != nil:
		return nil, nil, err
	case form == nil && refusal != nil:
		return nil, nil, refusal
	case form == nil:
		return nil, nil, errOwnClock
	}
	var asked [][]byte
	if form.Ask != "" {
		if asked, err = s.askValues(form, m); err != nil {
			return nil, nil, merge.Unplaced(err)
		}
	}
	filled := &statement{sql: form.SQL, types: m.types, filled: true}
	return filled, m.bindValues(asked, 0, x.Formats), nil
}

func (s *session) filledForm(st *statement, x *merge.Execution) (*merge.Filled, error) {
	key := st.key()
	if form, ok := s.fills.Get(key); ok && !s.tx.ddl {
		return form, nil
	}
	form, err := merge.Fill(x)
	if form != nil && !s.tx.ddl && len(key.sql)+len(key.searchPath)+len(form.Ask)+len(form.SQL) <= maxDescriptionBytes {
		s.fills.Add(key, form)
	}
	return form, err
}

// askValues returns every value of a filled statement's first query.
func (s *session) askValues(form *merge.Filled, m *merging) ([][]byte, error) {
	st, values := &statement{sql: form.Ask, types: m.types}, m.bindValues(nil, 0, nil)
	if err := s.refresh(st); err != nil {
		return nil, err
	}
	timed, err := s.readsTimeWord(st, m.params)
	if err != nil {
		return nil, err
	}
	if p := st.plan; form.Apart && !timed && !p.HiddenClock && !s.tx.ddl && !p.Opaque && !p.Clock && !p.TransactionLock && p.Settings == nil {
		return s.askApart(st, values)
	}
	return s.askNested(st, values)
}

// askNested returns the values of a query that runs in the client's transaction.
func (s *session) askNested(st *statement, values []byte) ([][]byte, error) {
	defer func(block bool) { s.tx.block = block }(s.tx.block)
	s.tx.block = true // the transaction goes on after it
	var rows answers
	err := s.runNested(st, values, func(client *output, m message) error {
		if m.kind() == msgNotice {
			client.pass(m)
		}
		rows = append(rows, slices.Clone(m))
		return nil
	})
	return slices.Concat(rows.rows()...), err
}

// prependTimes gives every shard of a COPY the same value for the defaults that read the time.
func (c *copyIn) prependTimes() error {
	spec := c.plan.Copy()
	if len(spec.Times) == 0 || len(c.dealer.Hands) == 1 {
		return nil
	}
	var query string
	var formats []int16
	if c.bind.SQL, query = spec.WithTimes(c.bind.SQL); spec.Format.Binary {
		formats = []int16{pgtype.BinaryFormatCode}
	}
	values, err := c.s.askNested(&statement{sql: query}, bindValues(nil, formats))
	if err != nil {
		return merge.Unplaced(err)
	}
	var names []string
	for i, d := range spec.Times {
		if names = append(names, d.Column); values[i] == nil {
			return errOwnClock
		}
	}
	c.dealer.Prepend(spec.Format, names, values)
	return nil
}

// askApart keeps nextval, which no rollback undoes, out of the transaction. That
// then needs no second shard. A sequence's values come from shard 0, so that they rise.
func (s *session) askApart(st *statement, values []byte) ([][]byte, error) {
	route, err := st.plan.Route(s.fleet.Topology(), plan.Params{})
	if err != nil {
		return nil, err
	}
	if route.Target == plan.AnyShard {
		route.Shard = s.availableShard(rand.N(len(s.fleet.Topology().Shards)))
	}
	bind := wire.Step{Op: wire.Bind, SQL: st.sql, Values: values, Flags: stepFlags(st.plan)}
	if bind.ParamTypes, err = s.typesFor(route.Shard, st.types); err != nil {
		return nil, err
	}
	var rows answers
	x := s.newExchange(s.outsider(route.Shard), []wire.Step{bind, {Op: wire.Execute, Flags: bind.Flags}}, wire.Rollback, &rows)
	x.request.Catalog, x.request.Footprint = st.scope.Catalog.Version, route.Footprint
	err = x.run()
	for _, m := range rows {
		if m.kind() == msgNotice {
			s.out.pass(m)
		}
	}
	return slices.Concat(rows.rows()...), err
}

// bindValues returns the end of a Bind message that has further parameters, in one format, after the client's.
func (m *merging) bindValues(further [][]byte, format int16, results []int16) []byte {
	params := slices.Concat(m.params.Values, further)
	values := binary.BigEndian.AppendUint16(nil, uint16(len(params)))
	for i := range m.params.Values {
		values = binary.BigEndian.AppendUint16(values, uint16(merge.FormatAt(m.params.Formats, i)))
	}
	for range further {
		values = binary.BigEndian.AppendUint16(values, uint16(format))
	}
	const noFormats = 2
	return append(values, bindValues(params, results)[noFormats:]...)
}
