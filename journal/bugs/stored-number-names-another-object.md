# A number that DDL stores as a `regclass` names another object off shard 0

**Open.**

**How it showed.** After `CREATE TABLE t (k int, a regclass DEFAULT '16999')`, with the OID of a table, the rows of shard 0 named that table. The others had the bare number, or could have named another object.

**Cause.** Each shard reads the text of DDL itself, and has its own OIDs. A router refuses such a number in a query, but doesn't know the types of a definition's literals.

**Way round.** Write the name: `DEFAULT 'orders'`.

**A fix** could compare the new constants of those types between shards by name, as `execute/ddl/agreement.go` does for times and bounds. It must spare unsharded tables until they are sharded.
