# An insert waited for a duplicate that was only locked (partly open)

**How it showed.** A locks a row `FOR UPDATE`. B inserted that row's unique key on another shard, and waited, where PostgreSQL answers at once. If A then stored that key on B's shard, one of them got 40P01.

**Cause.** The probe must wait for a transaction that has deleted the row or changed its key. It did so with `FOR SHARE`, which waits for a mere lock too. B has stored its own row by then, and A waits for that.

**Fix.** No lock of a row conflicts with a delete but not with `FOR UPDATE`. So the probe first reads the row's header, with PostgreSQL's library `pageinspect`, under the snapshot that found the row.
If that shows that nobody has updated or deleted it, it is a duplicate at once. In any other case the probe locks it, as before.

**Not taken.** `pgrowlocks` tells the same, but reads the whole table. Having each write reserve the keys that it frees would add work to every `DELETE`.

**What stays open.** If A has deleted or updated the row, B rightly waits. If A then stores the key on B's shard, one still gets 40P01, with nothing applied. B would have to undo its statement before it waited, and run it again.
That takes a savepoint for every insert, and would repeat its triggers and draws. It was not tried.

**Cost.** Nodes need `pageinspect`, which comes in the same package as `pgrowlocks`.

**Test.** `TestSpanningConstraints/locked_rival`. Its case `that is deleted and stored anew` is expected to fail.
