# A number that DDL stores as a `regclass` named another object off shard 0

**How it showed.** After `CREATE TABLE t (k int, a regclass DEFAULT '16999')`, with the OID of a table, the rows of shard 0 named that table. The others had the bare number, or could have named another object.

**Cause.** Each shard reads the text of DDL itself, and has its own OIDs. A router refuses such a number in a query, but doesn't know the types of a definition's literals.

**Fix.** After DDL, the shards spell their new definitions that have such constants, which gives names, and the router refuses the DDL if those differ (`execute/ddl/objects.go`).
A default, check, index, policy or trigger that casts a number instead is refused outright. This doesn't go by the statement's text, since code may have built the number.

An unsharded table is not spared: it may be sharded later, and the name always serves.

**Test.** `TestADefaultNamesOneObjectOnEveryShard`, with 16 forms.
