# Some statements' serial values don't rise in the order of their rows (partly open)

The values are unique, and rise on each shard. PostgreSQL's would also rise through the whole statement.

**How it showed.** After a `COPY` that left out a serial column, `ORDER BY id` did not give the order of the file. Each shard drew from its own part of the interleaved sequence.

**Fix.** The router holds a `COPY`'s rows in stretches of 1 MiB. It then knows their number and their shards, and draws as for an [`INSERT`](bug-orm-objects-get-each-others-ids.md), beyond the last stretch's values.
A part that is busy with the `COPY` can't draw, so a long one draws on other backends. `zoneproof.draw` therefore no longer locks the table, which the `COPY`'s own transaction may have locked.

| Not taken | Why |
|---|---|
| Drawing from all shards | Every such `COPY` would need every shard |
| Drawing from one | Another shard's later rows would get lower values |
| Holding more, to draw once | Slow clients could fill the router's memory |

**Cost.** Two or three rounds for each MiB, and a second backend on its shards meanwhile. A million rows of two integers took 2.5 s on three shards of a busy machine, against 1.2 s with no serial.
A stretch draws only on its own shards' parts, so long runs of one key use up the range as if all shards had drawn. DDL on the sequence ends a long `COPY` with 40001.

**Open.** Each shard still draws for itself in these cases:

| Case | Why |
|---|---|
| A default that only contains a `nextval`, such as `'A' \|\| nextval(...)` | The router would have to compute the whole default, which may call anything. That was not tried |
| A `COPY` of over 1 MiB after DDL or `TRUNCATE` in its transaction | No other backend sees that DDL, or gets past its locks |
| A `COPY` whose serial column is listed and takes `DEFAULT`, or is not of an integer type, or whose marker for `NULL` or `DEFAULT` is a number | The router only adds columns of integers |
| A `COPY`, or an `INSERT` with no `RETURNING`, that uses `currval` or comes from a role that may not insert into that column; such an `INSERT` of over 250,000 rows | Giving the value is not the same as drawing it, or the statement would be too long |
| Any, until an upgrade has migrated the shards | They lack `zoneproof.draw`. An ORM can then still pair objects with the wrong ids |

**Tests.** `TestRewrittenStatements/serials_of_a_COPY`, and `/serials_inside_defaults`, which is expected to fail.

**Regression.** A tester of the fixes got 22P04 from `HEADER match` in another encoding than UTF-8, since the serial's name was added in UTF-8. It is now encoded, and the first test has the case.
A name that the encoding can't spell still gets that error. An error's context quotes the line with the drawn value in front.
