package move

import (
	"context"
	"errors"
	"slices"
)

// A dump reads the schema apart from the rows. No DDL may come between the two. Once the rows hold
// still, DDL may add objects, which the dump's moment lacks. Any other could change how a row is spelled.

var errSchemaChanged = errors.New("the schema changed during the dump")

// factsSQL gives the database's owner, and then what all DDL changes. Indexes are built and dropped
// CONCURRENTLY with no new version, and shard 0 has a valid one only while all shards do.
const factsSQL = `SELECT pg_get_userbyid(datdba), zoneproof.layout()::jsonb ->> 'version',
		ARRAY(SELECT indexrelid FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indisvalid AND relname !~ '^zoneproof_moving_' ORDER BY 1)
	FROM pg_database WHERE datname = current_database()`

// stampsSQL has a row for each object that a table is made of, or that a value can name. Even a change that is undone changes that.
const stampsSQL = `
	WITH spaces AS (SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'zoneproof', 'zoneproof_load')),
	relations AS (SELECT oid FROM pg_class WHERE relnamespace IN (TABLE spaces) AND relname !~ '^zoneproof_moving_')
	SELECT concat_ws(' ', tableoid, oid, xmin) FROM pg_namespace WHERE oid IN (TABLE spaces)
	UNION ALL SELECT concat_ws(' ', tableoid, oid, xmin) FROM pg_class WHERE oid IN (TABLE relations)
	UNION ALL SELECT concat_ws(' ', tableoid, attrelid, attnum, xmin) FROM pg_attribute WHERE attrelid IN (TABLE relations) AND attnum > 0
	UNION ALL SELECT concat_ws(' ', tableoid, oid, xmin) FROM pg_constraint WHERE connamespace IN (TABLE spaces)
	UNION ALL SELECT concat_ws(' ', tableoid, oid, xmin) FROM pg_type WHERE typnamespace IN (TABLE spaces)
	UNION ALL SELECT concat_ws(' ', tableoid, oid, xmin) FROM pg_enum
	UNION ALL SELECT concat_ws(' ', tableoid, oid, xmin) FROM pg_proc WHERE pronamespace IN (TABLE spaces)
	UNION ALL SELECT concat_ws(' ', tableoid, oid, xmin) FROM pg_operator WHERE oprnamespace IN (TABLE spaces)
	UNION ALL SELECT concat_ws(' ', tableoid, oid, xmin) FROM pg_collation WHERE collnamespace IN (TABLE spaces)
	UNION ALL SELECT concat_ws(' ', tableoid, oid, xmin) FROM pg_ts_config WHERE cfgnamespace IN (TABLE spaces)
	UNION ALL SELECT concat_ws(' ', tableoid, oid, xmin) FROM pg_ts_dict WHERE dictnamespace IN (TABLE spaces)
	UNION ALL SELECT concat_ws(' ', 'role', oid, rolname) FROM pg_roles
	UNION ALL SELECT concat('shards ', zoneproof.shard_count())`

// noteSchema comes before any of it is read.
func (w *dumper) noteSchema(ctx context.Context) error {
	facts, err := w.rows(ctx, factsSQL)
	if err == nil {
		w.facts = facts[0]
		w.stamps, err = w.rows(ctx, stampsSQL)
	}
	return err
}

// present asks in another session, since the dump's may have an old snapshot, or have lifted row security.
func (w *dumper) present(ctx context.Context, sql string) (rows [][]string, _ error) {
	other := &client{config: w.config, settings: w.settings}
	defer other.close()
	err := other.insist(ctx, func() (err error) {
		rows, err = other.rows(ctx, sql)
		return err
	})
	return rows, err
}

func (w *dumper) requireSameSchema(ctx context.Context) error {
	facts, err := w.present(ctx, factsSQL)
	if err == nil && !slices.Equal(facts[0], w.facts) {
		return errSchemaChanged
	}
	return err
}

func (w *dumper) requireSameObjects(ctx context.Context) error {
	if err := w.requireSameSchema(ctx); !errors.Is(err, errSchemaChanged) {
		return err
	}
	stamps, err := w.present(ctx, stampsSQL)
	kept := map[string]bool{}
	for _, row := range stamps {
		kept[row[0]] = true
	}
	if err == nil && slices.ContainsFunc(w.stamps, func(row []string) bool { return !kept[row[0]] }) {
		return errSchemaChanged
	}
	return err
}
