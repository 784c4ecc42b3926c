# Some statements' serial values don't rise in the order of their rows

**Open.** The values are unique, and rise on each shard. PostgreSQL's would also rise through the whole statement.

**How it shows.** Each shard draws from its own part of an interleaved sequence in these cases:

- a `COPY`;
- a default that only contains a `nextval`, such as `'A' || nextval(...)`;
- an `INSERT` with no `RETURNING` that has over 250,000 rows, uses `currval`, or comes from a role that may not insert into that column;
- any `INSERT`, until an upgrade has migrated the shards. An ORM can then still [pair objects with the wrong ids](bug-orm-objects-get-each-others-ids.md).

**Why it stays.** An `INSERT`'s values are drawn beforehand from the shards that get its rows. A `COPY` streams, so those shards aren't known. Drawing from all would make every such `COPY` need every shard,
and drawing from one would let another's later rows get lower values. Neither was built.

**Test.** `TestRewrittenStatements/serials_of_a_COPY`, which is expected to fail.
