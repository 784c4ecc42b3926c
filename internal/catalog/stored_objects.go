package catalog

// These match the text of a stored expression's tree.
const (
	// objectTypes are regclass and the like, with their arrays.
	objectTypes = `(24|1008|220[2-9]|221[01]|373[45]|3769|3770|4089|4090|409[67]|419[12])`
	// ObjectConstant has such a type, or a user's that may hold one.
	ObjectConstant = `:consttype (` + objectTypes + `|\d{5,}) `
	// converts is a conversion that may be from or to an OID, or a constant that is one.
	converts = `^(?=.*[tT]ype(Id)? (26|1028|` + objectTypes + `|\d{5,}) ).*(RELABELTYPE|COERCEVIAIO|:funcid (313|128[78]) |:consttype (26|1028) |:funcresulttype ` + objectTypes + ` )`
)

// StoredExpressions is a FROM list of all that the schema has. Class and object name the definition, and id is what spells it.
const StoredExpressions = `(
	SELECT xmin, tableoid, oid, 'rule', oid, ev_action FROM pg_catalog.pg_rewrite
	UNION ALL SELECT xmin, tableoid, oid, 'body', oid, prosqlbody FROM pg_catalog.pg_proc
	UNION ALL SELECT xmin, tableoid, oid, 'trigger', oid, tgqual FROM pg_catalog.pg_trigger
	UNION ALL SELECT xmin, tableoid, oid, 'constraint', oid, conbin FROM pg_catalog.pg_constraint
	UNION ALL SELECT xmin, tableoid, oid, '', adrelid, adbin FROM pg_catalog.pg_attrdef
	UNION ALL SELECT xmin, tableoid, oid, '', 0, typdefaultbin FROM pg_catalog.pg_type
	UNION ALL SELECT xmin, tableoid, oid, '', 0, proargdefaults FROM pg_catalog.pg_proc
	UNION ALL SELECT xmin, 'pg_catalog.pg_class'::pg_catalog.regclass, indexrelid, '', indrelid, indexprs FROM pg_catalog.pg_index
	UNION ALL SELECT xmin, 'pg_catalog.pg_class'::pg_catalog.regclass, indexrelid, '', indrelid, indpred FROM pg_catalog.pg_index
	UNION ALL SELECT xmin, 'pg_catalog.pg_class'::pg_catalog.regclass, partrelid, '', partrelid, partexprs FROM pg_catalog.pg_partitioned_table
	UNION ALL SELECT xmin, tableoid, oid, '', polrelid, polqual FROM pg_catalog.pg_policy
	UNION ALL SELECT xmin, tableoid, oid, '', polrelid, polwithcheck FROM pg_catalog.pg_policy
) AS stored (author, class, object, kind, id, node), CAST(node AS pg_catalog.text) AS tree`

// ConversionsSQL is a query for tree.KeepingNumbers, of the definitions that a WHERE clause picks.
// It leaves out views and the bodies of functions, since each use of those is judged.
func ConversionsSQL(where string) string {
	return `SELECT pg_catalog.json_build_object(
	'trees', pg_catalog.json_agg(pg_catalog.json_build_object('name', pg_catalog.pg_describe_object(class, object, 0), 'object', object, 'tree', tree)),
	'domains', CASE WHEN pg_catalog.count(*) OPERATOR(pg_catalog.>) 0 THEN ARRAY(SELECT oid::pg_catalog.int8 FROM pg_catalog.pg_type
		WHERE typtype OPERATOR(pg_catalog.=) 'd' AND pg_catalog.regexp_like(pg_catalog.pg_basetype(oid)::pg_catalog.oid::pg_catalog.text, '^(26|` + objectTypes + `)$')) END)
FROM ` + StoredExpressions + where + ` AND kind OPERATOR(pg_catalog.<>) ALL ('{rule,body}') AND pg_catalog.regexp_like(tree, '` + converts + `')`
}
