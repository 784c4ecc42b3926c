# The price of right answers

## Problem

Testers who compared zoneproof with stock PostgreSQL kept finding statements that ran, and gave another answer. Each has an entry in [bugs/](../bugs).

## Choice

| Option | Judgement |
|---|---|
| Document the difference, or warn | An application can't notice a wrong answer, so this protects nobody. It is allowed only where PostgreSQL's own manual allows the other answer, or no cure exists |
| Give PostgreSQL's answer with more rounds | Chosen wherever ordinary applications need the statement. The keyed read, write and commit must pay nothing |
| Refuse with 0A000, before anything is applied | Chosen for rare forms, each with a hint |

The tables say what each release came to refuse, and what its cures cost. [The manual](../../docs/sql.md#what-works-and-what-is-refused) says what is refused today.

## 0.3.0

These get 0A000 in a cluster of several shards. Each could give a wrong answer before.

| Now refused | Instead |
|---|---|
| `pg_current_snapshot`, `pg_export_snapshot`, `age` of an `xid`, WAL positions, `pg_replication_slots` and their like, on shard 0 too | Add `zoneproof.shards()` to `FROM` to ask each shard. An outbox that is read by its snapshot's `xmin` missed events: read the change stream, or delete the rows that you have taken |
| `xmin` on several shards, except as an output or under `=`; `xmin` beside the transaction's id | A column of your own |
| Off shard 0: an `oid` column (`SELECT *` and `COPY TO` too), `TG_RELID` or a catalog's OID as a number; a function's result of type `oid`; in binary, a row that may hold a `regclass` | Use it as a `regclass`, in text. Dump with this release's `zoneproof dump` |
| A `COPY` whose triggers do what an `INSERT`'s may not, such as a dynamic `SET`, or `SET CONSTRAINTS` on several shards; one that leaves out a key whose default takes an advisory lock | Do that before the `COPY` |
| Code that uses a cursor which it has not opened, while any is open on another shard | Send `FETCH` as a statement of its own |
| Under `keeps_to_shard`: static SQL whose key can't be traced; `OPEN ... FOR EXECUTE` or `RETURN QUERY EXECUTE` beside a key; dynamic SQL in a deferrable trigger or in DDL | Pass the key as an argument, or use `EXECUTE format(...) USING` or `FOR ... IN EXECUTE` |
| Under `keeps_to_shard`: dynamic SQL that reads a sharded table without `key = value`, calls a function of yours, changes a setting, or reads `now()` on a second shard | Do that in static SQL, and pass the value with `USING` |
| `RESET` or `SET ... TO DEFAULT` in dynamic SQL | `set_config(name, NULL, ...)` |
| Dynamic SQL in a statement or function that sets `client_min_messages` | Set it for the session |
| On several shards, or after a clock was read on another: stored code that may make a time of text, such as `(doc ->> 'at')::timestamptz` in a view, policy, check or function, or a PL/pgSQL assignment whose value isn't plainly a time. Also a new check that has such a cast and reads the time | Write `value::zoneproof.timeless::timestamptz`, or use `to_timestamp` |
| In those places: `JSON_VALUE`, `JSON_TABLE` or `XMLTABLE` that gives a time, and `jsonb_to_record` and its like over stored JSON | Cast in the statement itself |
| `CURRENT_TIMESTAMP` in a function, view or policy, after `clock_timestamp()` or `uuidv7()` on another shard | Write `now()` |
| For rows of several shards: a `BEFORE` trigger that calls `nextval` or `uuidv7` | Make the call a default, or insert one key at a time |
| For rows of several shards: a volatile default if the role lacks `INSERT` on its column, or if a `COPY` marks it `DEFAULT` | Grant that, or leave the column out |
| A reference table's cascade to rows off shard 0 whose `AFTER` trigger reads or updates a table | Change the referring rows first, by their keys |
| A write on several shards whose `WITH` query, view or item of `FROM` sums floats of a reference table, or picks among its equal values | Cast to `numeric(p, s)` |
| Code that reads `pg_sequence.seqincrement`; `pg_sequence_parameters` of an interleaved sequence | `pg_sequences` |
| `SHOW ALL`, or `SHOW` of `client_min_messages`, `log_min_messages` or a `debug_` setting, in a statement that runs dynamic SQL | `current_setting` or `pg_settings` |
| DDL that validates a check which casts text to a time, if a row has a word such as `now`, or if the check also reads the time | Store the time itself |
| After a `COMMIT` in a simple query that reads `statement_timestamp()`: a function with `CURRENT_TIMESTAMP`, or a view with `statement_timestamp()` | Send each transaction apart, or write `now()` |
| `shard_table` after its transaction has fired a deferrable trigger, or while a cursor that uses a volatile function is open | Call it first |
| A client's own call of an internal function, such as `zoneproof.setval` | `setval` |
| `CREATE COLLATION` with a `VERSION` that is not its library's, on any cluster | Leave it out |

An `INSERT` on several shards whose volatile defaults come to over 48 MiB, about 1.2 million `uuidv7()`, gets 54000. Use `COPY`.

## 0.2.0

### New refusals

These get 0A000. Most could give another answer than PostgreSQL's.

| Refused | Instead |
|---|---|
| An `INSERT` on several shards with `random()` or its like inside a window, an aggregate, or a set beside a set of keys; `VALUES` with both a set and `nextval` | Select the rows first, and insert the result |
| An `INSERT` or `COPY` on several shards whose serial values can't be drawn in order: one that uses `currval` or `OVERRIDING USER VALUE`, one by a role that may not insert into that column or use a schema that its default names, or one whose default calls `nextval` twice, or inside a function | Grant that column or schema, pass `nextval` to the function, or store the rows of one key at a time |
| A `COPY` with `ON_ERROR ignore` that leaves out a `varchar(n)` key, or a serial whose value doesn't fit its column | Give the key, or widen the column |
| A `COPY` whose rows of several shards mark a serial column as `DEFAULT`, or of over 1 MiB with a default that passes `nextval` to a function that is not `IMMUTABLE` | Leave the column out, or use `INSERT` |
| Letting a sequence feed a sharded table after `RESTART WITH` or `setval(..., false)` has moved it from its start | `ALTER SEQUENCE s START WITH n RESTART`, or move it afterwards |
| A `COPY` into several shards whose defaults, checks or triggers read tables through a function that is not `VOLATILE` | Use `INSERT` |
| A `COPY` into several shards of a table whose `AFTER` trigger uses tables, if its lines end in a carriage return alone, or its data in a lone backslash | End each line with a newline |
| A batch that locks `FOR KEY SHARE`, or changes other rows than those that its subquery has locked | Use `FOR SHARE`, or pick by the primary key |
| [A few batches that read another table](../../docs/writes.md#batches-and-queues), as with `RETURNING *` | Add `SKIP LOCKED` |
| A batch, a merged view or an `ALTER TABLE` that the router can't rewrite faithfully | |
| [Some writes and locks of reference tables](../../docs/reference-tables.md#writing), and `xml` in one | See that page |
| A write on several shards with [some subqueries](../../docs/reference-tables.md#reading) that can show the order of a reference table's rows, such as a view's `LIMIT` or sum of floats, `ROLLUP` under `LIMIT`, or `JSON_OBJECTAGG` | Sort by the primary key, or read the value first |
| After a vouch that accepts a loss, any use of that shard's copy of a reference table | [Compare the copies](../../docs/operations.md#a-shard-that-refuses-writes) |
| A `TRUNCATE` that reaches a child or a partition whose trigger reads a table | Disable the trigger, or use `DELETE` |
| A read of several shards whose policy, view or `IMMUTABLE` function writes | Give it a key |
| A read that locks rows, if their table's policy for `UPDATE` uses other shards' rows | Compare the key in that policy |
| A user's operator that `CASE`, `BETWEEN`, `IN`, `USING` or `NATURAL` implies, or that is another's commutator or negator, wherever a statement that spells it is refused | Give the statement a key |
| Across shards, a subquery with a bare name that may be an outer column or its own table | Write the column's table |
| Merging arrays, or a batch that passes on its subquery's values, under `array_nulls = off` | Turn it on |
| A key in a `%TYPE` or `%ROWTYPE` variable of a `varchar(n)` key, unless it was read from a row | Declare the variable as `text` |
| On a transaction's second shard: a trigger's `WHEN`, an argument's default or an item of `FROM` that reads `now()`, a user's own `now()`, and a cast of the text `now` to any type that holds a time. | Write `clock_timestamp()` |
| A statement on several shards, under a constraint that casts the text `'now'` | Write `now()` in the constraint |
| A check that reads the time, if DDL adds it by `EXECUTE`, in a `DO` block without dollar quotes, or beside a user's own `now()` | Add it in a statement of its own, with `pg_catalog.now()` |
| A function that reads `now()` off shard 0, after an `ALTER TABLE` in the same transaction, in a database whose checks read the time | Commit first |
| An `ALTER TABLE` that stores the transaction's id in the existing rows of a sharded table, and `ADD COLUMN` with a default that shards compute differently | Write a literal |
| DDL that runs a function with `TRUNCATE` or other DDL in it | Send that as a statement of its own |
| `CREATE INDEX CONCURRENTLY` with a function that uses other shards' rows | |
| `UPDATE pg_settings` | Use `SET` |
| A dynamic `SET ... TO DEFAULT` of a name that the connection gave at start-up | Use `set_config` with a null value |
| Off shard 0: casting a `regclass` or the like to a number or back, comparing it with a computed number or one from 16384 up, or reading or copying most such types in binary format. [Some ways remain](../../README.md#known-issues) | Cast it to `text`, or compare it with `'name'::regclass` |
| A cursor `WITH HOLD` in a function or a `DO` block | Send `DECLARE` as a statement of its own |
| `LOCK` of a sharded or reference table in a function or a `DO` block; a second shard in a transaction that has `SET CONSTRAINTS` in one | Send it as a statement of its own |
| The commit after code that may set a name for the session, and leaves it at the value that a `SET LOCAL` gave it | Set it in only one of those ways |
| `exit_on_error = on`; a cast to `json`, which the change stream can't apply | |
| A custom setting that dynamic SQL makes, where the router would lose it | Use `set_config` with a literal name |
| Running a portal that is bound but on no shard yet, such as a write on several, after its transaction has changed a setting or the schema. Timeouts, `application_name` and custom settings may change | Make the change before the `Bind` |
| Reading a row from a portal of `SELECT ... LIMIT ... FOR UPDATE` on several shards, after its own transaction has changed that row; `FETCH` from such a portal | Read each row first, with `Execute` |
| A cursor whose name functions have opened on two shards, and reading the unnamed portal after a `COPY FROM` in a named one | Give them names of their own |
| `reltuples`, `pg_locks` and interleaved sequences' values inside a function or a view. These, sizes, `pg_stats` and `pg_stat_activity` in a default or dynamic SQL | Move them into the statement |
| A transaction's id in a transaction on several shards, `pg_xact_status`, a sharded table's `tableoid` as a number, `pg_typeof(x)::oid` on one that has a user's type, `TABLESAMPLE system_rows` of one, and `pg_postmaster_start_time()` beside one | |

These got other errors, and now get 0A000 too: a `currval` default beside a serial shard key, attaching a partition that is not sharded, dropping a column that has a global index without `CASCADE`,
reading `pg_prepared_statements`, and the statements of an open session whose role has lost `LOGIN` or `CONNECT`.

| SQLSTATE | Is now also given to |
|---|---|
| 25006 | A deferred trigger that writes, if `COMMIT` comes under a savepoint that is `READ ONLY`. An index's function that writes under `VACUUM`, `ANALYZE`, `CLUSTER`, `REINDEX` or `CREATE INDEX CONCURRENTLY`. Autovacuum can't analyze its table |
| 55000 | While some shard lacks an unfinished index: a `REINDEX`, `TRUNCATE` or `ALTER TABLE` that would make it valid, and a `CREATE INDEX` that would be named differently for it |
| 55000 | A consumer's snapshot, if a table that it has yet to read is dropped, truncated or rewritten, or has its columns changed. `dump --live` fails likewise |
| 22023 | Another shard's position in the change stream |
| 40001 | `VACUUM FULL` that covers the system catalogs, `REINDEX DATABASE` and `REINDEX SYSTEM`, after waiting 2 s for a lock |
| 40001 | A transaction that reaches another shard after midnight, in a database whose checks read the time |
| 40001 | An `INSERT` on several shards whose policy or `STABLE` function reads a table, once it has held up that table's writers for a second |
| 40001 | [Some batches](../../docs/writes.md#batches-and-queues) under row security, or of a role with no `UPDATE` privilege, if another transaction updates a picked row |

### New limits

[Limits](../../docs/limits.md) has them all.

| Limit | Value | Past it |
|---|---|---|
| A `COPY` that leaves out a serial column, after DDL or `TRUNCATE` in its transaction | 4 GiB in the router's `TMPDIR`, shared with cursors | 54000 |
| Depth of a statement that the router rewrites, with its views | 4,000 nodes | 54001 |
| Work to split a query into steps | A join of some 150 tables | 54001 |
| The whole schema, with functions' bodies | 32 MiB | 54000 |
| Settings that a transaction's savepoints remember | 262,144 | 54000 |
| Output of a statement that takes or frees a session's advisory locks | 1 MiB | 54000 |
| One row of `COPY FROM`, which may now be as large as any stored one | 257 MiB | 54000 |
| Unfinished rows of `COPY FROM` in one router | 257 MiB | 40001 |
| Rows that a router holds for merges, and now also for batches and statistics | 512 MiB | 40001 |
| The part of those rows that idle clients keep, once that memory is full | 128 MiB | Those with the most lose their connections, with 25P03 |
| Searches of one batch | 1,000 | 40001 |
| The pace of a client that sends a large message or reads its answer, while the router's room for those is full | 256 KiB a second | It loses its connection |
| A node's backends for transactions that join from another shard | Two fewer, which are kept for statements such as an operator's | They wait |

### What the fixes cost

The main costs are below. Each bug's entry in the [journal](../bugs) has its own, and [performance](../../docs/performance.md) has the measurements.

| What | Cost |
|---|---|
| A part that stays prepared for over 4 s | That shard's replica reads go to its primary |
| A statement on several primaries that are being written | Three rounds. Commits to its tables wait a few round trips, and at most a second. It may need a backend on shards that it doesn't read |
| A replica read, while its shard is being written | Up to one sync of that replica's disk |
| A replica read with the token of a retry | A request to the primary of each shard that it reads |
| An `INSERT` on several shards with a serial that is not the key | Three to five more rounds |
| A `COPY` that leaves out such a serial | Two or three rounds for each MiB, and past the first a second backend on its shards. Narrow rows take about twice as long |
| A join across shards | One more round for each gathered table, when it is first planned. It is planned each time if it has the name of a column that the role may not read |
| Rows that might show a sequence's new value, inside a transaction that has written | A round trip between zones, with the locks held |
| A write that returns rows | Up to 32 KiB more WAL. With a larger result, a round trip to the router with its locks held |
| `FOR UPDATE` of a reference table's row that a sharded table may refer to | It needs every shard, and commits in two phases |
| A database with code that sets a time zone or the like, or that declares `zoneproof.keeps_to_shard` | Functions are planned again in each transaction. The declaration also costs a round trip after each that runs code |
| A write on several shards whose `AFTER` triggers or cascades run code that uses a table | One more round trip to each shard. `EXPLAIN ANALYZE` and statistics show a `WITH zoneproof_pause` |
| A `COPY` into several shards of such a table | Up to three more round trips to each shard, and rows are stored one at a time. Past 1 MiB the shards fire their triggers one after another. A failover during even a small one gives 40001 |
| A write on several shards whose cascades reach such code | A further round trip to each shard, and one for each level of the cascade. All its shards join the commit, even those with no rows |
| A batch across shards | A savepoint, and so a subtransaction on each shard where it locks |
| A named `Parse`, a `Describe` of a statement, and a refusal | A round trip to any one primary. A driver that describes each statement before it binds it, such as lib/pq, pays that every time |
| DDL | One more reading of the catalog, and for some statements one more round. `VACUUM FULL` and `CLUSTER` take shard 0 after the others, so up to twice as long. A concurrent build waits for them, and for `REINDEX SCHEMA` or `DATABASE`, before it begins |
| With a global index, a commit that has written a table with a deferred trigger | Three short statements on a connection that the node's commits share |
| A superuser's own session on a node's PostgreSQL | `RESET ALL` makes it read-only, as autovacuum now is |
| A switchover or a drill under long transactions | It may hold new ones for up to 2 s, where it was skipped |
| A primary whose node is killed, or whose machine reboots | It reads all its data before it votes. If it may have lost WAL and yet wins, the shard waits for a replica to take over, or for a vouch if its pages prove the loss |
| A vouch for a rebooted replica while the third seat is down | The primary stands for election again |
| The first DDL after a vouch for shard 0 | About a second, and it ends open transactions. It is refused while an earlier release leads a shard |
| A copy of a damaged leader | It first waits up to a minute for the third seat to take over |
| A copy or a rewind | It is read once more, and the old data takes room until the shard is whole |
| Comparing a shard's seats, about once an hour | On each seat a checkpoint, a reading of its data at up to 16 MB a second, and 1 to 2 s of CPU for each GB |
| A cut between two zones | One zone's routers may carry all clients, and the others' sessions end once |
| `dump --live` | A backend and a snapshot on every shard until it ends |

## What the fixes of 0.3.1 cost

Those with no figure were not measured.

- **A zone's loss or return [stalls checkouts longer](figures-0.3.1.md).**
- A line of the change stream comes about 30 ms after its commit, in place of 4, since two seats must have it on disk.
- While only one seat has the stream's slot and another is making one, writers that have run for a second get 40001.
- A rewind reads all of its seat's data. A base backup reads each page twice. A move's source writes its rows once more.
- PostgreSQL takes up to 120 MB more memory on a busy shard, to keep the outcomes of transactions.
- Each statement of DDL takes one more round to each shard. Once you have a function that is not in C, it replaces all backends.
- A batch under a `LIMIT`, or an insert that looks its key up, first locks its table on one shard, and so usually commits in two phases.
- Off shard 0, a reference table's checks see its owner as `current_user` in a statement that may write through a `SECURITY DEFINER` function, and
  in code after [some foreign keys between two owners](../bugs/unrelated-key-takes-copies-from-the-client.md).
- A planned failover, and some others, first [finish the winner's restartpoint](../bugs/failover-waits-for-a-restartpoint.md), or restart its PostgreSQL after 3 s.
- While a statement that names no key runs, a commit to its tables can wait for one across shards.
- Behind a door, a block that writes and has a `SET LOCAL` or an open cursor takes one more round trip.
- **Just after a commit across shards, a replica read of several shards waits up to 0.3 s.** While such commits keep coming, it reads primaries.
  A `READ ONLY` block that has used `now()` or a cursor can then get 40001.
- DDL and maintenance that rewrite, index or validate a table read it twice.
- Inserts that waited for a transaction which locked their table and called `setval` draw again. A `COPY` that has drawn, or a block that has
  used its shard, gets 40001.
- An `INSERT` with a plain audit trigger takes about 3 ms for each change of shard among its rows, a round trip to each shard, and one more.
- A new primary serves no sooner than 50 ms after its election. On a quiet shard, a statement of a transaction that has written waits a round
  trip to a replica. Nearly all do if both replicas are over 40 ms away.
- A domain's checks run again on values that pass between shards. One that a stored value may fail, such as a `NOT VALID` one, runs only if the statement [can tell the type](../bugs/gathered-value-loses-its-domain.md), or seems to, as by a function for it or an `ARRAY`. It can then fail with 23514, even where 0.3.0 was right.
- A script of `pg_dump` whose code needs its last grants is first read to its end, into `TMPDIR`.
- Past 5,000 keys on its shard, `isolate` builds an index, and so waits for open transactions.
- After a superuser's cut-over, the source refuses to make or alter tables. After another role's, it refuses a few writes with 0A000, in place of 25006.
- A node spends 3 µs on each page image in the WAL. A reference table's row takes about 50 µs longer to write.
- While one shard's backups stand still, `backup expire` removes nothing newer from the others.
