# Some statements' serial values didn't rise in the order of their rows

The values were unique, and rose on each shard. PostgreSQL's also rise through the whole statement.

**How it showed.** After a `COPY` that left out a serial column, `ORDER BY id` did not give the order of the file. Each shard drew from its own part of the interleaved sequence.
The developer found the other cases by reading.

**Fix.** The router holds a `COPY`'s rows in stretches of 1 MiB. It then knows their number and their shards, and draws as for an [`INSERT`](orm-objects-get-each-others-ids.md), beyond the last stretch's values.
A part that is busy with the `COPY` can't draw, so a long one draws on other backends. `zoneproof.draw` therefore no longer locks the table, which the `COPY`'s own transaction may have locked.

| Case | Now |
|---|---|
| A default that only contains a `nextval`, such as `'A' \|\| nextval(...)`, or a column that is no integer | An `INSERT` gets the default's text with the drawn value in the place of the call. For a `COPY`, a shard computes that for all of a stretch's values |
| A `COPY` of over 1 MiB after DDL or `TRUNCATE`, which no other backend sees or gets past | The router keeps the data in a file and counts its rows. The transaction's own backends draw for all of them, and only then does the `COPY` start |
| An `INSERT` of over 250,000 rows | Each shard claims a block of values with no gap, as it does [to catch up](sequence-catches-up-slowly.md). A few numbers then describe all the rows' values |
| A marker for `NULL` or `DEFAULT` that is a number | A value that equals it gets a trailing space |
| `currval`, `OVERRIDING USER VALUE`, a role that may not insert into the column, or rows that mark it `DEFAULT` | Refused if the rows are on several shards. Giving the value is not the same as drawing it |

| Not taken | Why |
|---|---|
| Drawing from all shards, for any `COPY` | Every such `COPY` would need every shard |
| Drawing from one | Another shard's later rows would get lower values |
| Holding more in memory, to draw once | Slow clients could fill the router's memory |
| After DDL, a statement for each stretch | Foreign keys would be checked before the last row |
| After DDL, locking the sequence and counting in the router | It would block other sessions' inserts, and a trigger could draw a value that the router had given |
| Listing a large `INSERT`'s values as runs | Two that draw at once would get each other's gaps, and so a run for each row |

**Cost.** Two or three rounds for each MiB, and a second backend on its shards meanwhile. A million rows of two integers took 2.5 s on three shards of a busy machine, against 1.2 s with no serial.
A stretch draws only on its own shards' parts, so long runs of one key use up the range as if all shards had drawn. DDL on the sequence ends a long `COPY` with 40001.
After DDL, a `COPY` counts against the 4 GiB that a router keeps for cursors, and reports a bad row only once the client has sent everything.

**During an upgrade.** A shard that is not yet migrated [draws for itself](router-calls-unmigrated-shard.md). No change to this release could keep the order then: an upgrade goes on to its second zone only once
every shard is migrated, so the routers of two zones are still the earlier release's, and those never draw beforehand.

**In a function.** The lead suspected that a `nextval` in a function's body still drew on each shard for itself, and a test confirmed it. The router can't put a value in the place of that call.
Such a default is now [computed whole on one backend](clock-defaults-out-of-order.md), as is a domain's, one with two calls, and a function in the `VALUES`.

**In a trigger.** A `BEFORE` trigger that calls `nextval` or `uuidv7` may be giving the row its id, so a statement on several shards is refused. The draws of `AFTER` triggers, and those of a log table's own default, rose only on each shard.
That has [its own entry](after-triggers-draw-out-of-order.md), with a fix that came after these.

| Way out | What it showed |
|---|---|
| A refusal for every trigger that draws, which was built | It also refused every `INSERT` on several shards into a table whose audit log has a serial id, and one whose trigger has a `nextval` under an `IF`. No change to such a statement would avoid it. That is worse than the bug |
| Drawing beforehand, not built | How many values a row's triggers take is known only once they have run, and nothing can hand them a value |
| Having the shards take turns by row, not built | A statement has no place to pause between two rows' `AFTER` triggers. It would also lock rows out of the shards' order, and take round trips for each row |

**Tests.** `TestSequences/serials_*` and `TestMergeBlocksSortsTheirValues`.

**Regression.** A tester of the fixes got 22P04 from `HEADER match` in another encoding than UTF-8, since the serial's name was added in UTF-8. It is now encoded, and `serials_of_a_COPY` has the case.
A name that the encoding can't spell still gets that error. An error's context quotes the line with the drawn value in front.

A second tester found three more:

| How it showed | Cause | Fix |
|---|---|---|
| `COPY ... (ON_ERROR ignore)` skipped good rows whose default didn't fit its column, where PostgreSQL fails | The computed value goes in as the client's data | The query that computes it also asks whether the column takes it, and the `COPY` is refused if not. By reading, a computed key of type `varchar(n)` had the same fault, and is refused with that option |
| 42501, if the default names a schema that the role may not use | A stored default needs no `USAGE`, but its text does | Refused with 0A000 and a hint. To parse it as another role would lend the client that role's rights |
| An error for any serial under `quote_all_identifiers` | Patterns missed the quoted names in defaults and in the call stack | Defaults are written out with that setting off, and the stack's patterns take both spellings |
