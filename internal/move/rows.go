package move

import (
	"context"
	"fmt"
	"strconv"
)

// tablesSQL lists the users' tables, as the fields of a table.
const tablesSQL = `
	SELECT format('%I.%I', nspname, relname), (
			SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
			WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''),
		placed ->> 'key', relkind = 'r', c.oid IN (SELECT inhrelid FROM pg_inherits), placed ->> 'reference'
	FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
	LEFT JOIN jsonb_array_elements(jsonb_path_query_array(zoneproof.layout()::jsonb, '$.relations[*] ? (@.key != null || @.reference == true)')) AS placed
		ON (placed ->> 'schema', placed ->> 'name') = (nspname, relname)
	WHERE relkind IN ('r', 'p') AND c.oid >= 16384 AND nspname NOT IN ('zoneproof', 'zoneproof_load')
		AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
	ORDER BY 1`

type table struct {
	// The name and the columns that COPY takes are quoted. The key is empty unless it is sharded.
	name, columns, key string
	// A partitioned table holds no rows, and a child is placed as its parent is.
	holdsRows, isChild, isReference bool
}

func (w *dumper) listTables(ctx context.Context) error {
	rows, err := w.rows(ctx, tablesSQL)
	w.tables = nil
	for _, row := range rows {
		w.tables = append(w.tables, table{
			name: row[0], columns: row[1], key: row[2], holdsRows: row[3] == "t", isChild: row[4] == "t", isReference: row[5] == "true",
		})
	}
	return err
}

func (t table) target() string {
	if t.columns == "" {
		return t.name
	}
	return t.name + " (" + t.columns + ")"
}

func (w *dumper) copyRows(ctx context.Context) error {
	if w.Live {
		return w.copyShards(ctx)
	}
	for _, t := range w.tables {
		if err := w.copyTable(ctx, t, t.target(), ""); err != nil {
			return err
		}
	}
	return nil
}

// copyShards reads all the tables of a shard in one snapshot, and then the next shard's.
func (w *dumper) copyShards(ctx context.Context) error {
	count, err := w.rows(ctx, "SELECT zoneproof.shard_count()")
	if err != nil {
		return err
	}
	shards, err := strconv.Atoi(count[0][0])
	for shard := 0; shard < shards && err == nil; shard++ {
		err = w.copyShard(ctx, shard)
	}
	return err
}

func (w *dumper) copyShard(ctx context.Context, shard int) error {
	if err := w.exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"); err != nil {
		return err
	}
	for _, t := range w.tables {
		source := t.target()
		if t.key != "" {
			source = fmt.Sprintf("(SELECT %s FROM ONLY %s WHERE zoneproof.this_shard() = %d)", t.columns, t.name, shard)
		} else if shard != 0 {
			continue
		}
		if err := w.copyTable(ctx, t, source, fmt.Sprint(" on shard ", shard)); err != nil {
			return err
		}
	}
	return w.exec(ctx, "COMMIT")
}

func (w *dumper) copyTable(ctx context.Context, t table, source, where string) error {
	if !t.holdsRows {
		return nil
	}
	fmt.Fprintf(w.out, "COPY %s FROM stdin;\n", t.target())
	tag, err := w.conn.CopyTo(ctx, w.out, "COPY "+source+" TO STDOUT")
	if err != nil {
		return fmt.Errorf("copy %s%s: %w", t.name, where, err)
	}
	w.write(endOfRows)
	fmt.Fprintf(w.Progress, "%s%s: %d rows\n", t.name, where, tag.RowsAffected())
	return nil
}
