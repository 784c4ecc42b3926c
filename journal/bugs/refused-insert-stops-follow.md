# An insert that `load --follow` refuses can stop the load (open)

**How it showed.** A client wrote to both sides from the start of a followed load. The cluster refused it with 25006, as promised. But the load then ended with 0A000: `sequence public.r_id_seq cannot feed a sharded table`. Nothing was lost, and the source kept its writes.

**Cause.** PostgreSQL computes a row's defaults before it fires the refusing trigger, so the insert drew a serial. It came between the column's `SET DEFAULT` and `shard_table`, which needs the sequence unused.

**What to do.** Take the application off the cluster, run the hint's `ALTER SEQUENCE` with the sequence's own start, and repeat the command.

**A cure, not tried.** A followed load could restart a table's sequences in the transaction that shards it. The table is empty then, and the cut-over sets every sequence anyway.

**Test.** None, since the load has no point at which a test can hold it between those two statements.

**Since then.** An independent tester of the known list showed it in release 0.3.0. `TestARefusedInsertStopsNoLoad` is expected to fail.
