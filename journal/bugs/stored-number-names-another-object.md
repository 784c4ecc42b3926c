# A number that DDL stores as a `regclass` named another object off shard 0

**How it showed.** After `CREATE TABLE t (k int, a regclass DEFAULT '16999')`, with the OID of a table, the rows of shard 0 named that table. The others had the bare number, or could have named another object.

**Cause.** Each shard reads the text of DDL itself, and has its own OIDs. A router refuses such a number in a query, but doesn't know the types of a definition's literals.

**Fix.** After DDL, the shards spell their new definitions that have such constants, which gives names, and the router refuses the DDL if those differ (`execute/ddl/objects.go`).
A default, check, index, policy or trigger that casts a number instead is refused outright. This doesn't go by the statement's text, since code may have built the number.

An unsharded table is not spared: it may be sharded later, and the name always serves.

A lone shard takes such DDL. Its second shard was given the number too, so the join now names those definitions and stops.

**Still open.** A number that becomes an object in another way passes: as a function's result, through `regclassin`, in an expression that also reads a column (`CASE WHEN k > 0 THEN 16999 END`), or in `ALTER ... TYPE regclass USING`.
So does a comparison with `tableoid` or with a `bigint`, and an argument of type `oid`. No pattern of a tree can find them all. The shard would have to refuse the cast as it runs.

**Tests.** `TestADefaultNamesOneObjectOnEveryShard`, with 18 forms and one that is expected to fail, and `TestAClusterOfOneShardGrows`.
