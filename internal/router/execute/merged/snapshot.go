package merged

import (
	"slices"
	"strconv"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/scatter"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/rewrite"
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

const repeatableReadSQL = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"

// run starts a query, on one global snapshot if it is such a one.
func (m *merging) run(query *merge.Query, x *merge.Execution) (*merge.Rows, error) {
	if m.uncut = m.explains || m.s.Tx.Wide(); m.uncut {
		return query.Run(x)
	}
	count, shards, err := query.Scans(x)
	switch {
	case err != nil:
		return nil, err
	case count < 2:
		return query.Run(x)
	}
	m.place.Basis.Keyless = false // the map may keep a step to some shards
	if m.uncut = true; query.JoinsByKey() {
		return m.runByKey(query, x, shards)
	}
	if err := m.pinShards(shards); err != nil {
		return nil, err
	}
	return query.Run(x)
}

// pinShards takes a global snapshot, whose snapshots all later steps use.
func (m *merging) pinShards(shards []int) error {
	m.cut, m.pinnedOn = true, shards
	if m.pinned = m.alone; m.alone {
		return m.repeatReads(shards)
	}
	defer func() { m.pinned = true }() // until then, its parts may leave their replicas
	if err := m.namePin(); err != nil {
		return err
	}
	return scatter.BindOnSnapshot(m.s, &m.place, shards, m.bindPin(), false)
}

func (m *merging) namePin() error {
	if m.s.WritesLossyText() {
		return pgmsg.Unsupported("in a transaction block, this query across shards is not supported with these settings", merge.LossyTextHint)
	}
	// A pin stays until its transaction ends, or another query takes its name.
	for i := 0; m.pin == ""; i++ {
		if name := "zoneproof pin " + strconv.Itoa(i); !slices.ContainsFunc(m.all.open, func(other *merging) bool { return other.pin == name }) {
			m.pin = name
		}
	}
	return nil
}

func (m *merging) bindPin() wire.Step {
	return wire.Step{Op: wire.Bind, SQL: pinSQL, Portal: m.pin, Values: pgmsg.BindValues(nil, nil)}
}

func (m *merging) repeatReads(shards []int) error {
	return m.s.Co.Cut(shards, &m.place.Footprint, true, func(shard int) txn.Request {
		begin := []wire.Step{wire.QuietStep(repeatableReadSQL)}
		if m.s.Tx.IsOpen(shard) {
			begin = m.s.Tx.BeginAgain()
		}
		return txn.Request{Steps: append(begin, wire.Step{Op: wire.Query, SQL: "SELECT"}), Catalog: m.place.Catalog, Basis: &m.place.Basis, Scope: wire.ManyShards, Whole: true}
	})
}

// underPin opens a step's cursor on its shards, and returns the Bind that reads it.
func (m *merging) underPin(shards []int, bind wire.Step) (wire.Step, error) {
	if err := m.reach(shards); err != nil || m.pin == "" || shards == nil {
		return bind, err
	}
	params, formats := pgmsg.CutResultFormats(bind.Values)
	// Only the step's own text gives the types of the parameters that the router has added.
	described := map[int]*pgmsg.Answers{}
	err := m.onEach(shards, func(shard int) txn.Request {
		described[shard] = new(pgmsg.Answers)
		return txn.Request{Steps: []wire.Step{{Op: wire.Describe, SQL: bind.SQL, ParamTypes: m.types}}, Sink: described[shard]}
	})
	if err != nil {
		return bind, err
	}
	source := wire.Step{Op: wire.Bind, SQL: rewrite.Inline(bind.SQL), Portal: sourcePortal, Values: pgmsg.AppendFormats(params, nil)}
	err = m.onEach(shards, func(shard int) txn.Request {
		for _, answer := range *described[shard] {
			if answer.Kind() == pgmsg.ParameterDescription {
				source.ParamTypes = (&pgmsg.Fields{Rest: answer.Body()}).OIDs()
			}
		}
		return txn.Request{Steps: []wire.Step{executor.CloseStep(stepPortal), source, {Op: wire.Execute, Portal: m.pin, MaxRows: 1}, executor.CloseStep(sourcePortal)}}
	})
	return wire.Step{Op: wire.Bind, SQL: `FETCH ALL FROM "` + stepPortal + `"`, Values: pgmsg.BindValues(nil, formats)}, err
}

func (m *merging) onEach(shards []int, request func(shard int) txn.Request) error {
	return m.s.Co.Run(txn.Fan{Shards: shards, Width: func() int { return len(shards) }, Request: func(shard int) txn.Request {
		r := request(shard)
		r.Catalog = m.place.Catalog
		return r
	}})
}

// onSnapshot runs the step of a query that has one only which reads tables. First sends all its
// requests, and rest those that follow its Bind.
func (m *merging) onSnapshot(shards []int, bind wire.Step, first, rest func() ([]merge.Page, error)) ([]merge.Page, error) {
	if basis := &m.place.Basis; shards != nil && len(shards) < basis.Map.Shards() {
		basis.Keyless = false
	}
	if m.uncut || !scatter.NeedsSnapshot(m.s, shards) {
		return first()
	}
	var pages []merge.Page
	err := m.s.Read(m.plan, executor.GlobalRead{
		Try: func(quick bool) (bool, error) {
			return m.s.Co.Trial(shards, m.alone, quick, func() (err error) {
				pages, err = first()
				return err
			})
		},
		Bind: func() error {
			m.cut = true
			return scatter.BindOnSnapshot(m.s, &m.place, shards, bind, m.alone)
		},
		Rest: func() (err error) {
			pages, err = rest()
			return err
		},
	})
	return pages, err
}
