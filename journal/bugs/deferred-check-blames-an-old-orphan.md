# A deferred check blamed an old orphan (partly open)

**Who found it.** An independent tester of clients and connectors.

**How it showed.** A deferred `NOT VALID` foreign key spans shards, and an old row refers to a missing parent. A transaction stored another row with that key, and deleted it. Its commit got 23503, and PostgreSQL's succeeds.
The tester also saw that error once where a deferred trigger would have deleted the row. That form has not been repeated.

**Cause.** The router defers keys, and not rows, so it found the old one.

**Fix.** Under a `NOT VALID` key, the check passes over a key that no parent has lost, unless a row that is no older than the transaction has it, on a shard that the transaction wrote.
Every row that the transaction has stored is such a row, so no new orphan gets in. Valid keys are checked as before.

**Wrong at first.** The query used `age(xmin)`, which shards refuse to a client's role.

**What stays open.** The commit still fails if the old row is also updated during the transaction. No query can tell that version from a row that was inserted and then updated, which must fail.
Counting the rows that leave a key doesn't help: deleting the old orphan and storing a new one also adds up to nothing.
A cure needs the triggers to report each new version's `ctid`, so a migration of every such table's triggers. That was not built.

**Cost.** One more query on each written shard, only if a parent is missing.

**Test.** `TestSpanningConstraints/old_orphans`. Its case `that is updated too` is expected to fail.
