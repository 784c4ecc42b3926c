# Defaults that read the running clock don't rise through a statement's rows (open)

**Found by** a tester of clients. 0167ef1 has it too.

**How it showed.** With `id uuid DEFAULT uuidv7()` beside the shard key, an `INSERT` or a `COPY` of rows 0 to 3 on two shards gave 1, 3, 0, 2 under `ORDER BY id`. Likewise `clock_timestamp()`. The values are unique, and each tells its true time.

**Cause.** Each shard evaluates the defaults of its own rows.

**No fix was built.** One shard could compute all the values beforehand, as for a key. That would take another round for every such statement, in three code paths: `VALUES`, a query's rows and `COPY`.
It was found too late to change the commonest kind of insert safely. It would also not order two statements, whose shards have different machines' clocks. A refusal would end the usual use of `uuidv7()`.

**Test.** `TestRewrittenStatements/serials_in_functions/of_the_clock` is expected to fail.
