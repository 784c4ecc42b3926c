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

// sequencePatience ends a wait behind DDL that waits for the dump's own transaction, which no search for deadlocks would see.
const sequencePatience = "SET lock_timeout = '1min';"

func (w *dumper) listSequences(ctx context.Context) error {
	rows, err := w.rows(ctx, sequencesSQL)
	w.increments = map[string]string{}
	for _, row := range rows {
		w.increments[row[0]] = row[1]
	}
	return err
}

// setSequences reads them as soon as the rows hold still. Each is then past all of those, and later it may be set back.
func (w *dumper) setSequences(ctx context.Context) error {
	reader := w.client
	if w.end == endSnapshot { // in which tables can only be copied
		reader = &client{config: w.config, settings: []string{dumpSettings, sequencePatience}}
		defer reader.close()
		if err := reader.reconnect(ctx); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(w.increments)) {
		rows, err := reader.rows(ctx, "SELECT last_value, is_called FROM "+name)
		if err != nil {
			return fmt.Errorf("read %s: %w", name, err)
		}
		fmt.Fprintf(w.out, "SELECT pg_catalog.setval(%s, %s, %t);\n\n", pgsql.Literal(name), rows[0][0], rows[0][1] == "t")
	}
	return nil
}

// usesSQL pairs each sequence with the tables and columns whose defaults or identities draw from it.
const usesSQL = `
	SELECT sequence::regclass, attrelid::regclass, attname FROM (
		SELECT objid, refobjid, refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype = 'i'
		UNION SELECT refobjid, adrelid, adnum FROM pg_attrdef a
		JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = a.oid AND refclassid = 'pg_class'::regclass
	) AS uses (sequence, attrelid, attnum) JOIN pg_attribute USING (attrelid, attnum)`

// feederSQL is given a sequence's name, and a name for a table beside it, each as a literal, and the latter again.
const feederSQL = "CREATE TABLE %[3]s (k bigint, n bigint DEFAULT pg_catalog.nextval(%[1]s)); SELECT zoneproof.shard_table(%[2]s, 'k'); DROP TABLE %[3]s;"

// keepDealt is for the sequences that stay dealt out though they feed no column of a sharded table but its key, since
// code on any shard may draw from them. Each feeds such a column for a moment.
func (w *dumper) keepDealt(ctx context.Context) error {
	uses, err := w.rows(ctx, usesSQL)
	feeding := map[string]bool{}
	for _, use := range uses {
		if w.increments[use[0]] != "" && slices.ContainsFunc(w.tables, func(t table) bool { return t.name == use[1] && t.key != "" && t.key != use[2] }) {
			feeding[use[0]] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(w.increments)) {
		if w.increments[name] != "" && !feeding[name] {
			parts, _ := scan(name) // PostgreSQL quoted it
			feeder := parts[0].text + ".zoneproof_feeder"
			w.write(forClusters(fmt.Sprintf(feederSQL, pgsql.Literal(name), pgsql.Literal(feeder), feeder)))
		}
	}
	return err
}

// undeal returns a sequence's definition as it was before its values were dealt out among the shards, which changed
// its increment and took setval from its owner. For any other statement it returns nothing.
func (w *dumper) undeal(st *statement) string {
	if st.tokens.begin("REVOKE", "ALL", "ON", "SEQUENCE") && w.increments[st.tokens[4:].name().String()] != "" {
		return splice(st.sql, st.tokens[1:2].replace("SELECT, USAGE"))
	}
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
