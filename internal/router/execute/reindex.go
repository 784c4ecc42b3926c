package execute

import (
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// maintain runs what no transaction can hold. If that makes invalid indexes valid, every
// shard must have them, and shard 0 comes last: it has a valid index only while all do.
func (s *Session) maintain(p *plan.Plan, at *txn.Place, steps []wire.Step) error {
	if p.Revives() == "" || s.Tx.InBlock() || len(at.Shards) == 1 {
		return s.spread(p, at, steps)
	}
	x, others := &indexing{s: s, plan: p, at: at, sql: steps[0].SQL}, at.Shards[1:]
	var invalid pgmsg.Answers
	if err := x.run([]int{0}, `SELECT c.oid::pg_catalog.regclass FROM pg_catalog.pg_class c
		JOIN pg_catalog.pg_index i ON i.indexrelid OPERATOR(pg_catalog.=) c.oid
		WHERE NOT i.indisvalid AND `+txn.NotOfToast+" AND "+p.Revives(), &invalid); err != nil {
		return err
	}
	if len(invalid.Rows()) == 0 {
		return s.spread(p, at, steps)
	}
	for _, row := range invalid.Rows() {
		x.condition = "c.oid OPERATOR(pg_catalog.=) pg_catalog.to_regclass(" + pgsql.Literal(string(row[0])) + ")"
		switch states, err := x.survey(others); {
		case err != nil:
			return err
		case len(states) < len(others):
			return txn.PartialIndex(string(row[0]))
		}
	}
	if err := x.run(others, x.sql, new(pgmsg.Answers)); err != nil {
		return err
	}
	first := *at
	first.Shards = []int{0}
	return s.spread(p, &first, steps)
}
