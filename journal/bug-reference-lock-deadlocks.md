# `FOR UPDATE` of a reference row can deadlock with a transaction that refers to it

**How it showed.** A tester of the core had A insert a sharded row that refers to a reference row, off shard 0. B asked for that row `FOR UPDATE`, and waited. A then updated it, and one of them got 40P01. In PostgreSQL, A goes on and B follows.

**Cause.** A's lock is only on its own shard's copy. So B has shard 0's by the time that it waits, and A waits for that.

**Why it is open.** B learns its rows only by locking them on shard 0. To wait without those locks it would have to roll back to a savepoint and run again, but its rows may have been sent, and its portal can't be rewound. Having each foreign key's check lock shard 0 would make every such insert commit in two phases.

**Meanwhile.** Nothing is applied, and a retry works. `FOR NO KEY UPDATE` does not deadlock.

**Test.** `TestPartsOfTheWhole/lock_after_a_reference` is expected to fail.
