# Three kinds of deadlock were never found (partly open)

**Symptom.** An insert that drew its key waited for ever for a migration that waited for it. So did a session's advisory lock and a row lock. A cycle through an `UPDATE` that had left one of its two shards lasted for ever one time in three.

**Cause.** The search named only a transaction's parts, not the backend that draws a key or holds the session's locks. It left any cycle on one shard to PostgreSQL, which takes one session's two backends for strangers.
A part kept its name on the node when its transaction stopped searching, and the others left the cycle to that name if it was the highest.

**Fix.** A wait names all of the session's streams. A cycle on one shard counts if a member has two backends on some shard. A stream that may have a name goes on searching.

**Tests.** `TestWaitsEnd` in `internal/scenario/waits`: `a default key and a migration`, `a session's lock and a row` and `a part that was left`. Names are random, so without the fix the last fails in four runs of five. `TestASearchCoversEveryStreamThatMayHaveAName` in `internal/router/txn` checks its cause.

**Wrong at first.** It also broke the cycle between a migration's concurrent index and a second migrator that awaits its advisory lock, which ends by itself. A session that waits only for itself now gives way after 5 s.

**A needless cycle.** A transaction that had called `nextval` inserted a row with a serial shard key, while `ALTER SEQUENCE` waited for it. The key's backend queued behind that DDL, so one of the two got 40P01, where one PostgreSQL lets both finish.
A transaction that may hold a sequence's lock on shard 0 now draws in its own part there. That costs nothing, since it already took no keys from the router's stock.

**What stays open.** Past its first MiB, a `COPY` keeps that part busy, and so draws its further keys on another backend, with the same cycle. It would have to end the shard's `COPY` and begin another, which would fire its triggers early. That was not tried.
The last step of `TestWaitsEnd/a_default_key_behind_a_migration` is expected to fail.
