package session

import (
	"slices"

	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// storedTimesSQL digests the constants of time types, and of their arrays and ranges, in all that this transaction has defined.
const storedTimesSQL = `SELECT pg_catalog.md5(pg_catalog.string_agg(found[1], '' ORDER BY found[1])) FROM (
	SELECT xmin, conbin::pg_catalog.text FROM pg_catalog.pg_constraint
	UNION ALL SELECT xmin, adbin::pg_catalog.text FROM pg_catalog.pg_attrdef
	UNION ALL SELECT xmin, ev_action::pg_catalog.text FROM pg_catalog.pg_rewrite
	UNION ALL SELECT xmin, pg_catalog.concat(polqual, polwithcheck) FROM pg_catalog.pg_policy
	UNION ALL SELECT xmin, pg_catalog.concat(indexprs, indpred) FROM pg_catalog.pg_index
	UNION ALL SELECT xmin, tgqual::pg_catalog.text FROM pg_catalog.pg_trigger
	UNION ALL SELECT xmin, pg_catalog.concat(prosqlbody, proargdefaults) FROM pg_catalog.pg_proc
	UNION ALL SELECT xmin, relpartbound::pg_catalog.text FROM pg_catalog.pg_class
	UNION ALL SELECT xmin, partexprs::pg_catalog.text FROM pg_catalog.pg_partitioned_table
	UNION ALL SELECT xmin, typdefaultbin::pg_catalog.text FROM pg_catalog.pg_type
) AS defined (author, tree), pg_catalog.regexp_matches(tree,
	':consttype (?:108[23]|111[45]|118[2-5]|1266|1270|390[89]|391[0-3]|453[345]|615[235]) [^[{}]*(\[[^]]*\])', 'g') AS found
WHERE pg_catalog.age(author) OPERATOR(pg_catalog.<=) 0`

// compareStoredTimes follows DDL that every shard has run. A literal such as 'now' becomes a
// constant in the schema, and only PostgreSQL knows whether it was read as a time.
func (s *session) compareStoredTimes(sql string) error {
	if len(s.tx.parts) < 2 || plan.TimeStrings(sql) == nil {
		return nil
	}
	return s.agree(storedTimesSQL, plan.ErrTimeWord)
}

// withOneTime returns the steps of DDL, changed so that its triggers and new columns get one time on every shard.
func (s *session) withOneTime(p *plan.Plan, at *place, steps []wire.Step) ([]wire.Step, error) {
	if p.Additions == nil && p.Definition == "" || len(at.shards) < 2 {
		return steps, nil
	}
	if steps = slices.Clone(steps); p.Definition != "" {
		steps[0].SQL = p.Definition
		return steps, nil
	}
	values, err := s.askNested(&statement{sql: p.Additions.Ask}, bindValues(nil, nil))
	if err != nil {
		return nil, merge.Unplaced(err)
	}
	if steps[0].SQL, err = p.Additions.With(values); err != nil || p.Additions.Then == "" {
		return steps, err
	}
	return append(steps, wire.Step{Op: wire.Query, SQL: p.Additions.Then, Flags: at.flags}), nil
}
