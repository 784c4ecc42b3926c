package merge

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
)

// A value travels as one of its domain's base type, and gets its domain back where a query uses it. Otherwise
// functions, operators and arrays would be resolved for another type. That cast checks the value again, which
// PostgreSQL would not. So it is left out if the check might fail, unless the statement can tell the difference.
// Whether it can is judged for the whole statement, wherever its values go.

// tellsSQL tests whether a statement may tell the type d from what stands for it. It may if it builds an array, which %[1]t says,
// or if one of its words, in %[2]s, names a user's function or operator that takes that type, its arrays or any type.
const tellsSQL = `(%[1]t OR EXISTS (SELECT FROM (SELECT %[2]s) AS statement (words) WHERE EXISTS (SELECT FROM (
		SELECT pronamespace, proargtypes::pg_catalog.oid[] FROM pg_catalog.pg_proc WHERE proname OPERATOR(pg_catalog.=) ANY (words)
		UNION ALL SELECT oprnamespace, ARRAY[oprleft, oprright] FROM pg_catalog.pg_operator WHERE oprname OPERATOR(pg_catalog.=) ANY (words)
	) AS taker (schema, types) JOIN pg_catalog.pg_type taken ON taken.oid OPERATOR(pg_catalog.=) ANY (types)
	WHERE schema OPERATOR(pg_catalog.<>) ALL ('{pg_catalog,zoneproof}'::pg_catalog.regnamespace[]::pg_catalog.oid[])
		AND (taken.typtype OPERATOR(pg_catalog.=) 'p' OR taken.oid OPERATOR(pg_catalog.=) ANY (ARRAY[d.oid, d.typarray])))
	OR '||' OPERATOR(pg_catalog.=) ANY (words) AND EXISTS (SELECT FROM pg_catalog.pg_depend
		WHERE refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_type'::pg_catalog.regclass AND refobjid OPERATOR(pg_catalog.=) d.typarray)))`

// impliedOperators can be called by syntax that doesn't name them, such as USING.
const impliedOperators = `= <> < <= > >=`

// buildArrays are the built-in functions whose result's elements take their type from a value.
var buildArrays = terse.SetOf(`array_agg array_append array_fill array_prepend array_remove array_replace`)

// tellsTypes returns tellsSQL for a whole statement.
func tellsTypes(stmt *pg.Node) string {
	words, builds := terse.SetOf(impliedOperators), false
	walk(stmt, func(node proto.Message) bool {
		switch node := node.(type) {
		case *pg.A_Const:
			return false
		case *pg.String:
			words[node.GetSval()], builds = true, builds || buildArrays[node.GetSval()]
		case *pg.A_ArrayExpr:
			builds = builds || has[*pg.ColumnRef](node)
		case *pg.SubLink:
			builds = builds || node.GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK
		}
		return true
	})
	literals := slices.Sorted(maps.Keys(words))
	for i, word := range literals {
		literals[i] = pgsql.Literal(word)
	}
	return fmt.Sprintf(tellsSQL, builds, "ARRAY["+strings.Join(literals, ", ")+"]::pg_catalog.name[]")
}

// domainSQL names the domain v.own if its values are to be cast. It gives an empty name if they must be, by tellsSQL in %[1]s, but the role can't name it.
const domainSQL = `(WITH RECURSIVE domains AS (
	SELECT oid, typbasetype, typarray, pg_catalog.has_schema_privilege(typnamespace, 'USAGE') AS named
	FROM pg_catalog.pg_type WHERE oid OPERATOR(pg_catalog.=) v.own::pg_catalog.oid AND typtype OPERATOR(pg_catalog.=) 'd'
	UNION SELECT b.oid, b.typbasetype, b.typarray, named FROM domains d
		JOIN pg_catalog.pg_type b ON b.oid OPERATOR(pg_catalog.=) d.typbasetype AND b.typtype OPERATOR(pg_catalog.=) 'd')
	SELECT CASE WHEN pg_catalog.bool_and(named) THEN pg_catalog.format_type(v.own, -1) ELSE '' END FROM domains d
	HAVING pg_catalog.bool_and(named AND ` + alwaysPassesSQL + `) OR pg_catalog.bool_or(%[1]s))`

var errDomainUnnamed = unsupported("passing a value between shards is not supported if this statement may need its domain, and the role may not name that",
	"Grant USAGE on the domain's schema, or cast the value to its base type in a subquery.")

// checkDomains refuses columns that would lose a domain which the statement needs.
func checkDomains(columns []column) error {
	return terse.Choose[error](slices.ContainsFunc(columns, func(col column) bool { return col.unnamed }), errDomainUnnamed, nil)
}

// alwaysPassesSQL tests that the checks of the domain d are valid, and call only immutable built-ins.
const alwaysPassesSQL = `NOT EXISTS (
	SELECT FROM pg_catalog.pg_constraint WHERE contypid OPERATOR(pg_catalog.=) d.oid AND (
		NOT convalidated OR conbin::pg_catalog.text OPERATOR(pg_catalog.~) '[{](SQLVALUEFUNCTION|COERCEVIAIO|COERCETODOMAIN|XMLEXPR|JSONEXPR) ' OR EXISTS (
			SELECT FROM pg_catalog.regexp_matches(conbin::pg_catalog.text, 'funcid ([0-9]+)', 'g') AS called
			JOIN pg_catalog.pg_proc f ON f.oid OPERATOR(pg_catalog.=) called[1]::pg_catalog.oid
			WHERE f.oid OPERATOR(pg_catalog.>=) 16384 OR provolatile OPERATOR(pg_catalog.<>) 'i')))`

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
