package move

import (
	"context"
	"fmt"
	"math/bits"

	"zoneproof/internal/pgsql"
)

// A statement's text may not tell what it stores, as under a trigger. So a load then reads some of the
// table's rows back, and records a condition that those witnesses meet, for a later run to look for.

// identitySQL lists a table's columns, or only those of its primary key if a trigger may change the others.
const identitySQL = `
	SELECT pg_catalog.string_agg(pg_catalog.quote_ident(attname), ', ' ORDER BY attnum) FROM pg_catalog.pg_attribute
	LEFT JOIN pg_catalog.pg_constraint ON conrelid = attrelid AND contype = 'p' AND ` + anyTrigger + `
	WHERE attrelid = pg_catalog.to_regclass(%[1]s) AND attnum > 0 AND NOT attisdropped AND coalesce(attnum = ANY (conkey), true)`

// witness follows each new step. It looks after a table's first, second, fourth and so on, until those must have filled a sample.
func (s *steps) witness(ctx context.Context, st *statement) error {
	table := st.filledTable()
	if s.filled[table]++; table == "" || s.count <= s.earlier.lastStep || s.filled[table] > samples || bits.OnesCount(s.filled[table]) > 1 {
		return nil
	}
	var entrance, condition string
	err := s.worker.insist(ctx, func() (err error) {
		entrance, condition, err = s.listedRows(ctx, st)
		return err
	})
	if condition != "" {
		s.filled[table] = samples
	} else if err == nil {
		if err := s.finishBatches(); err != nil {
			return err
		}
		err = s.recordWitnesses(ctx, table, entrance)
	}
	if isUnreadable(err) {
		return nil
	}
	return explain(st, err)
}

func (s *steps) recordWitnesses(ctx context.Context, table, entrance string) error {
	columns, err := s.worker.value(ctx, fmt.Sprintf(identitySQL, pgsql.Literal(table), s.bare && !s.triggered))
	if err != nil {
		return err
	}
	var rows [][]string
	digest := "pg_catalog.md5(ROW(" + columns + ")::pg_catalog.text)"
	err = s.worker.insist(ctx, func() (err error) {
		rows, err = s.worker.rows(ctx, fmt.Sprintf("SELECT %s FROM %s LIMIT %d", digest, entrance, samples))
		return err
	})
	if len(rows) == 0 || err != nil {
		return err
	}
	condition := digest + " IN (" + listed(rows, func(row []string) string { return pgsql.Literal(row[0]) }) + ")"
	return s.insist(ctx, func() error {
		return s.exec(ctx, fmt.Sprintf("INSERT INTO zoneproof_load.witnesses VALUES (%s, %s) ON CONFLICT (name) DO UPDATE SET condition = excluded.condition",
			pgsql.Literal(table), pgsql.Literal(condition)))
	})
}

// isUnreadable allows for a role that may load what it can't read.
func isUnreadable(err error) bool {
	return pgsql.State(err) == noPrivilege || pgsql.State(err) == notSupported
}
