package merge

import "fmt"

// A value travels as one of its domain's base type, and gets its domain back where a query uses it. Otherwise
// functions, operators and arrays would be resolved for another type. That cast checks the value again, which
// PostgreSQL would not. So it is left out if the check might fail, unless the statement can tell the difference.

// domainSQL names the domain v.own, whose base type is t, if the role can name it and its values are to be cast.
const domainSQL = `(WITH RECURSIVE domains AS (
	SELECT oid, typbasetype, typarray, typnamespace FROM pg_catalog.pg_type WHERE oid OPERATOR(pg_catalog.=) v.own::pg_catalog.oid AND typtype OPERATOR(pg_catalog.=) 'd'
	UNION SELECT b.oid, b.typbasetype, b.typarray, d.typnamespace FROM domains d
		JOIN pg_catalog.pg_type b ON b.oid OPERATOR(pg_catalog.=) d.typbasetype AND b.typtype OPERATOR(pg_catalog.=) 'd')
	SELECT pg_catalog.format_type(v.own, -1) FROM domains d WHERE pg_catalog.has_schema_privilege(d.typnamespace, 'USAGE')
	HAVING pg_catalog.bool_and(` + alwaysPassesSQL + `) OR pg_catalog.bool_or(` + mattersSQL + `))`

// alwaysPassesSQL tests that the checks of the domain d are valid, and call only immutable built-ins.
const alwaysPassesSQL = `NOT EXISTS (
	SELECT FROM pg_catalog.pg_constraint WHERE contypid OPERATOR(pg_catalog.=) d.oid AND (
		NOT convalidated OR conbin::pg_catalog.text OPERATOR(pg_catalog.~) '[{](SQLVALUEFUNCTION|COERCEVIAIO|COERCETODOMAIN|XMLEXPR|JSONEXPR) ' OR EXISTS (
			SELECT FROM pg_catalog.regexp_matches(conbin::pg_catalog.text, 'funcid ([0-9]+)', 'g') AS called
			JOIN pg_catalog.pg_proc f ON f.oid OPERATOR(pg_catalog.=) called[1]::pg_catalog.oid
			WHERE f.oid OPERATOR(pg_catalog.>=) 16384 OR provolatile OPERATOR(pg_catalog.<>) 'i')))`

// mattersSQL tests whether one of the statement's passes, in %[1]s, may hand the domain d to what can tell it from its base type.
// A name is ruled out if columns have it, but none of that domain.
const mattersSQL = `EXISTS (SELECT FROM %[1]s WHERE CASE
	WHEN taker OPERATOR(pg_catalog.=) '` + arrayTaker + `' AND t.typcategory OPERATOR(pg_catalog.=) 'A' OR ` + operatorTakesSQL + `
		OR EXISTS (SELECT FROM pg_catalog.pg_proc WHERE proname OPERATOR(pg_catalog.=) taker OFFSET 1) AND ` + functionTakesSQL + `
	THEN (SELECT pg_catalog.bool_or(atttypid OPERATOR(pg_catalog.=) v.own::pg_catalog.oid) FROM pg_catalog.pg_attribute WHERE attname OPERATOR(pg_catalog.=) passed) IS NOT FALSE END)`

// These test whether a pass's taker is declared for the type d, or for its arrays.
const (
	operatorTakesSQL = `EXISTS (SELECT FROM pg_catalog.pg_operator WHERE (taker OPERATOR(pg_catalog.=) oprname
		OR taker OPERATOR(pg_catalog.=) '` + comparison + `' AND oprname OPERATOR(pg_catalog.~) '^[<=>]+$')
		AND ARRAY[oprleft, oprright] OPERATOR(pg_catalog.&&) ARRAY[d.oid, d.typarray])`
	functionTakesSQL = `EXISTS (SELECT FROM pg_catalog.pg_proc WHERE proname OPERATOR(pg_catalog.=) taker
		AND proargtypes::pg_catalog.oid[] OPERATOR(pg_catalog.&&) ARRAY[d.oid, d.typarray])`
)

// typed gives a value of the column its domain, if it has one. No check sees a null, which an outer join may have made.
func (col column) typed(value string) string {
	if col.domain == "" {
		return value
	}
	value = fmt.Sprintf("CASE WHEN pg_catalog.num_nulls(%[1]s) OPERATOR(pg_catalog.=) 0 THEN %[1]s::%[2]s ELSE (NULL::%[2]s[])[1] END", value, col.domain)
	if col.collation != "" {
		value += " COLLATE " + col.collation
	}
	return value
}
