package ddl

import "zoneproof/internal/router/pgmsg"

var errStoredOID = pgmsg.Unsupported("a definition that gives a number for a regclass or the like is not supported, since each shard has its own OIDs",
	"Give the object's name.")

// These match the text of a stored expression's tree.
const (
	// objectTypes are regclass and the like, with their arrays.
	objectTypes = `(24|1008|220[2-9]|221[01]|373[45]|3769|3770|4089|4090|409[67]|419[12])`
	// objectConstant has such a type, or a user's that may hold one.
	objectConstant = `:consttype (` + objectTypes + `|\d{5,}) `
	// madeObject is a cast from a number, in an expression that reads no column.
	madeObject = `^(?!.*\{VAR ).*(:resulttype ` + objectTypes + ` :resulttypmod -1 :resultcollid 0 :relabelformat|:funcid (313|1287) :funcresulttype ` + objectTypes + ` )`
	// userNumber is the value of a constant from 16384 up.
	userNumber = `[^[{}]*\[ -?\d+ (?!([1-5]?\d|6[0-3]) 0 0 )[^]]*\]\}`
	// comparedObject is such a number that is taken for an OID, beside an object.
	comparedObject = `^(?=.*:(var|result)type ` + objectTypes + ` ).*:consttype (26 ` + userNumber + `|23 ` + userNumber + ` :resulttype (26|` + objectTypes + `) )`
)

// storedObjectsSQL digests the definitions whose constants may be objects, which PostgreSQL spells as names. An expression that keeps
// a number is right on one shard at most, so it gets a digest that no other has. Views may, since each query of one is judged.
const storedObjectsSQL = `SELECT pg_catalog.md5(pg_catalog.string_agg(spelt, '' ORDER BY spelt)) FROM (SELECT author, CASE
	WHEN pg_catalog.regexp_like(tree, '` + madeObject + `|` + comparedObject + `') AND kind OPERATOR(pg_catalog.<>) ALL ('{rule,body}')
		THEN pg_catalog.gen_random_uuid()::pg_catalog.text
	WHEN NOT pg_catalog.regexp_like(tree, '` + objectConstant + `') THEN NULL
	WHEN kind OPERATOR(pg_catalog.=) 'rule' THEN pg_catalog.pg_get_ruledef(id)
	WHEN kind OPERATOR(pg_catalog.=) 'body' THEN pg_catalog.pg_get_function_sqlbody(id)
	WHEN kind OPERATOR(pg_catalog.=) 'trigger' THEN pg_catalog.pg_get_triggerdef(id)
	WHEN kind OPERATOR(pg_catalog.=) 'constraint' THEN pg_catalog.pg_get_constraintdef(id)
	ELSE pg_catalog.pg_get_expr(node, id) END
FROM (
	SELECT xmin, 'rule', oid, ev_action FROM pg_catalog.pg_rewrite
	UNION ALL SELECT xmin, 'body', oid, prosqlbody FROM pg_catalog.pg_proc
	UNION ALL SELECT xmin, 'trigger', oid, tgqual FROM pg_catalog.pg_trigger
	UNION ALL SELECT xmin, 'constraint', oid, conbin FROM pg_catalog.pg_constraint
	UNION ALL SELECT xmin, '', adrelid, adbin FROM pg_catalog.pg_attrdef
	UNION ALL SELECT xmin, '', 0, typdefaultbin FROM pg_catalog.pg_type
	UNION ALL SELECT xmin, '', 0, proargdefaults FROM pg_catalog.pg_proc
	UNION ALL SELECT xmin, '', indrelid, indexprs FROM pg_catalog.pg_index
	UNION ALL SELECT xmin, '', indrelid, indpred FROM pg_catalog.pg_index
	UNION ALL SELECT xmin, '', polrelid, polqual FROM pg_catalog.pg_policy
	UNION ALL SELECT xmin, '', polrelid, polwithcheck FROM pg_catalog.pg_policy
) AS stored (author, kind, id, node), CAST(node AS pg_catalog.text) AS tree WHERE node IS NOT NULL) AS defined (author, spelt)`

// compareStoredObjects follows DDL that every shard has run. Only PostgreSQL knows which of its literals were read as objects.
func (a agreement) compareStoredObjects() error {
	if len(a.Tx.Shards()) < 2 {
		return nil
	}
	return a.agreeOnNew(storedObjectsSQL, errStoredOID)
}
