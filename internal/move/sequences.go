package move

import (
	"context"
	"fmt"
	"maps"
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

// undeal returns a sequence's definition with the increment that it had before its
// values were dealt out among the shards. For any other statement it returns nothing.
func (w *dumper) undeal(st *statement) string {
	var rest tokens
	if st.tree.GetCreateSeqStmt() != nil {
		rest = st.tokens[2:]
	} else if identity := st.tokens.from("AS", "IDENTITY", "(", "SEQUENCE", "NAME", ""); len(identity) > 0 && st.tree.GetAlterTableStmt() != nil {
		rest = identity[5:]
	}
	clause := rest.from("INCREMENT", "BY", "", "")
	if len(clause) == 0 || w.increments[rest.name().String()] == "" {
		return ""
	}
	number := clause[2:3]
	if number.begin("-") {
		number = clause[2:4]
	}
	return splice(st.sql, number.replace(w.increments[rest.name().String()]))
}
