# Some swaps under partial unique indexes were stored

**Who found it.** It is what [a correction](update-under-a-partial-index-is-refused.md) left of [an earlier bug](swap-under-partial-indexes.md).

**How it shows.** One statement swaps which of two shards' rows a partial unique index has. It succeeds, and PostgreSQL gives 23505. The rows that it leaves break no constraint. It takes one of these, of which only the first has been staged:

- The index reads over 8 KiB of the old row, or the statement changes over 256 KiB of such rows on a shard, which is about 3,000 small ones.
- The index reads a user's type that is no enum or string, or the table has another role's code.
- Code takes the row that entered out of the index again.

**Cause.** Triggers didn't know the index's condition, so the router had to ask about old rows afterwards.

**Fix.** Reporting every row and refusing whenever in doubt had stopped ordinary updates. The trigger now evaluates the condition on both versions, and reports just the keys of rows that leave the index. No row goes to the router.
A key that another shard has both stored and freed counts as passed too.

**Wrong at first.** The trigger evaluated under a fixed `search_path`. An independent tester showed that a sound update of two shards' rows with one key got 0A000 if the condition's function needed the session's. Release 0.3.0 gave 42704.
The query's names are still bound under the fixed path, but it now runs under the writer's.

**Still open.** If the role has no `USAGE` on the schema of something that the condition uses, the row is taken to have left, and such an update gets 0A000. SQL can't call a function that it can't name.

**Cost.** An update that changes what a partial index reads runs up to two more small queries for each row, if its statement could pass a key.

**Test.** `passed keys`, in `TestSpanningConstraints`. In `TestTablesOfSeveralOwners`, "with a hidden condition" is expected to fail.
