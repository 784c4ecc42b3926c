# A block's early snapshot leaks a setting's name (fixed)

**Found by** `TestGeneratedScripts`, in two scripts, within 10,000 steps of the grammar's getting this opener. No release has it.

**How it showed.** On several shards, a session ran `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT set_config('app.tenant', '8', true)`, and then used one shard.
Afterwards another session of its role got `''` from `current_setting('app.tenant', true)`, in place of `NULL`, and a trigger stored that. The value did not leak.

**Cause.** No reset removes a custom name from a backend. So when a session first sets one, the router tells the nodes of the transaction's parts, which then retire those backends.
The *spares*, which hold the opener's snapshot on each shard, are no parts yet. They had opened without the name, were not told, and ran the `SET LOCAL` once adopted.

**Fix.** `Owe` gives that step to the spares too. It costs one backend, the first time that a session sets the name.

**Test.** `TestASnapshotFromBeforeTheBlockNamedItsShard`, and `setting-on-a-spare.json` among the kept scripts.
