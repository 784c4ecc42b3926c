package move

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"zoneproof/internal/pgsql"
)

// sequencesSQL has, for one whose values are dealt out among the shards, its increment before that.
const sequencesSQL = `
	SELECT format('%I.%I', r ->> 'schema', r ->> 'name'), (r ->> 'stride')::bigint / zoneproof.shard_count()
	FROM jsonb_array_elements(jsonb_path_query_array(zoneproof.layout()::jsonb, '$.relations[*] ? (@.kind == "S")')) r`

func (w *dumper) listSequences(ctx context.Context) error {
	rows, err := w.rows(ctx, sequencesSQL)
	w.increments = map[string]string{}
	for _, row := range rows {
		w.increments[row[0]] = row[1]
	}
	return err
}

// setSequences comes after the rows, so that each sequence is past all of them.
func (w *dumper) setSequences(ctx context.Context) error {
	for _, name := range slices.Sorted(maps.Keys(w.increments)) {
		rows, err := w.rows(ctx, "SELECT last_value, is_called FROM "+name)
		if err != nil {
			return fmt.Errorf("read %s: %w", name, err)
		}
		fmt.Fprintf(w.out, "SELECT pg_catalog.setval(%s, %s, %t);\n\n", pgsql.Literal(name), rows[0][0], rows[0][1] == "t")
	}
	return nil
}

var definition = regexp.MustCompile(`\A((?:CREATE SEQUENCE|ALTER TABLE .* AS IDENTITY \(\n    SEQUENCE NAME) (.+)\n(?:.*\n)*?    INCREMENT BY )-?\d+`)

// undeal gives a sequence's definition the increment that it had before its values
// were dealt out among the shards. It leaves any other statement as it is.
func (w *dumper) undeal(sql string) string {
	found := definition.FindStringSubmatch(sql)
	if found == nil || w.increments[found[2]] == "" {
		return sql
	}
	return found[1] + w.increments[found[2]] + sql[len(found[0]):]
}
