package move

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"zoneproof/internal/pgsql"
)

// PostgreSQL prints a constant of type xml without its declaration, or its first line break. Only the stored tree has those.

// treesSQL gives each stored tree, with the object whose statement prints it, and the column of a default.
const treesSQL = `(
	SELECT d.tableoid, d.oid, 'pg_class'::regclass, adrelid, quote_ident(attname), adbin::text
	FROM pg_catalog.pg_attrdef d JOIN pg_catalog.pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
	UNION ALL SELECT tableoid, oid, CASE conrelid WHEN 0 THEN 'pg_type' ELSE 'pg_class' END::regclass, greatest(conrelid, contypid), '', conbin::text FROM pg_catalog.pg_constraint
	UNION ALL SELECT tableoid, oid, 'pg_class', polrelid, '', concat(polqual, polwithcheck) FROM pg_catalog.pg_policy
	UNION ALL SELECT tableoid, oid, 'pg_class', ev_class, '', ev_action::text FROM pg_catalog.pg_rewrite WHERE oid >= 16384
	UNION ALL SELECT tableoid, oid, 'pg_class', tgrelid, '', tgqual::text FROM pg_catalog.pg_trigger
	UNION ALL SELECT 'pg_class'::regclass, indexrelid, 'pg_class', indrelid, '', concat(indexprs, indpred) FROM pg_catalog.pg_index
	UNION ALL SELECT 'pg_class'::regclass, partrelid, 'pg_class', partrelid, '', partexprs::text FROM pg_catalog.pg_partitioned_table
	UNION ALL SELECT tableoid, oid, tableoid, oid, '', stxexprs::text FROM pg_catalog.pg_statistic_ext
	UNION ALL SELECT tableoid, oid, tableoid, oid, '', concat(proargdefaults, prosqlbody) FROM pg_catalog.pg_proc
	UNION ALL SELECT tableoid, oid, tableoid, oid, '', typdefaultbin::text FROM pg_catalog.pg_type) AS stored (catalog, id, home_catalog, home, field, tree)`

// XMLConstantsSQL describes each definition with a constant of type xml that has a declaration, which its text may leave out.
const XMLConstantsSQL = `
	SELECT format('the %s %s has an XML declaration', type, identity) FROM ` + treesSQL + `, pg_identify_object(catalog, id, 0)
	WHERE id >= 16384 AND EXISTS (
		SELECT FROM regexp_matches(tree COLLATE "C", ':consttype ([0-9]+) [^]}]* 60 63 120 109 108 ', 'g') AS found WHERE ` + holdsXML + `)`

// holdsXML is true if a match begins with such a type, at any depth.
const holdsXML = `found[1] IN (SELECT key FROM json_each((` + InexactTypesSQL + `)) WHERE value ->> 'XML' = 'true')`

// constantsSQL gives the place of each constant that holds xml, whether it does so inside another type, and its bytes in decimal.
const constantsSQL = `
	SELECT substring((pg_identify_object(home_catalog, home, 0)).identity FROM '^(?:"[^"]*"|[^"(])+'), field, found[1] <> '142', found[2]
	FROM ` + treesSQL + `, regexp_matches(tree COLLATE "C", ':consttype (14[23]|[0-9]{5,}) [^][}]*[[] ([^]]*)', 'g') AS found WHERE id >= 16384 AND ` + holdsXML

// printedConstant is a literal in the statements of an object, and in the default of one of its columns if that is named.
type printedConstant struct{ object, column, literal string }

func (w *dumper) listConstants(ctx context.Context) error {
	const headerBytes = 4
	w.constants = map[printedConstant]string{}
	rows, err := w.rows(ctx, constantsSQL)
	for _, row := range rows {
		var stored []byte
		for _, number := range strings.Fields(row[3])[headerBytes:] {
			value, _ := strconv.Atoi(number) // PostgreSQL printed it, perhaps with a sign
			stored = append(stored, byte(value))
		}
		if row[2] == "t" {
			if strings.Contains(string(stored), "<?xml") {
				w.nameLostDeclaration(row[0])
			}
			continue
		}
		literal := pgsql.Literal(string(stored))
		printed, err := w.rows(ctx, "SELECT "+literal+"::xml")
		if err != nil {
			return err
		}
		place := printedConstant{row[0], row[1], pgsql.Literal(printed[0][0])}
		if other, seen := w.constants[place]; seen && other != literal {
			w.nameLostDeclaration(row[0])
			literal = ""
		}
		w.constants[place] = literal
	}
	return err
}

func (w *dumper) nameLostDeclaration(object string) {
	fmt.Fprintf(w.Progress, "%s has an XML declaration that a dump may lose. Write that constant as '...'::text::xml, or as an ARRAY or a ROW of those\n", object)
}

// withWholeConstants takes one of pg_dump's statements, whose first qualified name is that of its object.
func (w *dumper) withWholeConstants(st *statement) *statement {
	object := st.tokens.from("", ".", "")
	if len(w.constants) == 0 || len(object) == 0 {
		return st
	}
	var edits []edit
	var column string
	for i, t := range st.tokens {
		rest := st.tokens[i:]
		switch {
		case rest.begin("ALTER", "COLUMN", ""):
			column = rest[2].text
		case st.tokens.begin("CREATE", "TABLE") && (t.text == "(" && t.depth == 0 || t.text == "," && t.depth == 1):
			column = rest[1].text
		case t.text == "PARTITION" && t.depth == 0 || t.text == "CONSTRAINT" && rest.begin("", "", "CHECK"):
			column = ""
		case rest.begin("", "::", "xml"):
			if whole := w.constants[printedConstant{object[:3].String(), column, t.text}]; whole != "" && whole != t.text {
				edits = append(edits, rest[:1].replace(whole))
			}
		}
	}
	if whole := new(statement); len(edits) > 0 && whole.parse(splice(st.sql, edits...)) {
		whole.heading = st.heading
		return whole
	}
	return st
}
