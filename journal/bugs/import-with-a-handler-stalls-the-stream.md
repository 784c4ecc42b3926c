# An import with a handler for each row stalls the change stream (open)

**Found by** an independent tester of limits, in release 0.4.0.

**How it shows.** A function inserts 60,000 rows, each under `EXCEPTION WHEN unique_violation`. The shard's change stream and notifications then stand still for minutes, while `status` says that all is well. The time grows with the rows times the WAL written meanwhile. A long enough lag slows the shard's writes, and then refuses them.

**Cause.** Past `logical_decoding_work_mem`, the walsender spills each subtransaction. At the commit it looks for one file for each subtransaction and each WAL segment, and a shard's segments have only 1 MB.

**Not fixed.** The cures are to stream large transactions and spool them in the node, to use larger segments, or to refuse such a transaction with 54000. `status` should name a stream that lags.

**Test.** None yet. It shows only as a ratio of times, after over 100 MB of writes.
