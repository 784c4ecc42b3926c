# An insert that `load --follow` refuses can stop the load

**How it showed.** A client wrote to both sides from the start of a followed load. The cluster refused it with 25006, as promised. But the load then ended with 0A000: `sequence public.r_id_seq cannot feed a sharded table`. Nothing was lost, and the source kept its writes.

**Cause.** PostgreSQL computes a row's defaults before it fires the refusing trigger, so the insert drew a serial. It came between the column's `SET DEFAULT` and `shard_table`, which needs the sequence unused.

**Fix.** The transaction that shards a followed table first locks it and restarts its sequences. The table is empty then, and the cut-over sets every sequence anyway.

**Test.** `TestARefusedInsertStopsNoLoad`. An independent tester of the known list showed the bug in release 0.3.0.
