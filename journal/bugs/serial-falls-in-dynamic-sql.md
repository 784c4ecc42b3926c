# A serial that dynamic SQL drew could fall

**Found by** the developers, who took it for a limit. An independent tester of the known list then showed it in release 0.3.0.

**How it showed.** One session inserted rows on one shard, and then one on another through a function with dynamic SQL. That row got a lower serial.

**Cause.** A router brought a shard level only for the sequences that the plan names. Dynamic SQL names none. Nor does a `FETCH`, or a `nextval` of a computed name among more than 16 sequences.

**Fix.** Such a statement brings every level that its shard may lack. Afterwards the node reports each interleaved sequence that the transaction has locked.
To name all sequences in the plan would have been simpler, but would lock and read thousands.

**Cost.** A look at `pg_locks` for each such statement, and a query on one of the node's own backends for each sequence that is behind.

**Test.** `TestDrawsOnSeveralBackends/a_draw_that_no_plan_names`.
