# A `COPY` fires one shard's `AFTER` triggers while another still stores rows (open)

**Found by** the developer, by reading, while fixing [the same for other writes](bug-after-triggers-fire-shard-by-shard.md).

**Symptom.** One transaction deletes a row on shard 1, and lowers a limit on shard 0. A `COPY` of a row with that key waits for it. By then its trigger on shard 0 has passed a row under the old limit.
A `COPY` locks no existing row by itself, so this takes a conflict in a unique or exclusion constraint, or a `BEFORE` trigger that locks. A multi-row `INSERT` is not affected.

**Cause.** A shard stores its last rows and fires its triggers in one step, when its data ends. No clause of `COPY` runs in between.

**Considered, and not tried.** A `WHERE` could pause at one more row, and drop it. But that row would draw defaults, and a volatile `WHERE` makes PostgreSQL store rows one at a time.
A hidden `AFTER` trigger that sorts first could pause too, but it would be in each such table's schema, and be queued for every row of every write.

**Test.** `TestATriggerSeesTheCommitThatItsStatementWaitedFor/COPY_FROM` is expected to fail.
