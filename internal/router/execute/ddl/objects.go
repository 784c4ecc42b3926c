package ddl

import (
	"zoneproof/internal/catalog"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/tree"
)

var errStoredOID = pgmsg.Unsupported("a definition that gives a number for a regclass or the like is not supported, since each shard has its own OIDs",
	"Give the object's name.")

// storedObjectsSQL digests the definitions whose constants may be objects, which PostgreSQL spells as names.
const storedObjectsSQL = `SELECT pg_catalog.md5(pg_catalog.string_agg(spelt, '' ORDER BY spelt)) FROM (SELECT author, CASE
	WHEN NOT pg_catalog.regexp_like(tree, '` + catalog.ObjectConstant + `') THEN NULL
	WHEN kind OPERATOR(pg_catalog.=) 'rule' THEN pg_catalog.pg_get_ruledef(id)
	WHEN kind OPERATOR(pg_catalog.=) 'body' THEN pg_catalog.pg_get_function_sqlbody(id)
	WHEN kind OPERATOR(pg_catalog.=) 'trigger' THEN pg_catalog.pg_get_triggerdef(id)
	WHEN kind OPERATOR(pg_catalog.=) 'constraint' THEN pg_catalog.pg_get_constraintdef(id)
	ELSE pg_catalog.pg_get_expr(node, id) END
FROM ` + catalog.StoredExpressions + ` WHERE node IS NOT NULL) AS defined (author, spelt)`

var conversionsSQL = catalog.ConversionsSQL(txn.RecentlyDefined)

// compareStoredObjects follows DDL that every shard has run. Only PostgreSQL knows which of its literals were read as objects.
func (a agreement) compareStoredObjects() error {
	if len(a.Tx.Shards()) < 2 {
		return nil
	}
	switch numbered, err := a.newlyNumbered(); {
	case err != nil:
		return err
	case numbered != nil:
		return pgmsg.Unsupported("a definition that takes a number for an OID, or an OID for a number, is not supported, since each shard has its own: "+numbered[0],
			"Give the object's name, and keep it as a regclass or the like.")
	}
	return a.agreeOnNew(storedObjectsSQL, errStoredOID)
}

// newlyNumbered leaves out what an earlier release stored. That looks new once DDL has moved it or granted it, and when its author's id has come round.
func (a agreement) newlyNumbered() ([]string, error) {
	documents, err := a.askEach(conversionsSQL)
	if err != nil {
		return nil, err
	}
	if numbered, err := tree.KeepingNumbers(documents[0], tree.NoConversions); numbered == nil {
		return nil, err
	}
	committed, err := a.Co.Ask(txn.Question{Step: txn.OwnStep(catalog.ConversionsSQL(" WHERE true")), Shard: a.Tx.Shards()[0], Outside: true})
	if err != nil {
		return nil, err
	}
	return tree.KeepingNumbers(documents[0], string(committed.First()))
}
