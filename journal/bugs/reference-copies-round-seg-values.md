# A reference table's copies rounded a `seg` and regrouped a `tsquery`

**Found by** a developer who looked for [a move's mistake](move-rounds-seg-values.md) elsewhere, in release 0.3.0.

**How it showed.** Shard 0 stored a bound of seven digits, and the other shards one of six. They stored `a & (b & c)` as `a & b & c`. The copies still compared as equal.

**Cause.** Edits travel as text, and are compared as text.

**Fix.** An edit now has its new row's [exact text](merge-rounds-seg-values.md). A first fix only refused such a `seg`, and left `tsquery` alone.

The old row is still found by its output, or none that an earlier release has copied could be changed. If the primary key holds such a type, the whole row's output counts.
An independent reviewer of the fix found that copies then missed the lock of an edited row, which they looked for by its exact text. And two rows that an earlier release had stored with one output stopped every write. Both are mended.

**Cost.** About 50 µs for each written row on each shard. Such a primary key no longer spares a scan. Unless a table has another kind, a write is refused if it stores a row that has the output of a different one. A `seg` that no text gives gets 22000.

**Tests.** `TestWrittenStatements/values_that_print_alike` and `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`.
