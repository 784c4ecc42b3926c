package session

import (
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// mergePortal is for the steps that end within one request.
const mergePortal = "zoneproof merge"

// pageSink gathers one shard's rows for package merge.
type pageSink struct {
	merge.Page
	m     *merging
	part  *part
	final bool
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

func (k *pageSink) take(m message, _ bool) {
	const rowOverhead = 64
	switch m.kind() {
	case msgDataRow:
		k.bytes += len(m) + rowOverhead
		if k.total += len(m) + rowOverhead; k.full != nil {
			return
		}
		if k.full = k.m.Hold(k.total); k.total > merge.MaxHeldBytes {
			k.full = merge.ErrTooLarge
		}
		if k.full != nil {
			k.part.stream.Cancel()
			return
		}
		if k.final {
			k.m.s.translateRow(k.Shard, m, k.m.place.embedding)
		}
		k.Rows = append(k.Rows, m.body())
	case msgPortalSuspended:
		k.More = true
	case msgNotice:
		k.m.s.out.pass(m)
	}
}

func (k *pageSink) restart() {
	k.total -= k.bytes
	k.Rows, k.More, k.bytes = nil, false, 0
}

func (m *merging) Describe(sql string) ([]merge.Field, error) {
	st := &statement{sql: sql, types: m.types, scope: plan.Scope{Catalog: m.place.catalog}, plan: cursorPlan}
	d, err := m.s.askDescription(st)
	if err != nil {
		return nil, err
	}
	return fieldsOf(d.row), nil
}

func (m *merging) Run(shards []int, st merge.Statement, rows int) ([]merge.Page, error) {
	bind, err := m.underPin(shards, m.bindStep(st))
	if err != nil {
		return nil, err
	}
	named := bind
	named.Portal = mergePortal
	rest := []wire.Step{{Op: wire.Execute, Portal: mergePortal, MaxRows: uint32(rows)}, closeStep(mergePortal)}
	return m.onCut(shards, named, func() ([]merge.Page, error) {
		return m.request(shards, st.Final, func(p *part) ([]wire.Step, wire.End) {
			if m.alone && p.stream == nil {
				return []wire.Step{bind, {Op: wire.Execute, MaxRows: uint32(rows)}}, wire.Commit
			}
			return append([]wire.Step{named}, rest...), wire.Stay
		})
	}, func() ([]merge.Page, error) {
		return m.request(shards, st.Final, func(*part) ([]wire.Step, wire.End) {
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
	return m.onCut(shards, bind,
		func() ([]merge.Page, error) { return m.page(shards, rows, closeStep(m.portal), bind) },
		func() ([]merge.Page, error) { return m.page(shards, rows) })
}

func (m *merging) Fetch(shards []int, rows int) ([]merge.Page, error) { return m.page(shards, rows) }

func (m *merging) page(shards []int, rows int, before ...wire.Step) ([]merge.Page, error) {
	pages, err := m.request(shards, m.final, func(*part) ([]wire.Step, wire.End) {
		return append(slices.Clone(before), wire.Step{Op: wire.Execute, Portal: m.portal, MaxRows: uint32(rows)}), wire.Stay
	})
	for _, page := range pages {
		if m.alone && !m.pinned && !page.More {
			m.s.tx.leave(page.Shard)
		}
	}
	return pages, err
}

func closeStep(portal string) wire.Step {
	return wire.Step{Op: wire.ClosePortal, Portal: portal}
}

// bindStep puts a statement's own parameters after the client's.
func (m *merging) bindStep(st merge.Statement) wire.Step {
	values := m.bindValues(st.Params, pgtype.BinaryFormatCode, st.Formats)
	if m.began != "" {
		st.SQL = plan.PinClock(st.SQL, m.s.tx.clock.pinned, m.began)
	}
	return wire.Step{Op: wire.Bind, SQL: st.SQL, ParamTypes: m.types, Values: values}
}

// request sends each shard some steps, and returns their rows. With no shards, it picks one.
func (m *merging) request(shards []int, final bool, steps func(*part) ([]wire.Step, wire.End)) ([]merge.Page, error) {
	s, scope, tally, reads := m.s, wire.ManyShards, new(pageTally), shards != nil && !m.cut
	if shards == nil {
		shards, scope = []int{m.anyShard()}, wire.NoKey
	}
	var pages []merge.Page
	err := s.fanOut(shards, func() int { return maxFanOut }, func(shard int) (*exchange, error) {
		types, err := s.typesFor(shard, m.types)
		if err != nil {
			return nil, err
		}
		at := &place{shard: shard, scope: scope}
		p := s.join(at, m.alone)
		s.tx.use(at)
		own, end := steps(p)
		for i := range own {
			switch {
			case own[i].Op != wire.Bind:
			case m.pin != "" && scope != wire.NoKey: // a FETCH, whose cursor would keep DDL from its tables
				own = append(own, closeStep(stepPortal))
			default:
				own[i].ParamTypes = types
			}
		}
		x := s.newExchange(p, own, end, &pageSink{Page: merge.Page{Shard: shard}, m: m, part: p, final: final, pageTally: tally})
		x.request.Catalog, x.readsUnder = m.place.catalog.Version, m.place.catalog
		if m.trial.add(x); reads && slices.ContainsFunc(own, func(step wire.Step) bool { return step.Op == wire.Bind }) {
			x.request.Footprint.Add(&m.place.footprint)
		}
		return x, nil
	}, func(x *exchange) error {
		err := x.finish()
		if tally.full != nil {
			return tally.full
		}
		if pages = append(pages, x.sink.(*pageSink).Page); err == nil && x.request.End != wire.Stay {
			s.tx.leave(x.part.shard)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return pages, nil
}

// anyShard prefers one on which the transaction has a backend.
func (m *merging) anyShard() int {
	if parts := m.s.tx.parts; len(parts) > 0 {
		return parts[rand.N(len(parts))].shard
	}
	return m.s.anyShard()
}
