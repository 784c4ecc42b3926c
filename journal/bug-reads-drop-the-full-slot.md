# A read on a shard that holds back writes can stop its change stream (open)

**Found by** a tester of [the stop on writes](bug-prepared-part-drops-the-slot.md). Earlier releases have no such stop, so there any write can do the same.

**Symptom.** A part stayed prepared, and writes stopped at 142 of the slot's 160 MB. One `SELECT count(*)` on the primary then cost the seats their slots. The tables lose nothing,
but the stream halts until an operator accepts a gap. That breaks rule 15.

With no client at work, the slot also grew by 10 to 14 MB a minute, in one run. That fits autovacuum, which starts anew in each round and is ended only at the next look.
And a new primary takes writes until its first look.

**Cause.** With checksums, PostgreSQL logs a whole page when a read first sets a hint in it after a checkpoint. The pages without hints can be as many as the writes that filled the slot.
So by reasoning the last eighth is too small at the default limit too. That was not run.

**A needless error.** While shard 0 holds back writes, `SET`, `SHOW`, `EXPLAIN` and a read of `pg_stat_activity` wait, and get 40001. So a client that begins with `SET` can't use the healthy shards either.
`job.mayWrite` counts whatever is not inert, and the judge of that knows only `SELECT`, `WITH` and the writes. Other guards share that judge, so it was not widened.

**Not yet tried.** No fix was attempted, and nothing shows that none is possible. The tester proposed these:

- As the room runs out, refuse and end reads on the primary too, or send them to replicas.
- Lift the limit on all seats while writes are stopped.
- Turn autovacuum off meanwhile, instead of ending its workers.

**Tests.** Both cases of `TestReadsWhileWritesAreHeldBack` in `changes/capture` are expected to fail. One scan takes a slot of 64 MB from 57 to over 80. Autovacuum and the new primary's first writes have no test.
