package session

import (
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// answers is the output of a request that the router made for itself.
type answers []message

func (a *answers) take(m message, _ bool) { *a = append(*a, m) }
func (a *answers) restart()               { *a = nil }

// rows returns the values of each DataRow.
func (a answers) rows() (rows [][][]byte) {
	for _, m := range a {
		if m.kind() == msgDataRow {
			rows = append(rows, (&fields{rest: m.body()}).values(nil))
		}
	}
	return rows
}

// first returns the first value of the first row, or nil.
func (a answers) first() []byte {
	if rows := a.rows(); len(rows) > 0 && len(rows[0]) > 0 {
		return rows[0][0]
	}
	return nil
}

// informant returns a part that can answer a question about a statement. That is
// the transaction's own if it has one, since another backend might wait for its
// locks, and wouldn't see its DDL or its cursors.
func (s *session) informant(about *plan.Plan) (*part, error) {
	if len(s.tx.parts) == 0 && about.Kind != plan.Fetch {
		return s.outsider(s.availableShard(0)), nil
	}
	if err := s.flush(wire.Stay); err != nil {
		return nil, err
	}
	preferred := 0
	if about.Kind == plan.Fetch {
		at, err := s.locateCursor(place{}, about.Name)
		if err != nil {
			return nil, err
		}
		preferred = at.shard
	}
	switch p := s.tx.part(preferred); {
	case p != nil:
		return p, nil
	case len(s.tx.parts) > 0:
		return s.tx.parts[0], nil
	}
	return s.outsider(s.availableShard(0)), nil
}

// outsider returns a part for one request outside the client's transaction.
func (s *session) outsider(shard int) *part { return s.newPart(shard, s.settings.current) }

// ask runs one step on an open part or an outsider, and returns its output.
func (s *session) ask(p *part, version uint64, step wire.Step) (answers, error) {
	end := wire.Stay
	if p.stream == nil {
		end = wire.Rollback
	}
	var output answers
	x := s.newExchange(p, []wire.Step{step}, end, &output)
	x.request.Catalog = version
	err := x.run()
	return output, err
}

// query is ask for SQL whose meaning doesn't depend on the catalog.
func (s *session) query(p *part, sql string) (answers, error) {
	for {
		output, err := s.ask(p, s.catalog().Version, wire.Step{Op: wire.Query, SQL: sql})
		stale, ok := asStale(err)
		if !ok {
			return output, err
		}
		if err := s.awaitCatalog(stale); err != nil {
			return nil, err
		}
	}
}
