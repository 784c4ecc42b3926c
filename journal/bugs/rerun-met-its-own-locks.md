# A moved statement met the locks of its first attempt

**Found by** a developer of the door, in release 0.3.0, whose manual called it a limit. An independent tester showed it.

**How it showed.** With a router frozen, 10 of 72 polls with `SKIP LOCKED` missed a job that nobody else wanted. `NOWAIT` and `pg_try_advisory_lock` had the same gap, as did a client's own retry after 40001.

**Cause.** The next router asked the shards to end the first attempt, and didn't wait. Besides, a node knows a stream by its last request's tag, and only writes had one. So it never found a block whose last request was a read, a table's lock or an advisory lock.

**Fix.** Once a stream may hold a lock, each request that leaves it open has a tag. A request that may lock waits until its own shard has ended the earlier routers' streams. The door keeps their seeds until all shards have, for a third router.

Release 0.4.0 still missed a block that had only read, though that keeps its tables' `ACCESS SHARE` locks. An independent tester showed it: the client's retry of `LOCK ... NOWAIT` got 55P03.
Now every stream that stays open on a primary has a tag. A read still waits for no eviction, since it can neither skip a lock nor fail for one.

**Wrong guess.** It was held that to wait is to wait for every shard's failover. Only the shard that the request goes to matters, and that needs a primary anyway.

**Cost.** A moved session's first write on a shard may wait for one more call.

**Test.** `its own locks`, in `TestSessionsMove`.
