package catalog

// These match the text of a stored expression's tree.
const (
	// objectTypes are regclass and the like, with their arrays.
	objectTypes = `(24|1008|220[2-9]|221[01]|373[45]|3769|3770|4089|4090|409[67]|419[12])`
	// ObjectConstant has such a type, or a user's that may hold one.
	ObjectConstant = `:consttype (` + objectTypes + `|\d{5,}) `
	// madeObject is a cast from a number, in an expression that reads no column.
	madeObject = `^(?!.*\{VAR ).*(:resulttype ` + objectTypes + ` :resulttypmod -1 :resultcollid 0 :relabelformat|:funcid (313|1287) :funcresulttype ` + objectTypes + ` )`
	// userNumber is the value of a constant from 16384 up.
	userNumber = `[^[{}]*\[ -?\d+ (?!([1-5]?\d|6[0-3]) 0 0 )[^]]*\]\}`
	// comparedObject is such a number that is taken for an OID, or an array of OIDs, beside an object.
	comparedObject = `^(?=.*:(vartype|resulttype|typeId) ` + objectTypes + ` ).*:consttype (1028 |26 ` + userNumber + `|23 ` + userNumber + ` :resulttype (26|` + objectTypes + `) )`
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
	UNION ALL SELECT xmin, tableoid, oid, '', polrelid, polqual FROM pg_catalog.pg_policy
	UNION ALL SELECT xmin, tableoid, oid, '', polrelid, polwithcheck FROM pg_catalog.pg_policy
) AS stored (author, class, object, kind, id, node), CAST(node AS pg_catalog.text) AS tree`

// KeepsNumber is true of one that gives a number for an object, and so is right on one shard at most. Views may, since each query of one is judged.
const KeepsNumber = `pg_catalog.regexp_like(tree, '` + madeObject + `|` + comparedObject + `') AND kind OPERATOR(pg_catalog.<>) ALL ('{rule,body}')`
