package move

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/terse"
)

// storedSettingsSQL gives the role or nothing, whether it is the owner, whether the setting is for this database, its name, its value and the database.
// Those that prevail come last.
const storedSettingsSQL = `
	SELECT rolname, r.oid = datdba, setdatabase <> 0, split_part(given, '=', 1), substr(given, strpos(given, '=') + 1), datname
	FROM pg_db_role_setting LEFT JOIN pg_roles r ON r.oid = setrole, unnest(setconfig) WITH ORDINALITY AS listed (given, place), pg_database d
	WHERE datname = current_database() AND setdatabase IN (0, d.oid) AND rolsuper IS NOT true ORDER BY rolname, setdatabase, place`

// nameCurrency comes first, since money is read as it was written only in the same locale. The stored settings come after the rows.
func (w *dumper) nameCurrency(ctx context.Context) error {
	rows, err := w.rows(ctx, "SELECT format('SET lc_monetary = %L;', locale) FROM current_setting('lc_monetary') AS locale WHERE locale <> 'C'")
	for _, sql := range rows {
		w.write(sql[0])
	}
	return err
}

// computing are the settings by which a check, an index or a materialized view computes, and which change the reading of no value that a dump has.
var computing = strings.Fields("timezone timezone_abbreviations datestyle intervalstyle lc_numeric lc_time extra_float_digits bytea_output xmlbinary default_text_search_config")

// setComputing gives the script those that the owner's sessions begin with. It follows the definitions, since a value may name one.
func (w *dumper) setComputing(ctx context.Context) error {
	rows, err := w.rows(ctx, storedSettingsSQL)
	for _, forOwner := range []bool{false, true} {
		for _, row := range rows {
			if name := strings.ToLower(row[3]); slices.Contains(computing, name) && terse.Choose(forOwner, row[1] == "t", row[0] == "") {
				w.write("SET " + name + " = " + pgsql.Literal(row[4]) + ";")
			}
		}
	}
	return err
}

// listsOfNames are the settings whose items SET takes one by one.
var listsOfNames = terse.SetOf("search_path temp_tablespaces local_preload_libraries")

// unlessACluster begins a block that does nothing in a load.
const unlessACluster = "BEGIN IF pg_catalog.to_regclass('zoneproof.ddl') IS NULL THEN\n"

// storeSettings comes last, since the loader's later sessions get them. On one PostgreSQL they all keep to the database that is being filled.
func (w *dumper) storeSettings(ctx context.Context) error {
	rows, err := w.rows(ctx, storedSettingsSQL)
	var elsewhere []string
	for _, row := range rows {
		role, isOwner, inDatabase, name, value, database := row[0], row[1] == "t", row[2] == "t", row[3], row[4], pgsql.Identifier(row[5])
		if role != "" && w.NoRoles {
			continue
		}
		items := []string{value}
		if names := lexer.SplitNames(value); listsOfNames[name] && len(names) > 0 {
			items = names
		}
		set, who := " SET "+pgsql.Identifier(name)+" TO "+listed(items, pgsql.Literal), "ALTER "
		if role != "" {
			who += "ROLE " + terse.Choose(isOwner, "CURRENT_USER", pgsql.Identifier(role))
		}
		where := terse.Choose(role == "", "DATABASE ", " IN DATABASE ")
		w.write(forClusters(who + terse.Choose(inDatabase, where+database, "") + set + ";"))
		elsewhere = append(elsewhere, fmt.Sprintf("EXECUTE %s || pg_catalog.quote_ident(pg_catalog.current_database()) || %s;", pgsql.Literal(who+where), pgsql.Literal(set)))
	}
	if elsewhere != nil {
		w.write("DO " + pgsql.Literal(unlessACluster+strings.Join(elsewhere, "\n")+"\nEND IF; END") + ";")
	}
	return err
}
