# `recall_locks` without its `FROM` reset one shard

**Found by** reading the code. It needed a rollback to 0.2.0 that stopped every process at once, and then a shortened form of the documented statement.

**How it showed.** With locks spread over two shards, only shard 0 was reset. Both then granted one lock, when asked directly.

**Cause.** `zoneproof.recall_locks()` reset the shard that ran it, and shard 0 took it that the others were reset too. The statement passes through a router of 0.2.0, which can't be taught to refuse the short form.

**Fix.** Nothing resets a deal now. The owner makes [a deal's three calls](../decisions/spreading-advisory-locks.md) by hand, so rule 28's proof covers them. `recall_locks` has shard 0 make a deal, `give_up_locks` has another shard take it,
and `take_back_locks` tells shard 0 so. Each gives the text of the next. The last needs a receipt, which holds for one shard and one deal. So a call that is left out, repeated or mistyped gives shard 0 nothing.
The receipt is a checksum and no secret, since shards share none. It stops a mistake, but not an owner who sets out to forge one while 0.2.0 runs.

**Since.** These functions and their test went with rollbacks to 0.2.0. The calls were also run by hand through a router of 0.2.0, after such a rollback.
