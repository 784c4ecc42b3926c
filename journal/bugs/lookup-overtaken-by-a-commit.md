# A lookup saw a commit without its cause

**Who found it.** It was a known limit of [an earlier fix](request-overtaken-by-a-commit.md), which a reviewer then showed with a slow link and a wait for a lock.

**How it showed.** A client saw a commit across shards on one of them, and then wrote on the other. A `SELECT` by a global index gave that write without the commit.

**Cause.** Later commits waited for the parts that overtook a request only if that named its keys.

**Fix.** They now also wait if it may use any key, and either names its tables or reads a cut. The wait ends with the part, or once the request has its snapshot or has ended.
The first two versions changed nothing, since a request with a cut did not arrive again once it was admitted, and so was never guarded. Blaming stamps was a wrong guess, though they had the same gap.
Failing the request afterwards was rejected: on a busy table, every try could fail.

**Cost.** While such a statement runs, a commit to its tables can wait for a part that was prepared meanwhile under any key, even through the failover of that one's deciding shard. A commit across shards that has waited a second aborts the statement.

**What that left.** A request with a stamp was guarded only once it ran, and one that may use any key of any table, such as dynamic SQL, not at all. Neither was shown on a cluster.

- Every request with several keys now has the guard. So the cost above also comes with dynamic SQL, and with the first statement of a `REPEATABLE READ` block, for all tables.
- A stamp lets a request pass a part that another shard has shown, even one that was prepared before its hold. So guarding its wait would not have been enough. On several shards, [observer shards](../decisions/reply-holds.md#observer-shards) already covered that.
  A statement on one shard had none. It now takes no stamp, since one snapshot is always a cut.

**Tests.** `TestALookupSeesNoCommitWithoutAnEarlierOne`, `TestDynamicSQLSeesNoCommitWithoutAnEarlierOne` and `TestAStatementOnOneShardTakesNoStamp`.
