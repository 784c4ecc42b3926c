# A deferred check blames an old orphan

**Open.**

**Who found it.** An independent tester of clients and connectors.

**How it shows.** A deferred `NOT VALID` foreign key spans shards, and an old row refers to a missing parent. A transaction stores another row with that key, and deletes it. Its commit gets 23503, and PostgreSQL's succeeds.
The tester also saw that error once where a deferred trigger would have deleted the row. That form has not been repeated.

**Cause.** The router defers keys, and not rows, so it finds the old one.

**Fix.** None was tried. It would have to count the rows that leave each deferred key, and tell them from old ones.

**Test.** `other rows/old orphan`, in `TestSpanningConstraints`, which is expected to fail.
