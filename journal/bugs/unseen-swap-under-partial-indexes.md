# Some swaps under partial unique indexes are stored

**Open.**

**Who found it.** It is what [a correction](update-under-a-partial-index-is-refused.md) left of [an earlier bug](swap-under-partial-indexes.md).

**How it shows.** One statement swaps which of two shards' rows a partial unique index has. It succeeds, and PostgreSQL gives 23505. The rows that it leaves break no constraint. It takes one of these, of which only the first has been staged:

- The index reads over 8 KiB of the old row, or the statement changes over 256 KiB of such rows on a shard, which is about 3,000 small ones.
- The index reads a user's type that is no enum or string, or the table has another role's code.
- Code takes the row that entered out of the index again.

**Cause.** Triggers don't know the index's condition, so the router must ask about old rows afterwards.

**Fix.** Reporting every row and refusing whenever in doubt stopped ordinary updates, which was worse. The trigger would have to evaluate the condition itself.

**Test.** `passed keys/large rows`, in `TestSpanningConstraints`, which is expected to fail.
