# Late consumers, and `oid` columns

**What remains is a stated limit,** of [the stream](../../docs/changes.md) and of [`oid` columns](../../docs/sql.md#audit-triggers). [The review](../decisions/limits-or-bugs.md) says why.

**Found by** a review of release 0.3.0, which counted documented limits as bugs. No fix was built. [The stream's limits](../decisions/stream-limits.md) has what was weighed.

| How it shows | Cause | Test of the stated limit |
|---|---|---|
| A consumer that is past the retention gets 72000, and needs a new snapshot | A stalled consumer may hold nothing back, and disks are finite | `TestAReaderFarBehindGetsEveryChange` |
| A line has its own shard's number in an `oid` column, where clients know shard 0's | The type doesn't say what it numbers | `TestWhatOnlyItsOwnShardUnderstands/an_OID` |
| After a dump and a load, that number names nothing, as with `pg_dump` | The same | `TestHardCases/a_value_that_numbers_a_table` |

**What to do.** Give such a column the type `regclass`.

**Cost.** None.

That a shard took another's position was among these, and [has been mended](shard-takes-another-shards-position.md).
