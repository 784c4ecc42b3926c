package merged

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// mergePortal is for the steps that end within one request.
const mergePortal = "zoneproof merge"

// pageSink gathers one shard's rows for package merge.
type pageSink struct {
	merge.Page
	m *merging
	// bytes is what it holds.
	bytes int
	*pageTally
}

// pageTally is for all the sinks of one request.
type pageTally struct {
	total int
	// full is why they take no more.
	full error
}

func (t *pageTally) isFull() bool { return t.full != nil }

func (k *pageSink) Take(m pgmsg.Message, _ bool) {
	const rowOverhead = 64
	switch m.Kind() {
	case pgmsg.DataRow:
		k.bytes += len(m) + rowOverhead
		if k.total += len(m) + rowOverhead; k.full != nil {
			return
		}
		if k.full = k.m.Hold(k.total); k.total > merge.MaxHeldBytes {
			k.full = merge.ErrTooLarge
		}
		if k.full == nil {
			k.Rows = append(k.Rows, m.Body())
		}
	case pgmsg.PortalSuspended:
		k.More = true
	case pgmsg.Notice:
		k.m.s.Out.Pass(m)
	}
}

func (k *pageSink) Restart() {
	k.total -= k.bytes
	k.Rows, k.More, k.bytes = nil, false, 0
}

func (m *merging) Describe(sql string) ([]merge.Field, error) {
	output, err := m.s.Co.Ask(txn.Question{Step: wire.Step{Op: wire.Describe, SQL: sql, ParamTypes: m.types}, Catalog: m.place.Catalog})
	if err != nil {
		return nil, err
	}
	for _, answer := range output {
		if answer.Kind() == pgmsg.RowDescription {
			return fieldsOf(answer), nil
		}
	}
	return []merge.Field{}, nil
}

func (m *merging) Objection(sql string) (string, error) {
	rejection, err := m.s.Co.Rehearse(m.place.Catalog, wire.Step{Op: wire.Describe, SQL: sql, ParamTypes: m.types})
	if rejection == nil {
		return "", err
	}
	return rejection.Code, err
}

func (m *merging) Run(shards []int, st merge.Statement, rows int) ([]merge.Page, error) {
	bind, err := m.underPin(shards, m.bindStep(st))
	if err != nil {
		return nil, err
	}
	named := bind
	named.Portal = mergePortal
	rest := []wire.Step{{Op: wire.Execute, Portal: mergePortal, MaxRows: uint32(rows)}, executor.CloseStep(mergePortal)}
	return m.onSnapshot(shards, named, func() ([]merge.Page, error) {
		return m.request(shards, st.Final, func(shard int) ([]wire.Step, wire.End) {
			if m.alone && !m.pinned && !m.s.Tx.IsOpen(shard) {
				return []wire.Step{bind, {Op: wire.Execute, MaxRows: uint32(rows)}}, wire.Commit
			}
			return append([]wire.Step{executor.CloseStep(mergePortal), named}, rest...), wire.Stay
		})
	}, func() ([]merge.Page, error) {
		return m.request(shards, st.Final, func(int) ([]wire.Step, wire.End) {
			if m.alone {
				return rest[:1], wire.Commit
			}
			return rest, wire.Stay
		})
	})
}

func (m *merging) Open(shards []int, st merge.Statement, rows int) ([]merge.Page, error) {
	bind, err := m.underPin(shards, m.bindStep(st))
	if err != nil {
		return nil, err
	}
	bind.Portal, m.final = m.portal, st.Final
	return m.onSnapshot(shards, bind,
		func() ([]merge.Page, error) { return m.page(shards, rows, executor.CloseStep(m.portal), bind) },
		func() ([]merge.Page, error) { return m.page(shards, rows) })
}

func (m *merging) Fetch(shards []int, rows int) ([]merge.Page, error) { return m.page(shards, rows) }

