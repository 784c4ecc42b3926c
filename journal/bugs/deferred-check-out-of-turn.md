# A deferred foreign key was checked out of turn with deferred triggers

**Found by** an independent tester of clients, in release 0.3.0.

**How it showed.** A deferred trigger stored the parent, or deleted the child, of a deferred foreign key that spans shards. It was queued first, so PostgreSQL commits, but the router gave 23503.
The fixer found the reverse at `SET CONSTRAINTS`: a trigger that was queued last saved a transaction that PostgreSQL fails. Neither stored an orphan.

**Cause.** The router checks before all triggers at a commit, and after them at `SET CONSTRAINTS`. A write that only mends leaves no obligation, so it escaped the manual's refusal of writes in deferred triggers.

**Fix.** The transaction notes the statements that may queue such a trigger (`spanning/menders.go`). A violation at its commit is then 0A000.
If one may come after a check, `SET CONSTRAINTS` also checks beforehand, and gives 0A000 if only the triggers have saved the key.

**Not taken.** Firing the triggers first at a commit. PostgreSQL [can't do that and leave their mode alone](deferred-trigger-fires-early.md).

**Cost.** In such a transaction, a true violation gets 0A000 at the commit too. A transaction that queues all its triggers first can still use `SET CONSTRAINTS ALL IMMEDIATE`. One that alternates must name the triggers there.

**Test.** `TestSpanningConstraints/deferred_mends`.
