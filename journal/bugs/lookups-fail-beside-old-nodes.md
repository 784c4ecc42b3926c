# Lookups by a global index failed during an upgrade

**Found by** an independent tester of upgrades and access, from 0.2.0 to 0.3.0.

**How it showed.** Through an upgraded router, a lookup waited 9 s and got 40001, if its value's hash and its row were on different shards.

**Cause.** The router names the value's hash as the request's key, so that the node can group such reads. A node of 0.2.0 refuses a key of another shard. The upgrade's test looked up one value, which had rows on both shards.

**Fix.** On a link to such a node, the request names no key, as it did in 0.2.0. That costs nothing.

**Test.** `TestThePreviousReleaseUpgradesUnderASale` looks up 20 values through each router at each stage, with no retry.
