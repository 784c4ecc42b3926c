# A number that DDL stores as a `regclass` named another object off shard 0 (open in part)

**How it showed.** After `CREATE TABLE t (k int, a regclass DEFAULT '16999')`, with the OID of a table, the rows of shard 0 named that table. The others had the bare number, or could have named another object.

**Cause.** Each shard reads the text of DDL itself, and has its own OIDs. A router refuses such a number in a query, but doesn't know the types of a definition's literals.

**Fix.** After DDL, the shards spell their new definitions that have such constants, which gives names, and the router refuses the DDL if those differ (`execute/ddl/objects.go`).
That leaves the numbers that are converted as the expression runs. PostgreSQL's tree has a node for each conversion, even one that nobody wrote, so the router reads the new trees (`sql/tree/numbers.go`).
It refuses each node that makes an OID of anything but another OID, a name or a built-in's number, and each that makes a number of an OID. Patterns on the tree's text were tried first, but can't pair a node with its argument, and so missed generated columns.

An unsharded table is not spared: it may be sharded later, and the name always serves. A lone shard takes such DDL. Its second shard was given the number too, so the join now names those definitions and stops.

What 0.3.1 stored looks new once DDL has moved or granted it, or its author's id has come round. So before it refuses, the router asks which of those trees were committed already.

Bodies of functions have no such trees. They were taken to deal only in their shard's own numbers, so `RETURN 16999` passed. Now the rule of queries holds in code too (`plan/code_numbers.go`).
Off shard 0, what may be an integer can't be cast to an object, compared with one, assigned to one, passed for one or returned as one. A sharded table's integer column counts as a client's number, in queries and in `ALTER COLUMN TYPE` too.

**Still open.** A number passes where nothing shows that it is one:

- As digits in text that is stored or computed. The input functions of these types take digits for an OID, and only a cast from `text` to `regclass` doesn't.
- In a value whose type the router doesn't know: a domain's, a field of a composite value, a reference table's column, or what `FETCH`, `EXECUTE` or a whole record's assignment gave.
- In a default, a check or an index that 0.3.1 stored.

| Cure | Why not |
|---|---|
| Refuse all text, and all that has no known type | That is how code names objects: `NEW.language::regconfig`, `r.tablename::regclass`, `TG_ARGV[0]`. Working triggers would stop at the upgrade |
| Have the input functions refuse digits | They can't be wrapped, since PL/pgSQL takes no `cstring`, and an assignment calls them with no planner in between. It takes an extension in C |
| Wrap `to_regclass` and its like, to refuse digits off shard 0 | It was written, and not run. Our own SQL calls them in some fifty places, sequences' levels among them, and each would then run PL/pgSQL. It leaves the input functions, and refuses code that passes its own shard's number. It needs unwrapped aliases first |
| Give the casts from integers a function that refuses | It misses text. And they are part of every `oid = 1259` in the queries of clients, of `pg_dump` and of our own code |
| Give objects the same OIDs on every shard | Only `pg_upgrade`'s mode can choose them, and existing shards differ already |
| Refuse writes to tables with such an old definition | It would stop a table at the upgrade, where the definition may be harmless, as a check of an `oid` column's range is |

**Tests.** `TestADefaultNamesOneObjectOnEveryShard`, `TestAClusterOfOneShardGrows`, and `TestCodeTakesNoNumberForAnObject`, whose subtest of digits in a row's text is expected to fail.
