# A large prepared migration made every promotion fail

**Found by** an independent tester of stress.

**How it showed.** A primary died during the commit of DDL that held nine tenths of the locks that fit. Each seat won in turn, and ended with `out of shared memory`.

**Cause.** A promotion takes a prepared transaction's locks before it frees those that replay took for it. Each restart had the same settings.

**Fix.** After such an exit, PostgreSQL starts with twice the `max_locks_per_transaction`. The replicas follow that as they do any higher limit, and a later failover lowers it again.
Refusing to prepare so many locks was not chosen, since it would refuse migrations that work today.

**Cost.** Such a failover takes up to one failed promotion for each seat, and the replicas restart once.

**Test.** `TestAPromotionGetsRoomForTheLocksOfAPreparedTransaction`.