func (m *merging) page(shards []int, rows int, before ...wire.Step) ([]merge.Page, error) {
	pages, err := m.request(shards, m.final, func(int) ([]wire.Step, wire.End) {
		return append(slices.Clone(before), wire.Step{Op: wire.Execute, Portal: m.portal, MaxRows: uint32(rows)}), wire.Stay
	})
	for _, page := range pages {
		if m.alone && !m.pinned && !page.More {
			m.s.Tx.Leave(page.Shard)
		}
	}
	return pages, err
}

// bindStep puts a statement's own parameters after the client's.
func (m *merging) bindStep(st merge.Statement) wire.Step {
	values := m.bindValues(st.Params, pgtype.BinaryFormatCode, st.Formats)
	if m.began != "" {
		st.SQL = plan.PinClock(st.SQL, m.s.Tx.Clock.Pinned(), m.began)
	}
	return wire.Step{Op: wire.Bind, SQL: st.SQL, ParamTypes: m.types, Values: values}
}

// request sends each shard some steps, and returns their rows. With no shards, it picks one.
func (m *merging) request(shards []int, final bool, steps func(shard int) ([]wire.Step, wire.End)) ([]merge.Page, error) {
	s, scope, tally, reads := m.s, wire.ManyShards, new(pageTally), shards != nil && !m.cut
	if shards == nil {
		shards, scope = []int{s.NearbyShard()}, wire.NoKey
	} else if m.pinsOnArrival && !s.Tx.Untouched() {
		scope = wire.NoKey // it holds backends while it waits for these, so it must go first, as a transaction does
	}
	sinks := make([]pageSink, 0, len(shards))
	err := s.Co.Run(txn.Fan{Shards: shards, Request: func(shard int) txn.Request {
		s.Tx.Use(&txn.Place{Shard: shard, Scope: scope})
		sinks = append(sinks, pageSink{Page: merge.Page{Shard: shard}, m: m, pageTally: tally})
		r := txn.Request{Sink: &sinks[len(sinks)-1], Full: tally.isFull, Catalog: m.place.Catalog, OnlyReads: true, Scope: scope, Whole: m.alone}
		r.Basis = new(m.place.OnceOpen())
		if r.Steps, r.End = steps(shard); final {
			r.Embedding = m.place.Embedding
		}
		binds := slices.ContainsFunc(r.Steps, func(step wire.Step) bool { return step.Op == wire.Bind })
		if binds && m.pin != "" && scope != wire.NoKey { // a FETCH, whose cursor would keep DDL from its tables
			r.Steps = append(r.Steps, executor.CloseStep(stepPortal))
		}
		if m.pinsOnArrival && !s.Tx.IsOpen(shard) {
			r.Steps = slices.Insert(r.Steps, 0, wire.QuietStep(repeatableReadSQL))
			r.Footprint, r.Basis = &m.place.Footprint, &m.place.Basis // even if this step reads no table, later ones have its snapshot
		}
		if binds && reads {
			r.Footprint, r.Basis = &m.place.Footprint, &m.place.Basis
		}
		return r
	}, After: func(int) error { return tally.full }})
	if err = cmp.Or(tally.full, err); err != nil {
		return nil, err
	}
	pages := make([]merge.Page, len(sinks))
	for i := range sinks {
		pages[i] = sinks[i].Page
	}
	return pages, nil
}

// Find is that of a merge.Shards. If the index may lack a commit that another step sees, it leaves out no shard that any step reads (rule 21).
func (m *merging) Find(values []wire.Value, async bool) ([]int, error) {
	found, err := m.s.Lookups.Find(values, async)
	if m.s.Lookups.MayLag() {
		found = m.withPinned(found)
	}
	return found, err
}

func (m *merging) Interrupted() error {
	m.s.Interrupt.Watch()
	return context.Cause(m.s.Interrupt.Ctx)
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
	return append(values, pgmsg.BindValues(params, results)[noFormats:]...)
}
