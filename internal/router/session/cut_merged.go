package session

import (
	"slices"
	"strconv"

	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// A merged query that reads tables in several steps needs each shard to keep its snapshot.
// If the query is all of its transaction, that runs as REPEATABLE READ. Otherwise a portal,
// the pin, keeps the snapshot, and each step is a cursor that zoneproof.open_step opens under it.

const (
	sourcePortal = "zoneproof source"
	stepPortal   = "zoneproof step"
	pinSQL       = "SELECT zoneproof.open_step('" + sourcePortal + "', '" + stepPortal + "') FROM (SELECT pg_catalog.generate_series(1, 1000000000)) AS steps"
)

// pinScans takes a cut for such a query.
func (m *merging) pinScans(query *merge.Query, x *merge.Execution) error {
	s := m.s
	if m.uncut = m.explains || s.readsReplicas(m.alone); m.uncut {
		return nil
	}
	count, shards, err := query.Scans(x)
	if err != nil || count < 2 || !s.fleet.CanPause(shards) {
		return err
	}
	m.uncut, m.cut, m.pinned = true, true, true
	if m.alone {
		return m.repeatReads(shards)
	}
	if s.writesLossyText() {
		return unsupported("in a transaction block, this query across shards is not supported with these settings", "RESET DateStyle and extra_float_digits.")
	}
	// A pin stays until its transaction ends, or another query takes its name.
	for i := 0; m.pin == ""; i++ {
		if name := "zoneproof pin " + strconv.Itoa(i); !slices.ContainsFunc(s.merged, func(other *merging) bool { return other.pin == name }) {
			m.pin = name
		}
	}
	return s.bindOnCut(&m.place, shards, wire.Step{Op: wire.Bind, SQL: pinSQL, Portal: m.pin, Values: bindValues(nil, nil)}, false)
}

func (m *merging) repeatReads(shards []int) error {
	c := cutting{s: m.s, shards: shards, rows: &m.place.footprint, snapshot: func(shard int) (*exchange, error) {
		p, begin := m.s.join(&place{shard: shard, scope: wire.ManyShards}, true), "ROLLBACK AND CHAIN"
		if p.stream == nil {
			begin = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"
		}
		x := m.s.newExchange(p, []wire.Step{quietStep(begin), {Op: wire.Query, SQL: "SELECT"}}, wire.Stay, nil)
		x.request.Catalog = m.place.catalog.Version
		return x, nil
	}}
	_, err := c.take()
	return err
}

// underPin opens a step's cursor on its shards, and returns the Bind that reads it.
func (m *merging) underPin(shards []int, bind wire.Step) (wire.Step, error) {
	if m.pin == "" || shards == nil {
		return bind, nil
	}
	params, formats := cutResultFormats(bind.Values)
	// Only the step's own text gives the types of the parameters that the router has added.
	described := map[int]*answers{}
	err := m.onEach(shards, func(shard int) ([]wire.Step, sink, error) {
		types, err := m.s.typesFor(shard, m.types)
		described[shard] = new(answers)
		return []wire.Step{{Op: wire.Describe, SQL: bind.SQL, ParamTypes: types}}, described[shard], err
	})
	if err != nil {
		return bind, err
	}
	source := wire.Step{Op: wire.Bind, SQL: plan.Inline(bind.SQL), Portal: sourcePortal, Values: appendFormats(params, nil)}
	err = m.onEach(shards, func(shard int) ([]wire.Step, sink, error) {
		for _, answer := range *described[shard] {
			if answer.kind() == msgParameterDescription {
				source.ParamTypes = (&fields{rest: answer.body()}).oids()
			}
		}
		return []wire.Step{closeStep(stepPortal), source, {Op: wire.Execute, Portal: m.pin, MaxRows: 1}, closeStep(sourcePortal)}, nil, nil
	})
	return wire.Step{Op: wire.Bind, SQL: `FETCH ALL FROM "` + stepPortal + `"`, Values: bindValues(nil, formats)}, err
}

func (m *merging) onEach(shards []int, request func(shard int) ([]wire.Step, sink, error)) error {
	return m.s.fanOut(shards, func() int { return len(shards) }, func(shard int) (*exchange, error) {
		steps, to, err := request(shard)
		if err != nil {
			return nil, err
		}
		x := m.s.newExchange(m.s.tx.part(shard), steps, wire.Stay, to)
		x.request.Catalog = m.place.catalog.Version
		return x, nil
	}, (*exchange).finish)
}

// onCut runs the step of a query that has one only which reads tables. First sends all its
// requests, and rest those that follow its Bind.
func (m *merging) onCut(shards []int, bind wire.Step, first, rest func() ([]merge.Page, error)) ([]merge.Page, error) {
	if m.uncut || len(shards) < 2 {
		return first()
	}
	if t := m.s.newTrial(shards); t != nil {
		m.trial = t
		pages, err := first()
		if m.trial = nil; err != nil || t.passed() {
			return pages, err
		}
	}
	m.cut = true
	if err := m.s.bindOnCut(&m.place, shards, bind, m.alone); err != nil {
		return nil, err
	}
	return rest()
}
