# Serials can fall between routers

**What remains is a [stated limit](../../docs/sql.md#what-differs-from-one-postgresql).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** the developers, who took it for a limit.

**How it shows.** A client stores a row on one shard. Within about a second, another router's client stores one on another shard, and gets a lower serial. A reader of `id > last` misses it. A busy router's serial shard keys do the same for 100 ms.

**Cause.** [Levels](../decisions/sequences-keep-level.md) pass between routers in the background.

**No fix keeps the other promises.** The two inserts share no process. For the second to be higher, one of them must wait for a message to or from a process that the other uses too. That must hold for any two shards and routers.
So each insert would need other shards, and would stop when those refuse, against promise A4. Values made from clocks need no message, but fit no `serial`, and rise only if clocks agree.

On one PostgreSQL such a reader also misses rows, whenever two transactions commit in another order than they drew. The [change stream](../../docs/changes.md) misses none.

**Test.** `TestSerialsRiseBetweenRouters` checks the stated limit.
