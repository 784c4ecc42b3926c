package move

import (
	"encoding/json"
	"fmt"
	"strings"
)

// Rows travel as text, and not every value survives that. The output of xml leaves out a declaration
// and a line break, which a cast to text keeps. Other types may lose what no text of theirs has.

// InexactTypesSQL gives the JSON of InexactTypes. Of the base types, it trusts only the built-in ones, but for those two.
const InexactTypesSQL = `
	WITH RECURSIVE parts (whole, part) AS (
		SELECT oid, typbasetype FROM pg_type WHERE typtype = 'd'
		UNION ALL SELECT typarray, oid FROM pg_type WHERE typarray <> 0
		UNION ALL SELECT t.oid, atttypid FROM pg_type t JOIN pg_attribute ON attrelid = typrelid WHERE t.oid >= 16384),
	inexact (id, xml) AS (
		SELECT oid, oid = 'xml'::regtype FROM pg_type
		WHERE oid IN ('xml'::regtype, 'tsquery'::regtype) OR oid >= 16384 AND typtype = 'b' AND typarray <> 0
		UNION SELECT whole, xml FROM inexact JOIN parts ON part = id)
	SELECT json_object_agg(id, json_build_object('Name', format_type(id, -1), 'XML', xml, 'Doubtful', doubtful,
		'Base', typbasetype::bigint, 'Element', CASE typarray WHEN 0 THEN typelem::bigint END, 'Fields', ARRAY(
			SELECT json_build_object('Name', quote_ident(attname), 'Type', atttypid::bigint) FROM pg_attribute
			WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)))
	FROM (SELECT id, bool_or(xml), bool_or(NOT xml) FROM inexact GROUP BY id) AS types (id, xml, doubtful) JOIN pg_type ON oid = id`

// InexactTypes has, by their OIDs, the types whose output may not read back as the same value.
type InexactTypes map[uint32]inexactType

type inexactType struct {
	Name string
	// These say what it holds, at any depth: xml, or another such base type.
	XML, Doubtful bool
	// A domain has a Base, an array an Element, and a composite type Fields.
	Base, Element uint32
	Fields        []field
}

// field is a column of a table or a type. Its name is quoted.
type field struct {
	Name string
	Type uint32
}

// ParseInexactTypes reads what InexactTypesSQL gives.
func ParseInexactTypes(text string) (types InexactTypes, _ error) {
	err := json.Unmarshal([]byte(text), &types)
	return types, err
}

func (types InexactTypes) withoutDomains(id uint32) inexactType {
	for types[id].Base != 0 {
		id = types[id].Base
	}
	return types[id]
}

// IsXML is also true of a domain over it.
func (types InexactTypes) IsXML(id uint32) bool { return types.withoutDomains(id).Name == "xml" }

// Whole takes an expression and its type, and gives one whose output leaves nothing out of any xml. That is the same one if it has none.
func (types InexactTypes) Whole(value string, id uint32) string {
	t := types.withoutDomains(id)
	switch {
	case !t.XML:
		return value
	case types.IsXML(id):
		return value + "::text"
	case t.Name == "xml[]": // no user's type is cast, since it may have a cast of its own
		return value + "::text[]"
	case t.Element != 0: // an array of placeholders, with the same bounds, takes each element's text
		return fmt.Sprintf(`CASE WHEN cardinality(%[1]s) > 0 THEN format(array_fill('%%s'::text,
				ARRAY(SELECT array_length(%[1]s, "n.") FROM generate_series(1, array_ndims(%[1]s)) AS "n."),
				ARRAY(SELECT array_lower(%[1]s, "n.") FROM generate_series(1, array_ndims(%[1]s)) AS "n."))::text,
			VARIADIC ARRAY(SELECT left(substr(ARRAY[(%[2]s)::text]::text, 2), -1) FROM %[3]s)) WHEN num_nulls(%[1]s) = 0 THEN '{}' END`,
			value, types.Whole("element", t.Element), elementsOf(value))
	}
	fields := make([]string, len(t.Fields))
	for i, f := range t.Fields {
		fields[i] = types.Whole("("+value+")."+f.Name, f.Type)
	}
	return fmt.Sprintf("CASE WHEN num_nulls(%s) = 0 THEN ROW(%s)::text END", value, strings.Join(fields, ", "))
}

// Altered gives a condition that is true if the output of Whole would read back as another value.
func (types InexactTypes) Altered(value string, id uint32) string {
	t := types.withoutDomains(id)
	switch {
	case !t.Doubtful:
		return "false"
	case t.Element != 0:
		return fmt.Sprintf("EXISTS (SELECT FROM %s WHERE %s)", elementsOf(value), types.Altered("element", t.Element))
	case t.Name == "tsquery": // equal ones may differ in bytes that nothing reads
		return fmt.Sprintf("%[1]s <> concat(%[1]s)::tsquery", value)
	case len(t.Fields) == 0:
		return fmt.Sprintf("CASE WHEN %[1]s IS NOT NULL THEN record_image_ne(ROW(%[1]s::%[2]s), ROW(concat(%[1]s)::%[2]s)) END", value, t.Name)
	}
	fields := make([]string, len(t.Fields))
	for i, f := range t.Fields {
		fields[i] = types.Altered("("+value+")."+f.Name, f.Type)
	}
	return strings.Join(fields, " OR ")
}

func elementsOf(array string) string { return "(SELECT unnest(" + array + ")) AS elements (element)" }
