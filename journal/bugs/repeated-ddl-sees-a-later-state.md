# DDL in code was repeated under a later state

**Who found it.** An independent tester of schema changes.

**How it showed.** A block added a column to each tenant's sharded table, with a default that read a custom setting. Off shard 0 every table got the last tenant's name.
Another added a column from a reference table's row and then deleted that row. The other shards' rows got null. Both reported success.

**Cause.** The other shards repeat the DDL once the statement has ended, with its final custom settings and its edits of reference tables. Only built-in settings were recorded for each piece.

**Fix.** Recording more state has no end. `end_code_ddl` refuses a piece that fills or checks a sharded table's rows with a user's function or `current_setting`, in a default, a check or a domain.
It goes by the catalog's rows that the piece wrote, so it needs no rows on shard 0, and sees a function that the block drops again. A default with one value for all rows still works, since the shards' values are compared.

An independent tester of the fix found two more forms. A `SET DEFAULT` in the same command replaced the row that the shard looks at, so the router refuses that. An index's function
read a setting though it was declared `IMMUTABLE`. A new index is now refused if the text of its functions, or of any that they name, has `current_setting`, `SHOW` or a reference table.

**Cost.** Such DDL must be a statement of its own, or in a block of DDL alone.

**Test.** `TestCodeThatNoRouterHasRead/repeated_DDL`.
