# Code that no router had read ran on one shard's rows

**Who found it.** Independent testers of schema changes and of clients, and a review of the design of 0.4.0.

**How it showed.** On two shards, with no fault and no error:

- A deferred trigger changed only one shard's rows, at the commit or at `SET CONSTRAINTS`. Dynamic SQL had queued it, or the transaction had made or replaced it, or changed `search_path`.
- A cursor's function summed one shard's rows, for the same reasons.
- A `TRUNCATE` in a function ran its trigger on shard 0 alone.
- `ALTER TABLE` filled or converted the other shards' rows from their empty copy of an unsharded table, so they became null. It took a domain's default, `SET EXPRESSION`,
  a block that had renamed the table or made the function, or a table of the same name further along the path.
- `VALIDATE CONSTRAINT` passed a row that another shard's rows forbade, and a partition's bound was computed from each shard's part.

**Cause.** The shard checked code only where the router had predicted dynamic SQL, and excused any transaction with DDL. The router passed DDL of a form, on a table or with a function
that it didn't know. `Names.Relation` returned the wrong table beside its error, which 19 of its callers dropped.

**Fix.** The shard [audits scans](../decisions/auditing-scans.md), which also has the costs. `Names.Relation` gives no table with an error, and each caller refuses or asks about every meaning.
`checkCodeOfDefinition` lists the DDL that runs no code, and refuses a kind that it doesn't know.

A tester of the fix found that a keyed `INSERT` still ran a domain's default unread, and lost its function's update of another shard. The catalog now lists that default as it does a column's.

**Wrong guesses.** Refusing every other sharded table in DDL would have ended conversions that look up the row's own key, which were right. Refusing every unsharded table off shard 0 would have ended
a `STABLE` default on an unsharded table, which PostgreSQL evaluates on each shard for no row. Excusing the altered table let its own default count its rows.

**Tests.** `TestCodeThatNoRouterHasRead`, and `TestACheckoutPaysNothingForTheAuditOfScans`.
